package dev.pmesh.cli.sql;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/**
 * A mixin for commands that examine several databases. Each is its servers, with commas between, or
 * a URL.
 */
public final class Databases {
  public static final String URL_HELP =
      "any PostgreSQL database, as jdbc:postgresql://HOST/NAME?user=USER or postgresql://USER@HOST/NAME. A password comes from PGPASSWORD or ~/.pgpass.";

  private static final int LOGIN_SECONDS = 10;
  private static final int ANSWER_SECONDS = 120;

  /** Looks at one database through an operator's connection to its primary. */
  public interface Examination {
    List<String> problems(ShardCheck shard, Connection operator) throws SQLException;
  }

  @Option(
      names = "--database",
      paramLabel = "HOST:PORT,...",
      description = "A database's servers, in place of the local cluster's. May be repeated.")
  private List<String> given = new ArrayList<>();

  @Option(names = "--url", paramLabel = "URL", description = "The same for " + URL_HELP)
  private List<String> urls = new ArrayList<>();

  public List<String> given() {
    urls.forEach(Databases::at);
    return Stream.concat(given.stream(), urls.stream()).toList();
  }

  /**
   * The database at a URL, with the user and the password from where PostgreSQL's programs take
   * them.
   */
  @CanIgnoreReturnValue
  public static PGSimpleDataSource at(String url) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUser(System.getenv("PGUSER"));
    source.setPassword(System.getenv("PGPASSWORD"));
    Postgres.setUrl(source, url);
    return source;
  }

  /** What to call it. A URL may hold a password. */
  public static String name(String database) {
    if (!isUrl(database)) {
      return database;
    }
    PGSimpleDataSource source = at(database);
    return IntStream.range(0, source.getServerNames().length)
        .mapToObj(i -> source.getServerNames()[i] + ":" + source.getPortNumbers()[i])
        .collect(Collectors.joining(",", "", "/" + source.getDatabaseName()));
  }

  public static boolean isUrl(String database) {
    return database.contains("/") || database.startsWith("jdbc:postgresql:");
  }

  public static List<String> local(ControlOptions control) {
    Topology topology = control.cluster().topology();
    return IntStream.range(0, topology.shape().shards())
        .mapToObj(shard -> String.join(",", control.cluster().shard(shard)))
        .toList();
  }

  /** A database that cannot be examined has that as its problem. */
  public static List<String> examine(
      String servers, Supplier<Credentials> operator, AdminClient admin, Examination look) {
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
  public static PGSimpleDataSource source(String servers, Supplier<Credentials> credentials) {
    PGSimpleDataSource source =
        isUrl(servers)
            ? at(servers)
            : Postgres.dataSource(List.of(servers.split(",", -1)), credentials.get());
    source.setLoginTimeout(LOGIN_SECONDS);
    source.setSocketTimeout(ANSWER_SECONDS);
    return source;
  }
}
