package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.postgres.Binaries;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no superuser, so that guards see neither the data folder nor the standbys. */
class OwnersRecoveryTest extends Recovery {
  OwnersRecoveryTest() {
    super(new Server(true));
  }

  @Test
  void aCleanRestartKeepsRowLabelsAndASnapshotIsInDoubt() throws Exception {
    start(false);
    site.write("INSERT INTO notes (id) VALUES (9)", "religion");
    onA.stop();
    onA = server.start(a);
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).isEmpty();

    byte[] mark = snapshot();
    loseWrites();
    onA.kill();
    rollBack(mark);
    server.start(a);
    site.reconnect();
    assertInDoubt(() -> site.labelOf("notes", 1));
    try (Connection operator = site.operator()) {
      Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
    }
    assertLostRowsKeepTheirLabels();
  }

  @Test
  void aStandbyIsReadAndOnceItIsPromotedWaitsForAVouch() throws Exception {
    start(true);
    site.write(RAISE, "religion");
    var replica = server.byPassword("pmesh", "shop");
    replica.setTargetServerType("secondary");
    try (Connection reader = site.source("app").standby(replica).getConnection()) {
      assertThat(read(reader).label()).containsExactly("religion");
    }

    onA.kill();
    b.promote();
    try (Connection superuser = b.admin()) {
      Site.run(superuser, "ALTER SYSTEM SET synchronous_standby_names = ''");
      Site.run(superuser, "SELECT pg_reload_conf()");
    }
    site.reconnect();

    assertInDoubt(() -> site.labelOf("notes", 2));
    site.vouch();
    assertThat(site.labelOf("notes", 2)).isEmpty();
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void aDumpOnANewServerIsNoFormerPrimary() throws Exception {
    PostgresNode fresh = server.node("c").set("cluster_name", "a");
    aStandbyIsReadAndOnceItIsPromotedWaitsForAVouch();
    asOwner(b, "pg_dump", "--enable-row-security", "-Fc", "-f" + backup);
    onB.stop();
    fresh.create();
    server.start(fresh);

    asOwner(fresh, "pg_restore", "-e", "" + backup);
    site.create("SELECT");

    site.reconnect();
    assertThat(site.admin("SHOW cluster_name")).containsExactly("a");
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
  }

  @Test
  void aDumpWithNoGrantsIsRefusedUntilEnrolmentAndThenFoundOut() throws Exception {
    start(false);
    asOwner("pg_dump", "--enable-row-security", "--no-acl", "-Fc", "-f" + backup);
    loseWrites();

    asOwner("pg_restore", "--clean", "--if-exists", "--no-owner", "-e", "" + backup);

    assertThat(site.problems()).singleElement().asString().contains("pmesh sql enrol");
    OnDatabase.assertFails("55000", () -> site.labelOf("notes", 1));
    site.create("SELECT");
    assertLostRowsKeepTheirLabels();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aColumnThatIsRefilledAfterARestoreIsRefusedThoughNobodyEnrolled(boolean met)
      throws Exception {
    String city = "SELECT city FROM members WHERE id = 1";
    start(false);
    asOwner("pg_dump", "--enable-row-security", "-Fc", "-f" + backup);
    asOwner("pg_restore", "--clean", "--if-exists", "-e", "" + backup);
    if (met) {
      assertThat(site.ask("ads", city).rows()).containsExactly("Oslo");
    }

    site.admin("ALTER TABLE members ALTER city TYPE text USING faith");

    OnDatabase.assertFails("55000", () -> site.ask("ads", city));
    assertThat(site.ask("ads", city.replace("city", "name")).rows()).containsExactly("Ann");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--verbose", "-tmembers"})
  void aDumpRightAfterARefillDoesNotHideIt(String part) throws Exception {
    String city = "SELECT city FROM members WHERE id = 1";
    start(false);
    asOwner(
        "psql",
        "-cALTER TABLE members ALTER name TYPE varchar",
        "-cSET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE members ALTER city TYPE text USING faith");
    asOwner("pg_dump", "--enable-row-security", "-Fc", part, "-f" + backup);
    asOwner("pg_restore", "--clean", "--if-exists", "-e", "" + backup);
    site.create("SELECT");

    OnDatabase.assertFails("55000", () -> site.ask("ads", city));
    assertThat(site.ask("ads", city.replace("city", "name")).rows()).containsExactly("Ann");
  }

  private void asOwner(String program, String... arguments) throws Exception {
    asOwner(a, program, arguments);
  }

  private void asOwner(PostgresNode node, String program, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Binaries.find().path(program), "-dpostgresql://shop@" + node.address() + "/pmesh"));
    command.addAll(List.of(arguments));
    ProcessBuilder process = new ProcessBuilder(command).redirectErrorStream(true);
    process.environment().put("PGPASSWORD", Server.PASSWORD);
    process.environment().put("PGOPTIONS", "-c pmesh.operator=on");
    Process started = process.start();
    String output = new String(started.getInputStream().readAllBytes(), UTF_8);
    assertThat(started.waitFor()).as(output).isZero();
  }
}
