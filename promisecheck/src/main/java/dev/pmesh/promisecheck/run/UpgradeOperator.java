package dev.pmesh.promisecheck.run;

import com.google.common.base.Splitter;
import dev.pmesh.jdbc.Closing;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import javax.sql.DataSource;

/**
 * The operator's part of an upgrade, as the manual gives it. Arguments: the step, an operator's and
 * an admin's credentials, the control nodes, brokers and databases, and when the load ends.
 */
final class UpgradeOperator {
  enum Step {
    /** As {@code pmesh kafka acls} and {@code pmesh sql enrol}. */
    MIGRATE,
    SETTLE_DOUBTS,
    /** As {@code pmesh sql close}. */
    CLOSE
  }

  private UpgradeOperator() {}

  public static void main(String[] args) throws InterruptedException {
    Splitter commas = Splitter.on(',');
    Credentials operator = Credentials.load(Path.of(args[1]));
    DataSource database = Postgres.dataSource(commas.splitToList(args[5]), operator);
    try (AdminClient control =
        new AdminClient(Credentials.load(Path.of(args[2])), commas.splitToList(args[3]))) {
      switch (Step.valueOf(args[0])) {
        case MIGRATE ->
            Chores.insist(
                "migrate the stores",
                () -> {
                  try (Brokers brokers = Brokers.connect(operator, args[4]);
                      Connection connection = database.getConnection()) {
                    Enrolment.enrol(connection, "check", database::getConnection);
                    Roles.follow(connection, control.policy());
                    brokers.applyAcls(control.policy());
                    return true;
                  }
                });
        case SETTLE_DOUBTS ->
            new Doubts(database, control, List.of()).keepSettling(Long.parseLong(args[6]));
        case CLOSE ->
            Chores.insist(
                "close the database",
                () -> {
                  try (Connection connection = database.getConnection()) {
                    Closing.close(connection);
                    return true;
                  }
                });
      }
    }
  }
}
