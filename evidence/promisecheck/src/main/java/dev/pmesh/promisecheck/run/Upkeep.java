package dev.pmesh.promisecheck.run;

import dev.pmesh.control.ControlMain;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.query.QueryClient;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.apache.kafka.clients.admin.ListTopicsOptions;

/** An admin's rarer jobs, under load: it adds two roots, and revokes keys that a thief is using. */
record Upkeep(Machine machine) {
  private static final int ADDED = 2;

  void perform(long start, long end) throws Exception {
    Chores.sleepUntil(start + 10 * Event.SECOND);
    addRoots();
    for (int theft = 0; Event.now() < end - 15 * Event.SECOND; theft++) {
      revokeInUse(machine.options.disks().resolve("theft" + theft));
      Thread.sleep(5_000);
    }
  }

  /** The new processes end with the run's own. */
  private void addRoots() throws InterruptedException {
    List<Member> added =
        IntStream.range(0, ADDED)
            .mapToObj(i -> new Member("added-" + i, "127.0.0.1:" + Ports.free()))
            .toList();
    String all =
        Directories.union(Directories.roots(machine.control.directory()), added).stream()
            .map(root -> root.name() + "=" + root.address())
            .collect(Collectors.joining(","));
    for (Member root : added) {
      Credentials own = machine.folder.credentials(new Identity(Role.CONTROL, root.name()));
      List<String> arguments =
          List.of(
              "--name=" + root.name(),
              "--dir=" + machine.options.disks().resolve(root.name()),
              "--credentials=" + own.dir(),
              "--roots=" + all);
      Child.start(
          Jvm.launch(
              root.name(),
              machine.options.logs().resolve(root.name()),
              256,
              List.of("-XX:TieredStopAtLevel=1"),
              ControlMain.class.getName(),
              arguments));
    }
    Chores.insist(
        "reach the new roots",
        () -> added.stream().allMatch(root -> Chores.listening(root.address())));
    long began = Event.now();
    machine.control.addRoots(added);
    machine.recorder.note(Kind.GROWN, "roots", began, "");
  }

  /** The thief works in this process, which has no enforcer and so hears of no revocation. */
  private void revokeInUse(Path dir) throws Exception {
    Authority authority = machine.folder.authority();
    Credentials operator = authority.issue(machine.operator.identity(), dir.resolve("operator"));
    Credentials analyst =
        authority.issue(new Identity(Role.PLAIN, Rules.ANALYST), dir.resolve("analyst"));
    var database = Postgres.dataSource(machine.databases(), operator);
    var engine =
        QueryClient.dataSource(
            Rules.ENGINE, List.of(machine.layout.address(Rules.ENGINE)), analyst);
    try (var control =
            new AdminClient(
                operator, machine.layout.topology.controlAddresses(), Duration.ofSeconds(1));
        Brokers brokers = Brokers.connect(operator, machine.layout.topology.queue(0).bootstrap());
        Connection rows = database.getConnection();
        Connection queries = engine.getConnection()) {
      var patience = new ListTopicsOptions().timeoutMs(2_000);
      Map<String, Callable<Boolean>> uses =
          Map.of(
              "a control node", () -> control.version() > 0,
              "a broker", () -> !brokers.admin().listTopics(patience).names().get().isEmpty(),
              "an open session", () -> rows.isValid(5),
              "a new session", () -> opens(database),
              "an open connection to a peer", () -> queries.isValid(5),
              "a new connection to a peer", () -> opens(engine));
      for (var use : uses.entrySet()) {
        Chores.insist("use " + use.getKey() + " before the revocation", use.getValue());
      }
      long began = Event.now();
      Revocations.Builder all = machine.control.directory().getRevoked().toBuilder();
      Stream.of(operator, analyst)
          .forEach(stolen -> all.addCertificates(RevocationLists.entry(stolen.certificate())));
      machine.control.revoke(authority.endorse(all.build()), Set.of(), step -> {});
      machine.recorder.note(Kind.REVOKED, "certificates", began, "");
      uses.entrySet().parallelStream()
          .forEach(
              use ->
                  Strangers.attempt(
                      machine.recorder, "a revoked key at " + use.getKey(), use.getValue()));
    }
  }

  private static boolean opens(DataSource source) throws SQLException {
    try (Connection connection = source.getConnection()) {
      return connection.isValid(5);
    }
  }
}
