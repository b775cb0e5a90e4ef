package dev.pmesh.console;

import static org.awaitility.Awaitility.await;

import dev.pmesh.control.ControlNode;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Three control nodes on real sockets, the first with a console, and a gateway's enforcer. */
final class LiveMesh implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);
  static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: [matchmaking, ads]}
      destinations:
        gateway: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: sink, purposes: [ads]}
        "warehouse_*": {kind: table, carrier: true}
      sources:
        route:home: [city]
      """;

  final String web = "127.0.0.1:" + Ports.free();
  final Cell cell;
  final List<ControlNode> nodes = new ArrayList<>();
  final AdminClient admin;
  final Enforcer gateway;
  final Console console;

  private final Path dir;
  private final Map<Identity, Credentials> issued = new HashMap<>();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  LiveMesh(Path dir) throws IOException {
    this(dir, NodeConfig.DEFAULT_TERM);
  }

  LiveMesh(Path dir, Duration term) throws IOException {
    this.dir = dir;
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(i -> new Member("c" + i, "127.0.0.1:" + Ports.free()))
            .toList();
    cell = new Cell("cell0", members);
    for (Member member : members) {
      String name = member.name();
      NodeConfig config =
          new NodeConfig(
              name, dir.resolve(name), members, cell, null, term, term, null, Duration.ofDays(1));
      nodes.add(keep(ControlNode.start(config, credentials(Role.CONTROL, name))));
    }
    console = keep(Console.start(nodes.get(0), Integer.parseInt(web.split(":", 2)[1])));
    admin = keep(new AdminClient(credentials(Role.ADMIN, "ada"), addresses(), PATIENCE));
    admin.apply(POLICY);
    await().atMost(PATIENCE).until(() -> nodes.stream().allMatch(LiveMesh::serves));
    // Connecting would claim the whole process for the service, and it is the control nodes' too.
    Credentials service = credentials(Role.SERVICE, "gateway");
    WardenLink link = new WardenLink(service, addresses());
    gateway = keep(Enforcer.start(service, link, new AuditClient(service, link)));
    await().atMost(PATIENCE).until(() -> gateway.awaitLease(Duration.ZERO));
  }

  /**
   * A majority is enough for the policy, but a root that is late cannot join once another is gone.
   */
  private static boolean serves(ControlNode node) {
    return node.status().getRoot().getClear() > 0 && node.auditNode().stats().caughtUp();
  }

  List<String> addresses() {
    return cell.wardens().stream().map(Member::address).toList();
  }

  Credentials credentials(Role role, String name) {
    return issued.computeIfAbsent(
        new Identity(role, name),
        who -> Authority.open(dir.resolve("ca")).issue(who, dir.resolve(role + name), "127.0.0.1"));
  }

  /** One request: its city goes to ads, then a religion read from {@code origin} may not. */
  AuditId request(String origin) {
    try (Scope scope = gateway.enter("home")) {
      gateway.gate().send(gateway.gate().target("ads"));
      Zone.current().join(gateway.label("religion"), origin);
      gateway.gate().send(gateway.gate().target("ranker"));
      gateway.gate().send(gateway.gate().target("ads"));
      throw new AssertionError("religion reached ads");
    } catch (BlockedException blocked) {
      return blocked.auditId();
    }
  }

  <T extends AutoCloseable> T keep(T resource) {
    opened.push(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : opened) {
      resource.close();
    }
  }
}
