package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.GuardedKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstStepsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: ["*"]}
      destinations:
        app: {kind: service, carrier: true}
        events: {kind: topic, carrier: true}
        faiths: {kind: table, carrier: true}
      sources:
        route:edit: [religion]
      """;
  private static final String TABLE = "CREATE TABLE faiths (id int PRIMARY KEY);\r\n\r\n";

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void aFreshClusterTakesAPolicyATopicAndATableWithNoOtherStep() throws Exception {
    assertThat(pmesh(1, "up", "--policy", file("bad.yaml", "purposes: 7"))).contains("bad.yaml:1");
    assertThat(dir.resolve("cluster")).doesNotExist();
    pmesh(0, "up");
    pmesh(0, "doctor");
    assertThat(pmesh(1, "kafka", "create", "events")).contains("has no topic events");

    pmesh(0, "policy", "apply", file("policy.yaml", POLICY));
    assertThat(pmesh(0, "kafka", "create", "events", "--partitions=2")).contains("events: 2");
    assertThat(pmesh(0, "kafka", "create", "events", "--partitions=5")).contains("events: 2");
    assertThat(pmesh(1, "sql", "enrol", "main", "--schema", file("bad.sql", TABLE + "CREATE")))
        .contains("bad.sql: ", "syntax error");
    assertThat(pmesh(0, "sql", "enrol", "main", "--schema", file("good.sql", "\uFEFF" + TABLE)))
        .contains("Tables enrolled in main: 1");
    pmesh(0, "doctor");

    Path seen = dir.resolve("environment");
    String script = "printenv PMESH_CREDENTIALS PMESH_CONTROL PMESH_KAFKA PMESH_POSTGRES >$0";
    pmesh(7, "run", "app", "--", "sh", "-c", script + "; exit 7", seen.toString());
    useTheStores(Files.readAllLines(seen));
  }

  private static void useTheStores(List<String> environment) throws Exception {
    var text = new StringSerializer();
    try (Enforcer app = Enforcer.connect(Path.of(environment.get(0)), split(environment.get(1)));
        var producer = new GuardedKafka(app, environment.get(2)).producer(text, text);
        var database =
            new GuardedDataSource(
                app, Postgres.dataSource(split(environment.get(3)), app.credentials()));
        Connection connection = database.getConnection();
        Statement statement = connection.createStatement();
        Scope request = app.enter("edit")) {
      assertThat(producer.send(new ProducerRecord<>("events", "quaker")).get().offset()).isZero();
      assertThat(statement.executeUpdate("INSERT INTO faiths VALUES (1)")).isOne();
    }
  }

  private static List<String> split(String addresses) {
    return List.of(addresses.split(",", -1));
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
