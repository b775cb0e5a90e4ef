package dev.pmesh.promisecheck.run;

import com.google.common.base.Splitter;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Policy;
import dev.pmesh.promisecheck.client.Shelf;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Makes the topics and tables. Before an upgrade it runs by itself on the earlier build's jars, so
 * it uses only what that build has.
 */
final class Stores {
  private Stores() {}

  /** Arguments: an operator's credentials, the brokers and the databases. */
  public static void main(String[] args) throws InterruptedException {
    prepare(Credentials.load(Path.of(args[0])), args[1], Splitter.on(',').splitToList(args[2]));
  }

  static void prepare(Credentials operator, String bootstrap, List<String> databases)
      throws InterruptedException {
    try (Brokers brokers = Brokers.connect(operator, bootstrap)) {
      brokers.awaitReady(3, Duration.ofMinutes(3));
      brokers.createTopics(
          Map.of(Rules.TOPIC, 6, Rules.ORDERS, 2, Rules.DIGESTS, 2, Rules.CHANGELOG, 2));
      brokers.createTopics(Map.of(Rules.FAULTY, 1, Rules.LETTERS, 1, Offer.TOPIC, 1));
      brokers.createCompactedTopics(Map.of(Rules.FAITHS, 1));
      // Not Brokers.keepForEver, which an earlier build lacks.
      var log = new ConfigResource(ConfigResource.Type.TOPIC, Rules.CHANGELOG);
      var forEver =
          new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
      Calls.await(brokers.admin().incrementalAlterConfigs(Map.of(log, List.of(forEver))).all());
      brokers.applyAcls(firstPolicy());
    }
    Chores.insist(
        "prepare the database",
        () -> {
          try (Connection connection = Postgres.dataSource(databases, operator).getConnection()) {
            prepare(connection);
            return true;
          }
        });
  }

  /** Makes the tables, and lets the policy's services in. */
  static void prepare(Connection operator) throws SQLException {
    try (Statement statement = operator.createStatement()) {
      create(statement, Rules.TABLE, "body text");
      create(statement, Rules.BULK, "truth int, creed int");
      create(statement, Rules.PAIRS, "truth int");
      create(statement, Offer.TABLE, "visit bigint");
      create(statement, Rules.SUMS, "n int");
      for (Shelf shelf : Shelf.values()) {
        create(statement, shelf.toString(), "slot int, truth int");
      }
    }
    Enrolment.enrol(operator, "check");
    Roles.follow(operator, firstPolicy());
  }

  private static void create(Statement statement, String table, String columns)
      throws SQLException {
    statement.execute(
        "CREATE TABLE IF NOT EXISTS " + table + " (id bigint PRIMARY KEY, " + columns + ")");
  }

  private static Policy firstPolicy() {
    return Policy.EMPTY.next(Offer.addPlacesTo(new Rules(0).yaml()));
  }
}
