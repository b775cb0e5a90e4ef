package dev.pmesh.examples.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.jdbc.Server;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.kafka.StockKafka;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.jdbc.core.JdbcTemplate;

/**
 * The walk of docs/adopting.md, under load, on stock stores and with no superuser of the database.
 * With {@code PROFILES_JARS}, it runs that folder's plain.jar and guarded.jar.
 */
class AdoptionTest {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final String FAITH = "/members/1/faith";

  @TempDir Path dir;
  @AutoClose private final Server postgres = Server.single(new Server(true));
  @AutoClose private StockKafka kafka;
  private final JdbcTemplate owner = new JdbcTemplate(postgres.byPassword("pmesh", "shop"));
  private final String url =
      "jdbc:postgresql://127.0.0.1:%d/pmesh?user=shop&password=%s"
          .formatted(
              postgres.byPassword("pmesh", "shop").getPortNumbers()[0],
              URLEncoder.encode(Server.PASSWORD, UTF_8));
  private final int plainPort = Ports.free();
  private final int trialPort = Ports.free();
  private final int guardedPort = Ports.free();
  private Commands pmesh;
  private String brokers;

  @BeforeEach
  void startTheStoresAndTheControlPlane() throws IOException {
    pmesh = new Commands(new ClusterFolder(dir.resolve("cluster")));
    // A long lease, so that a busy machine costs no request a refusal.
    String topology = save("topology.json", "{\"queues\": 0, \"shards\": 0, \"lease_ms\": 30000}");
    pmesh.run("up", "--policy=observing.yaml", "--topology=" + topology);
    kafka =
        new StockKafka(
            dir.resolve("kafka"), pmesh.cluster().credentials(new Identity(Role.PLAIN, "kafka")));
    StringBuilder settings = new StringBuilder();
    login("admin").entrySet().forEach(setting -> settings.append(setting).append('\n'));
    brokers = "--command-config=" + save("kafka.properties", settings);
    pmesh.run(
        "kafka", "create", "profile-views", "--partitions=2", brokers, "--principal=User:app");
    pmesh.run("kafka", "acls", brokers, "--principal=User:app");
  }

  @AfterEach
  void down() {
    pmesh.run("down");
  }

  @Test
  void fromPlainThroughObservingToEnforcingAndBack() throws Exception {
    String enforcing =
        save(
            "enforcing.yaml",
            Files.readString(Path.of("observing.yaml")).replaceAll(".*observe: true.*\n", ""));
    try (Child plain = start("plain", plainPort);
        Load load = new Load("/members/1/name", "Ann")) {
      load.moveTo(plainPort);
      pmesh.run("sql", "enrol", "profiles", "--url=" + url);
      pmesh.run("kafka", "adopt", "profile-views", brokers, "--principal=User:app");

      assertThat(pmesh.run(1, "cert", "trial", "ads", dir.resolve("ads").toString()))
          .contains("approves no trial of ads");
      pmesh.run("cert", "trial", "profiles", dir.resolve("on-trial").toString());

      pmesh.run("down");
      try (Child trial = start("trial", trialPort)) {
        observe(load, plain);
        try (Child guarded = start("guarded", guardedPort)) {
          load.moveTo(guardedPort);
          assertThat(pmesh.run(1, "policy", "apply", enforcing))
              .as("the trial can still read the tables")
              .contains("not fenced", "member in profiles");
          pmesh.run("sql", "enrol", "profiles", "--url=" + url);
          assertThat(load.get(trialPort, FAITH)).startsWith("500").doesNotContain("quaker");
          assertThat(load.get(FAITH)).startsWith("403");
          assertThatThrownBy(() -> count("member")).hasStackTraceContaining("answers only a guard");
          load.moveTo(guardedPort);
          trial.stop();

          pmesh.run("policy", "approve", "observing.yaml", "--owner=privacy");
          pmesh.run("policy", "apply", "observing.yaml");
          pmesh.run("sql", "enrol", "profiles", "--url=" + url);
          goBack(load, guarded);
        }
      }
    }
  }

  /** The trial starts with no control plane, and later loses it again with a finding in hand. */
  private void observe(Load load, Child plain) {
    load.moveTo(trialPort);
    plain.stop();

    pmesh.run("up");
    await().atMost(PATIENCE).until(() -> log("trial").contains("reports what it would"));
    pmesh.run("down");
    assertThat(load.get(FAITH)).isEqualTo("200 quaker");
    assertThat(load.get(FAITH + "-then-visit")).isEqualTo("200 quaker");
    load.moveTo(trialPort);

    pmesh.run("up");
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () ->
                assertThat(pmesh.run(1, "policy", "observed"))
                    .contains(
                        "profiles -> ad-server: profile.religion does not allow ads",
                        "profiles -> log:profiles: profile.religion does not allow ads",
                        "profiles -> table:visit: profile.religion does not allow ads",
                        "profile.religion came from table:member.faith"));
  }

  private void goBack(Load load, Child guarded) throws Exception {
    try (Child plain = start("plain", plainPort)) {
      load.moveTo(plainPort);
      guarded.stop();
      pmesh.run("sql", "unenrol", "--url=" + url);
      load.moveTo(plainPort);
      assertThat(load.get(FAITH)).isEqualTo("200 quaker");
      load.close();

      assertThat(load.failures())
          .as("%s%n%s%n%s", errors("plain"), errors("trial"), errors("guarded"))
          .isEmpty();
      assertThat(count("pg_namespace WHERE nspname = 'pmesh'")).isZero();
      assertThat(count("visit")).isEqualTo(load.answered() + 4);
      await()
          .atMost(PATIENCE)
          .until(() -> count("viewed_value WHERE content = 'Ann'") >= load.answered());
    }
  }

  private List<String> errors(String kind) throws IOException {
    return log(kind)
        .lines()
        .filter(line -> line.contains(" ERROR ") || line.startsWith("Caused by"))
        .limit(10)
        .toList();
  }

  private String log(String kind) throws IOException {
    return Files.readString(launch(kind, List.of()).log());
  }

  private Child start(String kind, int port) {
    List<String> args =
        new ArrayList<>(
            List.of(
                "--server.address=127.0.0.1",
                "--server.port=" + port,
                "--spring.datasource.url=" + url,
                "--spring.kafka.bootstrap-servers=" + login("app").get("bootstrap.servers"),
                "--spring.kafka.consumer.group-id=profiles",
                "--spring.kafka.consumer.auto-offset-reset=earliest"));
    login("app").entrySet().forEach(setting -> args.add("--spring.kafka.properties." + setting));
    if (!kind.equals("plain")) {
      Path credentials =
          kind.equals("trial")
              ? dir.resolve("on-trial")
              : pmesh.cluster().credentials(new Identity(Role.SERVICE, "profiles")).dir();
      args.addAll(
          List.of(
              "--pmesh.credentials=" + credentials,
              "--pmesh.control=" + String.join(",", pmesh.cluster().controlAddresses()),
              "--pmesh.edge=ad-server",
              "--server.ssl.enabled=false"));
    }
    Child app = Child.start(launch(kind, args));
    app.await("its port", PATIENCE, () -> Ports.listening("127.0.0.1", port));
    return app;
  }

  private Launch launch(String kind, List<String> args) {
    String main = ProfilesApplication.class.getName();
    Launch usual =
        Jvm.launch(kind, dir.resolve(kind), 512, List.of("-XX:TieredStopAtLevel=1"), main, args);
    List<String> command = new ArrayList<>(usual.command());
    List<String> program = command.subList(command.indexOf("-cp"), command.indexOf(main) + 1);
    String jars = System.getenv("PROFILES_JARS");
    if (jars != null) {
      program.clear();
      program.addAll(
          List.of("-jar", jars + (kind.equals("plain") ? "/plain.jar" : "/guarded.jar")));
    } else if (kind.equals("plain")) {
      program.set(
          1,
          program
              .get(1)
              .replaceAll(":[^:]*(/adapters/spring/|pmesh-spring-boot-starter)[^:]*", ""));
    }
    return new Launch(kind, command, usual.dir());
  }

  private Map<String, String> login(String user) {
    return kafka.login("SASL_PLAINTEXT", "PLAIN", user);
  }

  private Integer count(String rows) {
    return owner.queryForObject("SELECT count(*) FROM " + rows, Integer.class);
  }

  private String save(String name, CharSequence text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }
}
