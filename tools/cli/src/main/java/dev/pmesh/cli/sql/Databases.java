package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cluster.Topology;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.ShardCheck;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/**
 * A mixin for commands that examine several databases. Each is its servers, with commas between.
 */
public final class Databases {
  private static final int LOGIN_SECONDS = 10;
  private static final int ANSWER_SECONDS = 120;

  /** Looks at one database through a superuser's connection to its primary. */
  public interface Examination {
    List<String> problems(ShardCheck shard, Connection operator) throws SQLException;
  }

  @Option(
      names = "--database",
      paramLabel = "HOST:PORT,...",
      description = "A database's servers, in place of the local cluster's. May be repeated.")
  private List<String> given = new ArrayList<>();

  public List<String> given() {
    return given;
  }

  public static List<String> local(ControlOptions control) {
    Topology topology = control.cluster().topology();
    return IntStream.range(0, topology.shape().shards())
        .mapToObj(shard -> String.join(",", control.cluster().shard(shard)))
        .toList();
  }

  /** A database that cannot be examined has that as its problem. */
  public static List<String> examine(
      String servers, Credentials operator, AdminClient admin, Examination look) {
    Set<String> problems = new LinkedHashSet<>();
    try {
      ShardCheck shard =
          new ShardCheck(source(servers, operator), new RemoteRegistry(admin.registry()));
      try {
        problems.addAll(shard.problems());
      } catch (SQLException | RefusedException e) {
        problems.add("cannot be compared with the control plane's mark: " + e.getMessage());
      }
      try (Connection connection = shard.primary().getConnection()) {
        problems.addAll(look.problems(shard, connection));
      }
    } catch (SQLException e) {
      problems.add("cannot be examined: " + e.getMessage());
    }
    return List.copyOf(problems);
  }

  /** A frozen server would otherwise hang the command. */
  public static PGSimpleDataSource source(String servers, Credentials credentials) {
    PGSimpleDataSource source = Postgres.dataSource(List.of(servers.split(",", -1)), credentials);
    source.setLoginTimeout(LOGIN_SECONDS);
    source.setSocketTimeout(ANSWER_SECONDS);
    return source;
  }
}
