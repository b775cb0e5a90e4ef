package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.UrlEscapers;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.Server;
import dev.pmesh.stores.postgres.Binaries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a database that the mesh did not start, and that has no superuser for it. */
class OwnersCommandsTest {
  private static final String POLICY =
      Fixtures.CATEGORIES
          + "destinations: {notes: {kind: table, carrier: true}, 'unguarded:shop.*': {kind: sink, purposes: [matchmaking]}}\nsources: {notes: [profile]}";

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void anOwnerWithAPasswordDoesItAllByUrl() throws Exception {
    String topology = file("topology.json", "{\"queues\": 0, \"shards\": 0}");
    pmesh(0, "up", "--topology", topology, "--policy", file("policy.yaml", POLICY));
    try (Server server = Server.single(new Server(true))) {
      String address = "127.0.0.1:" + server.byPassword("pmesh", "shop").getPortNumbers()[0];
      String password =
          UrlEscapers.urlFormParameterEscaper().escape(Server.PASSWORD).replace("+", "%20");
      String url = "--url=postgres://shop:" + password + "@" + address + "/pmesh";
      String psql = Binaries.find().path("psql");
      String tables = file("tables.sql", "CREATE TABLE notes AS SELECT 1 AS id, 'go' AS body");
      String retype = file("retype.sql", "ALTER TABLE notes ALTER id TYPE bigint");

      assertThat(pmesh(0, "sql", "enrol", "shop", url, "--schema", tables)).contains("shop: 1");
      assertThat(pmesh(0, "doctor", url))
          .contains(address + "/pmesh: only enforcers", "needs event triggers")
          .doesNotContain(password, Server.PASSWORD);

      pmesh(0, "sql", "enrol", "shop", url, "--schema", retype);
      assertThat(pmesh(1, "doctor", url)).contains("--column notes.id");
      assertThat(pmesh(1, "sql", "vouch", url, "--column", "notes.di"))
          .contains("no column notes.di");
      assertThat(pmesh(0, "sql", "vouch", url, "--column", "notes.id")).contains("audit id");
      pmesh(
          0,
          "sql",
          "write",
          url,
          "--public",
          "--",
          psql,
          "-Xqc",
          "UPDATE notes SET id = 2; ALTER TABLE notes ALTER id TYPE int");
      pmesh(0, "doctor", url);

      aChangeIsNotFencedWhileItForbidsAnOpenTable(url);

      assertThat(pmesh(1, "sql", "enrol", "shop", url, "--login", "nobody"))
          .contains("no role nobody");
      assertThat(pmesh(1, "doctor", url.replace(password, "mistyped")))
          .contains("password authentication failed")
          .doesNotContain("mistyped");

      assertThat(pmesh(0, "sql", "unenrol", url)).contains("Tables unenrolled: 1");
      assertThat(pmesh(0, "audit", "--json")).contains("unenrolled the database");
      assertThat(pmesh(0, "sql", "unenrol", url)).contains("is not enrolled");
      assertThat(pmesh(1, "sql", "enrol", "shop", url, "--table", "nots"))
          .contains("no table nots");
      assertThat(pmesh(0, "sql", "enrol", "shop", url, "--table", "notes")).contains("shop: 1");
    }
    aDatabaseThatIsGoneHoldsUpNoFence();
  }

  private void aDatabaseThatIsGoneHoldsUpNoFence() throws IOException {
    String sinkless =
        file(
            "sinkless.yaml",
            POLICY.replace(", 'unguarded:shop.*': {kind: sink, purposes: [matchmaking]}", "")
                + "\nconsent: {ads: opt_out}");
    assertThat(pmesh(1, "policy", "apply", sinkless)).contains("notes in shop", "--gone");
    assertThat(pmesh(1, "status")).contains("not yet fenced");
    pmesh(0, "consent", "withdraw", "7", "ads");

    assertThat(pmesh(1, "sql", "unenrol", "--gone", "shops")).contains("no database named shops");
    assertThat(pmesh(0, "sql", "unenrol", "--gone", "shop")).contains("audit id");
    pmesh(0, "policy", "apply", sinkless);
  }

  private void aChangeIsNotFencedWhileItForbidsAnOpenTable(String url) throws IOException {
    String tighter =
        file(
            "tighter.yaml",
            POLICY.replace(
                "product, allow: [\"*\"]}\n  clicks", "product, allow: [ads]}\n  clicks"));
    String consent =
        file("consent.yaml", POLICY + "\nconsent: {matchmaking: opt_out}\nsubjects: {notes: id}");
    String harmless = file("harmless.yaml", POLICY + "\nopt_outs: []");
    String unknown =
        file("unknown.yaml", POLICY.replace("[profile]", "[profile], notes.parish: [religion]"));
    assertThat(pmesh(1, "policy", "apply", unknown)).contains("no such column");
    pmesh(0, "policy", "apply", harmless);

    assertThat(pmesh(1, "policy", "apply", tighter)).contains("not fenced", "notes in shop");
    pmesh(0, "policy", "approve", consent, "--owner=product");
    assertThat(pmesh(1, "policy", "apply", consent)).contains("not fenced", "notes in shop");
    assertThat(pmesh(1, "consent", "withdraw", "7", "matchmaking"))
        .contains("not fenced", "notes in shop");
    pmesh(0, "sql", "enrol", "shop", url);
    assertThat(pmesh(1, "doctor", url)).doesNotContain("open to clients", "to close it");
    pmesh(0, "consent", "withdraw", "7", "matchmaking");
    pmesh(0, "policy", "apply", consent);

    String first = file("policy.yaml", POLICY);
    for (String owner : List.of("product", "privacy", "geo")) {
      pmesh(0, "policy", "approve", first, "--owner=" + owner);
    }
    pmesh(0, "policy", "apply", first);
    pmesh(0, "sql", "enrol", "shop", url);
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
