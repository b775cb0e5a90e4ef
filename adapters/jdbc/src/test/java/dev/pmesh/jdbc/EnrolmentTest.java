package dev.pmesh.jdbc;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.pmesh.jdbc.Enrolment.Enrolled;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnrolmentTest extends OnDatabase {
  @Test
  void aMigrationToolGoesOnWritingItsHistoryWhichNoGuardMayRead() throws SQLException {
    site.create("CREATE TABLE public.flyway_schema_history (version text)");
    site.admin("INSERT INTO public.flyway_schema_history VALUES ('2')");
    assertFails("42000", () -> site.write("TABLE flyway_schema_history"));
    try (Connection operator = site.operator()) {
      assertThat(UnusableTables.find(operator, site.mesh.policy()))
          .noneMatch(line -> line.contains("flyway"));
    }
  }

  @Test
  void aTableWhoseRowTypeIsTiedIsNamedAndTheRestAreEnrolled() throws SQLException {
    site.create(
        """
        SET search_path = public; CREATE TYPE shape AS (id int); CREATE TABLE t_typed OF shape;
        CREATE TABLE t_place (city text); CREATE TABLE t_tag (word text);
        CREATE TABLE t_trips (id int, goal t_place, tags t_tag[])""");
    assertThat(site.write("INSERT INTO t_trips VALUES (1, '(Oslo)') RETURNING goal").rows())
        .containsExactly("(Oslo)");
    assertFails("42000", () -> site.write("TABLE t_place"));
    try (Connection operator = site.operator()) {
      assertThat(UnusableTables.find(operator, site.mesh.policy()))
          .satisfiesExactly(
              line -> assertThat(line).startsWith("t_place cannot be used: its row type"),
              line -> assertThat(line).startsWith("t_tag cannot be used: its row type"),
              line -> assertThat(line).startsWith("t_typed cannot be used: it is a typed table"));
    }
    site.create("ALTER TABLE t_trips DROP goal; ALTER TABLE t_typed NOT OF");
    assertThat(site.write("SELECT FROM t_place, t_typed").rows()).isEmpty();
  }

  @Test
  void unusableTablesAreNamedBesideAMigrationUnlessItNeverPauses() throws SQLException {
    site.create("CREATE UNLOGGED TABLE public.t_scratch (id int)");
    try (Connection operator = site.operator()) {
      assertThat(UnusableTables.find(overtaken(operator, 2), site.mesh.policy()))
          .singleElement()
          .asString()
          .startsWith("t_scratch cannot be used");
      assertThatThrownBy(
              () -> UnusableTables.find(overtaken(operator, Integer.MAX_VALUE), site.mesh.policy()))
          .hasMessageContaining("once the migration has ended");
    }
  }

  /** The same connection, but the schema changes before its first few listings of the tables. */
  private Connection overtaken(Connection operator, int times) {
    AtomicInteger left = new AtomicInteger(times);
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (Arrays.toString(arguments).contains("array_agg(relname")
              && left.getAndDecrement() > 0) {
            site.admin("CREATE INDEX ON public.notes (id)");
          }
          return method.invoke(operator, arguments);
        });
  }

  @Test
  void severalConnectionsEnrolEachTableOnceThoughSomeCollideOrAreTurnedAway() throws SQLException {
    List<String> tables = IntStream.range(0, 300).mapToObj(i -> "t_" + i).toList();
    String create = "CREATE TABLE %s (id bigint DEFAULT nextval('shared'));";
    site.admin(
        "CREATE SEQUENCE shared;" + tables.stream().map(create::formatted).collect(joining()));
    AtomicInteger asked = new AtomicInteger();

    try (Connection operator = site.operator()) {
      List<Enrolled> enrolled =
          Enrolment.enrol(
              operator,
              site.database,
              () -> {
                if (asked.incrementAndGet() == 1) {
                  throw new SQLException("too many connections", "53300");
                }
                return site.operator();
              });
      assertThat(enrolled).map(Enrolled::table).containsExactlyInAnyOrderElementsOf(tables);
    }

    assertThat(asked).hasValueGreaterThan(1);
    assertThat(site.write("INSERT INTO t_299 DEFAULT VALUES").rows()).containsExactly("1");
  }
}
