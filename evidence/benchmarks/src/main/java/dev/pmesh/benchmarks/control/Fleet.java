package dev.pmesh.benchmarks.control;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.benchmarks.control.Enforcers.State;
import dev.pmesh.control.ControlMain;
import dev.pmesh.control.NodeJvm;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Site;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three roots, some cells and ten processes of enforcers, all apart and on loopback. */
final class Fleet implements AutoCloseable {
  static final int HOSTS = 10;
  private static final Duration LIMIT = Duration.ofMinutes(4);
  private static final List<String> COLLECTOR = List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50");

  final List<Child> roots = new ArrayList<>();
  final List<Child> wardens = new ArrayList<>();
  final List<Child> hosts = new ArrayList<>();
  int hostHeapMb = 2048;

  /** Whether each process of enforcers is a machine, in the zone of one of the roots. */
  boolean panels;

  private final Path dir;
  private final Authority authority;
  private final Map<String, String> rootAddresses = members("root");
  private final List<String> wardenAddresses = new ArrayList<>();
  private int each;

  /** With no reserves, so that leases lapse in an outage. */
  Fleet(Path dir, int cells, long leaseMillis) {
    this(dir, cells, leaseMillis, 0);
  }

  /** With no cells, the roots are also the wardens. */
  Fleet(Path dir, int cells, long leaseMillis, long reserveMillis) {
    this.dir = dir;
    authority = Authority.open(dir.resolve("ca"));
    List<String> common =
        List.of(
            "--roots",
            flag(rootAddresses),
            "--lease-ms",
            "" + leaseMillis,
            "--reserve-ms=" + reserveMillis);
    List<String> asRoot = cells == 0 ? asWarden(common, 0, rootAddresses) : common;
    rootAddresses.keySet().forEach(name -> roots.add(node(name, asRoot)));
    for (int i = 0; i < cells; i++) {
      Map<String, String> cell = members("cell" + i);
      List<String> flags = asWarden(common, i, cell);
      cell.keySet().forEach(name -> wardens.add(node(name, flags)));
    }
  }

  void awaitCells(AdminClient admin) throws InterruptedException {
    while (admin.cells().size() < Math.max(1, wardens.size() / 3)) {
      Thread.sleep(100);
    }
  }

  /** Gives the version. */
  @CanIgnoreReturnValue
  long applyFirst(String policy) throws InterruptedException {
    try (var admin = new AdminClient(credentials(Role.ADMIN, "admin"), seeds())) {
      awaitCells(admin);
      return admin.apply(policy).getVersion();
    }
  }

  /** A client that asks only this root. */
  AdminClient adminAt(Child root) {
    return new AdminClient(
        credentials(Role.ADMIN, "admin"),
        List.of(requireNonNull(rootAddresses.get(root.launch().name()))));
  }

  List<String> seeds() {
    return List.copyOf(rootAddresses.values());
  }

  Credentials credentials(Role role, String name) {
    return authority.issue(new Identity(role, name), dir.resolve("credentials").resolve(name));
  }

  void startEnforcers(int count, double blocksASecond) {
    each = count / HOSTS;
    List<String> args =
        new ArrayList<>(
            List.of(
                "" + each,
                "" + blocksASecond / HOSTS,
                credentials(Role.SERVICE, "service").dir().toString()));
    args.addAll(wardenAddresses);
    for (int i = 0; i < HOSTS; i++) {
      Map<String, String> site =
          Map.of(
              Site.MACHINE,
              "host" + i,
              Site.ZONE,
              "zone" + i % roots.size(),
              Site.HOST,
              "127.0.0.1");
      hosts.add(
          Child.start(
              Jvm.launch("host" + i, dir, hostHeapMb, COLLECTOR, Enforcers.class.getName(), args),
              panels ? site : Map.of()));
    }
  }

  /** Waits until every enforcer has a lease on the version, and gives the time of the last. */
  long awaitLeases(long version, long since) {
    long last = since;
    for (Child host : hosts) {
      host.await(
          "all leases",
          LIMIT,
          () ->
              states(host).stream().reduce((a, b) -> b).filter(s -> whole(s, version)).isPresent());
      List<State> states = states(host);
      last = Math.max(last, states.get(states.size() - 1).seen());
    }
    return last;
  }

  /** When the first enforcer had a lease again, if none had one at that time. */
  long firstLeaseAfter(long nanos) {
    return hosts.stream()
        .flatMap(host -> states(host).stream())
        .filter(state -> state.seen() > nanos && state.leased() > 0)
        .mapToLong(State::seen)
        .min()
        .orElseThrow();
  }

  /** The most enforcers that were without a lease, summed over the hosts' worst moments. */
  int lapsesSince(long nanos) {
    return hosts.stream()
        .mapToInt(
            host ->
                states(host).stream()
                    .filter(s -> s.seen() > nanos)
                    .mapToInt(s -> each - s.leased())
                    .max()
                    .orElse(0))
        .sum();
  }

  /** Fails if a sweep that began after an acknowledgement found an older version in use. */
  void checkFences(Map<Long, Long> acknowledged) {
    for (Child host : hosts) {
      List<State> states = states(host);
      for (int i = 1; i < states.size(); i++) {
        Long fence = acknowledged.get(states.get(i - 1).oldest() + 1);
        if (fence != null && states.get(i).previous() > fence) {
          throw new IllegalStateException(
              host.launch().name() + " broke a fence: " + states.get(i - 1));
        }
      }
    }
  }

  /** Once all enforcers have panels: the roots' leader, and the enforcers of its zone. */
  List<Child> leadersZone(AdminClient admin) throws InterruptedException {
    while (true) {
      for (NodeStatus node : admin.status().getNodesList()) {
        if (node.getRoot().getLeader() && node.getAsRoot().getPanels().getZone() == each * HOSTS) {
          int zone = List.copyOf(rootAddresses.keySet()).indexOf(node.getNode().getName());
          List<Child> lost = new ArrayList<>(List.of(roots.get(zone)));
          IntStream.range(0, HOSTS)
              .filter(i -> i % roots.size() == zone)
              .forEach(i -> lost.add(hosts.get(i)));
          return lost;
        }
      }
      Thread.sleep(500);
    }
  }

  static Duration cpu(List<Child> nodes) {
    return nodes.stream()
        .map(node -> node.handle().info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** The enforcers' open sockets. Linux only. */
  long connections() throws IOException {
    long sockets = 0;
    for (Child host : hosts) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(Path.of("/proc", "" + host.handle().pid(), "fd"))) {
        for (Path file : files) {
          sockets += isSocket(file) ? 1 : 0;
        }
      }
    }
    return sockets;
  }

  long auditBytes() throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("cell0-0").resolve("audit"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  Stream<Child> control() {
    return Stream.concat(roots.stream(), wardens.stream());
  }

  @Override
  public void close() {
    Stream.concat(hosts.stream(), control()).forEach(Child::kill);
  }

  private static boolean isSocket(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (NoSuchFileException closedMeanwhile) {
      return false;
    }
  }

  private boolean whole(State state, long version) {
    return state.leased() == each && state.oldest() >= version;
  }

  private List<String> asWarden(List<String> common, int number, Map<String, String> cell) {
    wardenAddresses.addAll(cell.values());
    return Stream.concat(
            common.stream(), Stream.of("--cell", "cell" + number, "--wardens", flag(cell)))
        .toList();
  }

  private Child node(String name, List<String> more) {
    String folder = credentials(Role.CONTROL, name).dir().toString();
    Path home = dir.resolve(name);
    Stream<String> own =
        Stream.of("--name", name, "--dir", home.toString(), "--credentials", folder);
    List<String> options = NodeJvm.options(home);
    return Child.start(
        Jvm.launch(
            name,
            home,
            1536,
            Stream.concat(COLLECTOR.stream(), options.stream()).toList(),
            ControlMain.class.getName(),
            Stream.concat(own, more.stream()).toList()),
        FirstUse.handDown(credentials(Role.CONTROL, name)));
  }

  private static List<State> states(Child host) {
    try {
      String log = Files.readString(host.launch().log());
      return log.substring(0, log.lastIndexOf('\n') + 1)
          .lines()
          .filter(line -> line.startsWith(State.PREFIX))
          .map(State::parse)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, String> members(String prefix) {
    Map<String, String> members = new TreeMap<>();
    IntStream.range(0, 3).forEach(i -> members.put(prefix + "-" + i, "127.0.0.1:" + Ports.free()));
    return members;
  }

  private static String flag(Map<String, String> members) {
    return members.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
  }
}
