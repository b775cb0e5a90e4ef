package dev.pmesh.trino;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import io.trino.jdbc.TrinoDriver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A local cluster with Trino, run by {@code ./pmesh} as its users do, and clients on Trino's
 * driver.
 */
final class Mesh implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("pmesh.root"));
  static final ObjectMapper JSON = new ObjectMapper();

  /** For a short run, on a machine that it shares. */
  static final String SMALL = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2";

  record Ran(int code, String output) {}

  private final Path dir;
  private final String jvmOptions;
  private final Map<String, Path> keys = new ConcurrentHashMap<>();
  private String policy;
  private String address = "";
  private List<String> shards = List.of();

  Mesh(Path dir, String jvmOptions, String policy) {
    this.dir = dir;
    this.jvmOptions = jvmOptions;
    this.policy = policy;
  }

  Path cluster() {
    return dir.resolve("cluster");
  }

  String address() {
    return address;
  }

  void up(int shardCount) throws IOException {
    Path topology =
        Files.writeString(
            dir.resolve("topology.json"),
            "{\"queues\": 0, \"shards\": %d, \"reserve_ms\": 0}".formatted(shardCount));
    String said = pmesh("up", "--topology", topology.toString(), "--policy", policyFile());
    shards =
        said.lines()
            .filter(line -> line.startsWith("postgres "))
            .map(line -> line.substring(9).strip())
            .toList();
  }

  void trinoUp(String... options) {
    String said =
        pmesh(Stream.concat(Stream.of("trino", "up"), Stream.of(options)).toArray(String[]::new));
    address =
        Pattern.compile("listening on (\\S+)")
            .matcher(said)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
  }

  private String policyFile() throws IOException {
    return Files.writeString(dir.resolve("policy.yaml"), policy).toString();
  }

  /** Gives the file of the changed policy. */
  String edit(String from, String to) throws IOException {
    assertThat(policy).contains(from);
    policy = policy.replace(from, to);
    return policyFile();
  }

  /** Returns once the change is fenced. */
  void change(String from, String to, String... approvers) throws IOException {
    String file = edit(from, to);
    for (String owner : approvers) {
      pmesh("policy", "approve", "--owner", owner, file);
    }
    pmesh("policy", "apply", file);
  }

  @CanIgnoreReturnValue
  String pmesh(String... arguments) {
    Ran ran = tryPmesh(arguments);
    assertThat(ran.code).as(ran.output).isZero();
    return ran.output;
  }

  Ran tryPmesh(String... arguments) {
    ProcessBuilder command =
        new ProcessBuilder(Lists.asList(ROOT.resolve("pmesh").toString(), arguments))
            .redirectErrorStream(true);
    command
        .environment()
        .putAll(
            Map.of(
                "PMESH_CLUSTER",
                cluster().toString(),
                "PMESH_TRINO_OPTS",
                jvmOptions,
                "PMESH_JAVA_OPTS",
                "-XX:TieredStopAtLevel=1",
                "PMESH_NO_BUILD",
                "1"));
    try {
      Process process = command.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Ran(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Credentials credentials(String client) {
    return Credentials.load(
        keys.computeIfAbsent(
            client,
            first -> {
              Path folder = dir.resolve("keys").resolve(client);
              pmesh("cert", "plain", client, folder.toString());
              try {
                Files.writeString(
                    folder.resolve("both.pem"),
                    Files.readString(folder.resolve("key.pem"))
                        + Files.readString(folder.resolve("cert.pem")));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              return folder;
            }));
  }

  Connection operator(int shard) throws SQLException {
    return Postgres.dataSource(
            List.of(shards.get(shard)),
            Credentials.load(cluster().resolve("credentials/operator-operator")))
        .getConnection();
  }

  String shard(int index) {
    return shards.get(index);
  }

  Connection connect(String client, String schema) throws SQLException {
    Credentials own = credentials(client);
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "user",
            "ignored",
            "SSL",
            "true",
            "SSLKeyStorePath",
            own.dir().resolve("both.pem").toString(),
            "SSLTrustStorePath",
            own.caFile().toString()));
    return new TrinoDriver().connect("jdbc:trino://" + address + "/" + schema, settings);
  }

  /** Gives the last statement's rows, each as its values with spaces between, or else its count. */
  @CanIgnoreReturnValue
  List<String> sql(String client, String... statements) throws SQLException {
    try (Connection connection = connect(client, "lake/dw")) {
      List<String> rows = List.of();
      for (String each : statements) {
        rows = run(connection, each);
      }
      return rows;
    }
  }

  @CanIgnoreReturnValue
  static List<String> run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return List.of(String.valueOf(statement.getUpdateCount()));
      }
      List<String> rows = new ArrayList<>();
      ResultSet row = statement.getResultSet();
      while (row.next()) {
        StringJoiner values = new StringJoiner(" ");
        for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
          // A sum of doubles depends on the order of its parts.
          values.add(
              row.getObject(i) instanceof Double real
                  ? "%.9g".formatted(real)
                  : String.valueOf(row.getObject(i)));
        }
        rows.add(values.toString());
      }
      return rows;
    }
  }

  void assertBlocked(String client, String... statements) {
    for (String each : statements) {
      assertThatThrownBy(() -> sql(client, each), each)
          .hasMessageContaining("blocked by policy; see 'pmesh why ");
    }
  }

  void signal(String signal, String node) throws IOException {
    for (JsonNode process : JSON.readTree(cluster().resolve("processes.json").toFile())) {
      if (process.get("name").asText().equals(node)) {
        assertThat(
                new ProcessBuilder(
                        "bash", "-c", "kill -" + signal + " " + process.get("pid").asLong())
                    .start()
                    .onExit()
                    .join()
                    .exitValue())
            .isZero();
        return;
      }
    }
    throw new AssertionError("no process is called " + node);
  }

  @Override
  public void close() {
    pmesh("down");
  }
}
