package dev.pmesh.stores.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Syncs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * One PostgreSQL server with a database named {@code pmesh}, reachable only with a certificate.
 * Operators and stores log in as {@code postgres}, and a service as the role {@code service:NAME}.
 *
 * <p>Give it data with {@link #create}, {@link #cloneFrom} or {@link #restore}, while it is not
 * running, and then {@link #start} it.
 */
public final class PostgresNode {
  static final String DATABASE = "pmesh";
  private static final int USUAL_SEGMENT_MB = 16;
  private static final String SCRIPT = "with-credentials.sh";
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private final String name;
  private final Path dir;
  private final Path data;
  private final Endpoint endpoint;
  private final Settings settings = new Settings();
  private ServerUser user = ServerUser.choose();
  private Binaries binaries = Binaries.find();

  private PostgresNode(String name, Path dir, Endpoint endpoint) {
    this.name = name;
    this.dir = dir.toAbsolutePath();
    this.data = this.dir.resolve("data");
    this.endpoint = endpoint;
    settings.set("cluster_name", name);
    settings.set("listen_addresses", endpoint.address().getHost());
    settings.set("port", "" + endpoint.address().getPort());
    settings.set("data_directory", data.toString());
  }

  public static PostgresNode of(String name, Path dir, String host, int port, Credentials store) {
    return new PostgresNode(name, dir, new Endpoint(HostAndPort.fromParts(host, port), store));
  }

  /** While this node is the primary, its commits wait until one of these has them on disk. */
  @CanIgnoreReturnValue
  public PostgresNode standbyNames(List<String> names) {
    return set(
        "synchronous_standby_names",
        names.stream().map(standby -> '"' + standby + '"').collect(Collectors.joining(", ")));
  }

  /** Overrides a server setting, from the next start. */
  @CanIgnoreReturnValue
  public PostgresNode set(String setting, String value) {
    settings.set(setting, value);
    return this;
  }

  @CanIgnoreReturnValue
  public PostgresNode binaries(Binaries chosen) {
    binaries = chosen;
    return this;
  }

  @CanIgnoreReturnValue
  PostgresNode user(ServerUser chosen) {
    user = chosen;
    return this;
  }

  public String address() {
    return endpoint.address().toString();
  }

  public String name() {
    return name;
  }

  /** Where it keeps its data, its configuration and its log. */
  public Path dir() {
    return dir;
  }

  public Path data() {
    return data;
  }

  public Credentials credentials() {
    return endpoint.credentials();
  }

  public Map<String, String> settings() {
    return settings.values();
  }

  /** Settings as the lines of a configuration file. */
  public static List<String> configuration(Map<String, String> values) {
    return Settings.lines(values);
  }

  /** An empty folder is none. One that cannot be read may be. */
  public boolean hasData() {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(data)) {
      return entries.iterator().hasNext();
    } catch (IOException e) {
      return Files.exists(data);
    }
  }

  /** Whether its data is a standby's. */
  public boolean isStandby() {
    return Files.exists(data.resolve("standby.signal"));
  }

  /** Whether a server has run in its folder. */
  private boolean hasRun() {
    return Files.exists(dir.resolve("conf"));
  }

  /** Replaces the data with an empty database. */
  public void create() {
    create(USUAL_SEGMENT_MB);
  }

  /** The same, with log files of that size. */
  public void create(int segmentMb) {
    replaceData(
        draft -> {
          Files.createDirectory(draft);
          user.own(draft);
          Programs.run(
              serverProgram(
                  "initdb",
                  "-D" + draft,
                  "-Upostgres",
                  "-EUTF8",
                  "--no-locale",
                  "-Areject",
                  "-k",
                  "--no-sync",
                  "--wal-segsize=" + segmentMb));
          Programs.run(
              serverProgram("postgres", "--single", "--exit-on-error=on", "-D" + draft, "postgres"),
              new ByteArrayInputStream(("CREATE DATABASE " + DATABASE + "\n").getBytes(UTF_8)));
        });
  }

  /** Makes an empty database, unless it has one or has lost one. */
  public void createIfAbsent() {
    if (hasData()) {
      return;
    }
    if (hasRun()) {
      throw new IllegalStateException(
          ("%s is missing, though a server has run there. Mount its disk, put a base backup there,"
                  + " or follow the server that has the data. To begin with an empty database,"
                  + " empty %s")
              .formatted(data, dir));
    }
    create();
  }

  /** Replaces the data with a copy of a running primary's, which this node will then follow. */
  public void cloneFrom(String primary) {
    replaceData(
        draft -> {
          other(primary).baseBackup(binaries, draft);
          Files.write(
              draft.resolve("postgresql.auto.conf"),
              configuration(Map.of("primary_conninfo", wayTo(primary))));
          Files.writeString(draft.resolve("standby.signal"), "");
        });
  }

  /** Replaces the data with a copy of a running primary's, and leaves open whom it follows. */
  public void copyFrom(String primary) {
    other(primary).requireVersionOf(binaries);
    replaceData(draft -> other(primary).baseBackup(binaries, draft));
  }

  /**
   * Undoes what this stopped server has and a running primary lacks. The primary must have made a
   * checkpoint since its promotion.
   *
   * @return false if that is not possible, after which the data is of no use
   */
  public boolean rewindTo(String primary) {
    try {
      String from = "--source-server=" + conninfo(primary);
      // The next start syncs the folder.
      Programs.run(serverProgram("pg_rewind", "--no-sync", "-D" + data, from));
      if (Rewinds.lacksLog(data)) {
        throw new IOException("the primary no longer has all the log that it would replay");
      }
      return true;
    } catch (IOException | IllegalStateException e) {
      LoggerFactory.getLogger(PostgresNode.class).info("Cannot rewind: {}", e.getMessage());
      return false;
    }
  }

  /** Whether a copy of a primary's data and log is sure to fit beside what is here. */
  public boolean hasRoomForCopyOf(String primary) throws SQLException {
    return sizesOf(primary).fitIn(dir.toFile().getUsableSpace());
  }

  /** Deletes the data of this stopped server. */
  public void discardData() throws IOException {
    if (Files.exists(data)) {
      delete(dir.resolve("data.old"));
      delete(Files.move(data, dir.resolve("data.old")));
    }
  }

  /** Whether a rewind to a primary should take less time than a copy, or no copy would fit. */
  public boolean rewindsSooner(String primary) throws SQLException {
    Sizes sizes = sizesOf(primary);
    return Rewinds.beatsACopy(sizes.log, sizes.data, dir.toFile().getUsableSpace());
  }

  private record Sizes(long log, long data) {
    boolean fitIn(long bytes) {
      return log + data <= bytes;
    }
  }

  private Sizes sizesOf(String primary) throws SQLException {
    try (Connection server = other(primary).connect();
        Statement sql = server.createStatement();
        var bytes =
            sql.executeQuery(
                "SELECT (SELECT sum(size) FROM pg_ls_waldir()), sum(pg_database_size(oid))"
                    + " FROM pg_database")) {
      bytes.next();
      return new Sizes(bytes.getLong(1), bytes.getLong(2));
    }
  }

  /** Has a primary keep its log from its last checkpoint on, until closed or at most so long. */
  public Connection holdLogOf(String primary, Duration limit) throws SQLException {
    Connection server = other(primary).connect();
    try (PreparedStatement sql =
        server.prepareStatement(
            "SELECT set_config('idle_session_timeout', ?, false),"
                + " pg_create_physical_replication_slot('pmesh_' || pg_backend_pid(), true, true)")) {
      sql.setString(1, "" + limit.toMillis());
      sql.execute();
      return server;
    } catch (SQLException e) {
      server.close();
      throw e;
    }
  }

  /** Has another server make a checkpoint, and says whether it did. */
  public boolean checkpoints(String address) {
    try (Connection server = other(address).connect();
        Statement sql = server.createStatement()) {
      sql.execute("CHECKPOINT");
      return true;
    } catch (SQLException down) {
      return false;
    }
  }

  /** The {@code primary_conninfo} with which this node follows another. */
  public String wayTo(String primary) {
    return conninfo(primary) + " application_name=" + Settings.quote(name);
  }

  private String conninfo(String address) {
    return other(address).withKeysIn(dir.resolve("conf"), Endpoint.OWN_DATABASE);
  }

  /** Whether another server lets this one in. */
  public boolean reaches(String address) {
    return other(address).answers();
  }

  /** Whether another server is a standby, once it lets this one in. */
  public boolean findsStandbyAt(String address) throws SQLException {
    try (Connection server = other(address).connect();
        Statement sql = server.createStatement();
        var answer = sql.executeQuery("SELECT 1 WHERE pg_is_in_recovery()")) {
      return answer.next();
    }
  }

  /** Whether another server says that a standby of some name has its log beyond a position. */
  public boolean findsStandbyPast(String address, String standby, long position) {
    String query =
        "SELECT 1 FROM pg_stat_replication WHERE application_name = ? AND flush_lsn - '0/0' > ?";
    try (Connection server = other(address).connect();
        PreparedStatement sql = server.prepareStatement(query)) {
      sql.setString(1, standby);
      sql.setLong(2, position);
      return sql.executeQuery().next();
    } catch (SQLException down) {
      return false;
    }
  }

  /** How much of its log another server, a primary, has on disk. */
  public long flushedAt(String address) throws SQLException {
    try (Connection server = other(address).connect();
        Statement sql = server.createStatement();
        var position = sql.executeQuery("SELECT pg_current_wal_flush_lsn() - '0/0'")) {
      position.next();
      return position.getLong(1);
    }
  }

  /** The least value of each setting with which a standby can replay this data's log. */
  public Map<String, Integer> neededCapacities() {
    return Capacities.in(
        Programs.run(List.of("env", "LC_ALL=C", binaries.path("pg_controldata"), "-D" + data)));
  }

  /** Raises those that its next start would fall short of, as ALTER SYSTEM does, and gives them. */
  public Map<String, String> raiseCapacities() throws IOException {
    Map<String, String> raised = new TreeMap<>();
    neededCapacities()
        .forEach(
            (setting, least) -> {
              String file = "--config-file=" + dir.resolve("conf").resolve(Settings.FILE);
              String own = Programs.run(serverProgram("postgres", "-C", setting, file));
              if (Integer.parseInt(own.strip()) < least) {
                raised.put(setting, "" + least);
              }
            });
    Files.write(data.resolve("postgresql.auto.conf"), configuration(raised), APPEND, SYNC);
    return raised;
  }

  private Endpoint other(String address) {
    return new Endpoint(
        HostAndPort.fromString(address),
        endpoint.credentials(),
        dir.resolve("conf").resolve(RevokedClients.FOR_LIBPQ));
  }

  /** Replaces the data with a base backup, which stays as it is. The node will be a primary. */
  public void restore(Path backup) {
    replaceData(
        draft -> {
          Programs.run(List.of("cp", "-a", backup.toString(), draft.toString()));
          // Guards then know it from the servers that the same files have been before.
          Files.setLastModifiedTime(draft.resolve("PG_VERSION"), FileTime.from(Instant.now()));
        });
  }

  /** How to run the server on the data that it has. */
  public Launch launch() {
    try {
      LockFile.forgetReusedNumber(data);
      Recovery.begin(data);
      Path conf = dir.resolve("conf");
      Credentials keys = endpoint.credentials();
      Path file = settings.write(conf, keys);
      Path script =
          Files.write(
              conf.resolve(SCRIPT),
              Resources.toByteArray(Resources.getResource(PostgresNode.class, SCRIPT)));
      user.own(conf);
      Programs.sync(conf);
      Programs.sync(dir);
      List<String> server = List.of(binaries.path("postgres"), "--config-file=" + file);
      return new Launch(name, server, dir)
          .through(
              user.command(
                  Stream.of("sh", script, keys.caFile(), keys.certFile(), keys.keyFile(), conf)
                      .map(String::valueOf)
                      .toList()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot configure " + name + ": " + e, e);
    }
  }

  /** Runs the server, and returns when it takes connections. */
  public Child start() {
    Child server = Child.start(launch());
    try {
      awaitReady(server);
    } catch (RuntimeException e) {
      server.kill();
      throw e;
    }
    return server;
  }

  public void awaitReady(Child server) {
    server.await("taking connections", START_LIMIT, endpoint::answers);
  }

  /** A superuser's connection. */
  public Connection admin() throws SQLException {
    return endpoint.connect(DATABASE);
  }

  /** The same to the database {@code postgres}, for what concerns the whole server. */
  public Connection control() throws SQLException {
    return endpoint.connect();
  }

  /** Makes this running standby the primary. Stop the old primary first. */
  public void promote() {
    try (Connection admin = admin();
        Statement sql = admin.createStatement()) {
      var promoted = sql.executeQuery("SELECT pg_promote(true, " + START_LIMIT.toSeconds() + ")");
      if (!promoted.next() || !promoted.getBoolean(1)) {
        throw new SQLException("the time ran out");
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot promote " + name + ": " + e.getMessage(), e);
    }
  }

  /** Takes a base backup of the running primary into a new folder. */
  public void backup(Path to) {
    endpoint.baseBackup(binaries, to.toAbsolutePath());
    try {
      Syncs.tree(to);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot put " + to + " on disk: " + e, e);
    }
  }

  /** Dumps the running server's database. Needs an installed PostgreSQL. */
  public void dump(Path file) {
    Programs.run(List.of(binaries.path("pg_dump"), "-Fc", "-f" + file, "-d" + endpoint));
  }

  /** Loads a dump over what the running server's database holds. Its roles must exist. */
  public void restoreDump(Path file) {
    String program = binaries.path("pg_restore");
    Programs.run(List.of(program, "--clean", "--if-exists", "-e", "-d" + endpoint, "" + file));
  }

  private List<String> serverProgram(String program, String... arguments) {
    List<String> command = new ArrayList<>(List.of(binaries.path(program)));
    command.addAll(List.of(arguments));
    return user.command(command);
  }

  /** Builds the new data aside, so that an interruption leaves nothing that looks complete. */
  private void replaceData(Builder builder) {
    Path draft = dir.resolve("data.new");
    try {
      Files.createDirectories(dir);
      delete(draft);
      builder.build(draft);
      user.own(draft);
      Syncs.tree(draft);
      discardData();
      Files.move(draft, data);
      Programs.sync(dir);
      Programs.run(List.of("sync", dir.resolve("..").toString()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot prepare " + data + ": " + e, e);
    }
  }

  private static void delete(Path tree) throws IOException {
    if (Files.exists(tree)) {
      MoreFiles.deleteRecursively(tree);
    }
  }

  private interface Builder {
    void build(Path draft) throws IOException;
  }
}
