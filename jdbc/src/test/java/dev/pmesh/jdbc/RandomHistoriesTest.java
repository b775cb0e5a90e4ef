package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.RandomSql.Call;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long runs of generated reads and writes, judged by a twin database and by plain PostgreSQL. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomHistoriesTest extends OnDatabase {
  private static final int STEPS = 500;

  /** What a statement gave. It is secret if it was blocked, or put religion into its zone. */
  private record Seen(List<String> result, boolean failed, boolean secret) {}

  /**
   * Each twin gets secret writes of its own, to different rows. What is secret in neither must be
   * the same in both, also after a carrier has copied and moved rows.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void secretWritesChangeNoResultThatIsNotSecret(long seed) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomSql sql = new RandomSql(random);
    try (Site twin = new Site(server)) {
      fill(site, 1901);
      fill(twin, 1902);
      int compared = 0;
      int telling = 0;
      for (int i = 0; i < STEPS; i++) {
        if (i % 50 == 0) {
          sql.refocus();
        }
        // Secret choices label whole tables in time, which would leave little to compare.
        if (i % 150 == 149) {
          refill(site);
          refill(twin);
        }
        if (i % 50 == 20 || i % 50 == 30) {
          for (Site each : List.of(site, twin)) {
            end(each, "app", !see(each, "app", sql.write(), "religion").failed);
          }
        }
        String service = random.nextBoolean() ? "ads" : "app";
        boolean dates = i % 20 == 1;
        Call call = dates ? sql.changeOfDay() : i % 4 == 0 ? sql.write() : sql.query();
        Seen here = see(site, service, call);
        Seen there = see(twin, service, call);
        // That a statement did not fail carries no label, and which row fails first may vary.
        boolean comparable = dates || (!here.failed && !there.failed);
        if (comparable && !here.secret && !there.secret) {
          assertThat(here).as("step %d: %s", i, call).isEqualTo(there);
          compared++;
        } else if (!here.result.equals(there.result)) {
          telling++;
        }
        // A write that is secret in only one may have met no row there, and so labelled none.
        boolean keep = !here.failed && !there.failed && here.secret == there.secret;
        end(site, service, keep);
        end(twin, service, keep);
      }
      assertThat(compared).as("results that were not secret").isGreaterThan(STEPS / 5);
      assertThat(telling).as("secret results that differed").isGreaterThan(STEPS / 25);
    }
  }

  /** The plain tables get the same statements, and the views hide the rows that ads may not see. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void resultsAndPermittedRowsAreThoseOfPlainPostgres(long seed) throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomSql sql = new RandomSql(random);
    fill(site, 1901);
    Connection app = site.connection("app");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    try (Connection plain = inSchema("plain");
        Connection permitted = inSchema("permitted")) {
      Site.run(plain, RandomSql.SCHEMA + dates(1901));
      for (String table : RandomSql.TABLES) {
        Site.run(plain, RandomSql.fill(table));
        Site.run(
            permitted,
            "CREATE VIEW %s AS SELECT id, x, s FROM public.%1$s WHERE NOT pmesh.covers(pmesh_label, '%s')"
                .formatted(table, StoredLabel.text(site.mesh.label("religion"))));
      }
      for (int i = 0; i < STEPS; i++) {
        if (i % 10 == 0) {
          sql.refocus();
        }
        boolean writes = i % 3 == 0;
        Call call = writes ? sql.write() : sql.query();
        app.setAutoCommit(random.nextBoolean());
        Seen guarded = see(site, "app", call, i % 15 == 0 ? "religion" : "clicks");
        end(site, "app", !guarded.failed);
        assertSame(guarded, plain, call);
        if (!writes && !call.sql().contains("t_dates")) {
          site.connection("ads").setAutoCommit(random.nextBoolean());
          Seen partial = see(site, "ads", call);
          end(site, "ads", false);
          if (partial.secret) {
            forgetRemovals();
            partial = see(site, "ads", call);
            end(site, "ads", false);
          }
          assertSame(partial, permitted, call);
        }
      }
      for (String table : RandomSql.TABLES) {
        Call all = new Call("SELECT * FROM " + table, List.of(), 0);
        assertSame(see(site, "app", all), plain, all);
      }
    }
  }

  /** Once a secret has chosen which rows are left, they would be blocked for the rest of a run. */
  private void forgetRemovals() throws SQLException {
    site.admin(
        "DELETE FROM pmesh.tombstones; UPDATE pmesh.tables SET floor = '-'; SELECT pmesh.new_epoch()");
  }

  private static void assertSame(Seen guarded, Connection plain, Call call) {
    try {
      assertThat(guarded.result).as("%s", call).isEqualTo(call.run(plain));
    } catch (SQLException e) {
      assertThat(guarded.failed).as("%s fails with %s", call, e).isTrue();
    }
  }

  private Connection inSchema(String name) throws SQLException {
    Connection connection = site.operator();
    Site.run(connection, "CREATE SCHEMA " + name + "; SET search_path = " + name);
    return connection;
  }

  private static void fill(Site at, int year) throws SQLException {
    at.create(RandomSql.SCHEMA);
    at.mesh.apply(Site.POLICY + "  t_dates.year: [religion]\n");
    at.write(dates(year));
    for (String table : RandomSql.TABLES) {
      at.write(RandomSql.fill(table));
    }
    at.connection("app").setAutoCommit(false);
    at.connection("ads").setAutoCommit(false);
    at.connection("ads").setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
  }

  private static void refill(Site at) throws SQLException {
    at.admin(
        """
        TRUNCATE %s; DELETE FROM pmesh.tombstones;
        UPDATE pmesh.tables SET floor = '-', high_water = '-' WHERE key <> 't_dates';
        SELECT pmesh.new_epoch()"""
            .formatted(String.join(", ", RandomSql.TABLES)));
    for (String table : RandomSql.TABLES) {
      at.write(RandomSql.fill(table));
      end(at, "app", true);
    }
  }

  private static String dates(int year) {
    return "INSERT INTO t_dates SELECT generate_series(1, %d), 1, %d"
        .formatted(RandomSql.KEYS, year);
  }

  private static Seen see(Site at, String service, Call call, String... categories) {
    try (Scope scope = at.enter(service, categories)) {
      try {
        List<String> result = call.run(at.connection(service));
        return new Seen(result, false, at.zoneLabel().contains("religion"));
      } catch (SQLException e) {
        // Bad data, a broken constraint, or a full join that PostgreSQL cannot plan.
        assertThat(e.getSQLState()).as("%s: %s", call, e).matches("2[123]...|0A000");
        return new Seen(List.of(e.toString()), true, at.zoneLabel().contains("religion"));
      }
    } catch (BlockedException e) {
      return new Seen(List.of("blocked"), true, true);
    }
  }

  private static void end(Site at, String service, boolean commit) throws SQLException {
    Connection connection = at.connection(service);
    if (!connection.getAutoCommit()) {
      Site.run(connection, commit ? "COMMIT" : "ROLLBACK");
    }
  }
}
