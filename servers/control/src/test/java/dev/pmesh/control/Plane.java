package dev.pmesh.control;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A control plane of real processes. The first three roots are also the wardens of cell0. */
final class Plane implements AutoCloseable {
  static final Duration LONG = Duration.ofSeconds(90);

  /** A lease line gives up on a frozen node after a minute, which must not be the only cure. */
  static final Duration BEFORE_A_SILENT_LINE_ENDS = Duration.ofSeconds(40);

  final Path dir;
  final Authority authority;
  final List<String> roots;
  final AdminClient admin;
  private final Duration term;
  private final Duration reserve;
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, List<String>> cells = new TreeMap<>();
  private final Map<String, Child> nodes = new TreeMap<>();
  private final List<AutoCloseable> others = new ArrayList<>();
  private Path build;

  Plane(Path dir, int rootCount) {
    this(dir, rootCount, NodeConfig.DEFAULT_TERM, NodeConfig.DEFAULT_RESERVE);
  }

  /** With no reserves, so that leases end with the term. */
  Plane(Path dir, int rootCount, Duration term) {
    this(dir, rootCount, term, Duration.ZERO);
  }

  Plane(Path dir, int rootCount, Duration term, Duration reserve) {
    this.reserve = reserve;
    this.dir = dir;
    this.term = term;
    authority = Authority.open(dir.resolve("ca"));
    roots =
        new CopyOnWriteArrayList<>(IntStream.range(0, rootCount).mapToObj(i -> "c" + i).toList());
    roots.forEach(this::relocate);
    cells.put("cell0", List.copyOf(roots.subList(0, 3)));
    roots.forEach(this::start);
    admin = client(Role.ADMIN, "admin");
    awaitWhole();
  }

  /** Gives a node a new address, which those started from now on are told. */
  void relocate(String name) {
    addresses.put(name, "127.0.0.1:" + Ports.free());
  }

  List<String> addCell(String cell) {
    List<String> wardens = IntStream.range(0, 3).mapToObj(i -> cell + "-" + i).toList();
    wardens.forEach(this::relocate);
    cells.put(cell, wardens);
    wardens.forEach(this::start);
    await().atMost(LONG).until(() -> admin.cells().stream().anyMatch(c -> c.name().equals(cell)));
    return wardens;
  }

  void start(String name) {
    start(name, folder(name), List.of());
  }

  void start(String name, Path folder, List<String> extra) {
    Credentials own = credentials(Role.CONTROL, name);
    List<String> args = new ArrayList<>(extra);
    args.addAll(List.of("--name", name, "--dir", folder.toString(), "--roots", members(roots)));
    args.addAll(List.of("--credentials", credentialsDir(Role.CONTROL, name).toString()));
    args.addAll(List.of("--lease-ms", "" + term.toMillis()));
    args.addAll(List.of("--reserve-ms", "" + reserve.toMillis()));
    args.addAll(List.of("--longest-lease-ms", "" + term.toMillis()));
    cells.forEach(
        (cell, wardens) -> {
          if (wardens.contains(name)) {
            args.addAll(List.of("--cell", cell, "--wardens", members(wardens)));
          }
        });
    Launch launch = command(name, ControlMain.class, args);
    nodes.put(name, own(Child.start(launch, FirstUse.handDown(own))));
  }

  /** Has roots that were started on empty folders found a new control plane. */
  void found() {
    client(Role.ADMIN, "admin").found();
  }

  /** Starts a root that can be called, but has no way to the other roots. */
  void startCutOff(String name) {
    Map<String, String> real = Map.copyOf(addresses);
    roots.stream().filter(root -> !root.equals(name)).forEach(this::relocate);
    start(name);
    addresses.putAll(real);
  }

  /** Starts a root of cell0 without its warden. */
  void startAsRootOnly(String name) {
    List<String> wardens = cells.remove("cell0");
    start(name);
    cells.put("cell0", wardens);
  }

  /** Starts a node with flags that have another's former address. */
  void startMisinformed(String name, String other, String formerAddress) {
    String real = addresses.put(other, formerAddress);
    start(name);
    addresses.put(other, real);
  }

  /** Starts a control plane of one root and no cell, under the same authority. */
  Child startAlone(String name, String address) {
    String keys = credentials(Role.CONTROL, name).dir().toString();
    return launch(
        name,
        ControlMain.class,
        List.of(
            "--name",
            name,
            "--dir",
            folder(name).toString(),
            "--roots",
            name + "=" + address,
            "--credentials",
            keys));
  }

  Child launch(String name, Class<?> main, List<String> args, String... prefix) {
    return own(Child.start(command(name, main, args).through(List.of(prefix))));
  }

  private Launch command(String name, Class<?> main, List<String> args) {
    List<String> quickStart = List.of("-XX:TieredStopAtLevel=1");
    Launch launch = Jvm.launch(name, dir.resolve("logs"), 256, quickStart, main.getName(), args);
    if (build == null) {
      return launch;
    }
    List<String> command = new ArrayList<>(launch.command());
    int path = command.indexOf("-cp") + 1;
    command.set(path, build + File.pathSeparator + command.get(path));
    return new Launch(name, command, launch.dir());
  }

  /** Processes started from now on have these classes in place of this build's. Null ends that. */
  void useBuild(Path classes) {
    build = classes;
  }

  Child node(String name) {
    return nodes.get(name);
  }

  Path folder(String name) {
    return dir.resolve(name);
  }

  String address(String name) {
    return addresses.get(name);
  }

  List<String> seeds() {
    return roots.stream().map(addresses::get).toList();
  }

  Path credentialsDir(Role role, String name) {
    return dir.resolve("credentials").resolve(role + "-" + name);
  }

  Credentials credentials(Role role, String name) {
    Path folder = credentialsDir(role, name);
    return Files.exists(folder)
        ? Credentials.load(folder)
        : authority.issue(new Identity(role, name), folder);
  }

  AdminClient client(Role role, String name) {
    return own(new AdminClient(credentials(role, name), seeds(), LONG));
  }

  /** An admin who talks to one node, and gives up soon. */
  AdminClient impatient(String node) {
    return own(adminAt(node, Duration.ofSeconds(4)));
  }

  AdminClient patient(String node) {
    return own(adminAt(node, LONG));
  }

  private AdminClient adminAt(String node, Duration patience) {
    return new AdminClient(credentials(Role.ADMIN, "admin"), List.of(address(node)), patience);
  }

  Enforcer enforcer(String service) {
    credentials(Role.SERVICE, service);
    Enforcer enforcer = own(Enforcer.connect(credentialsDir(Role.SERVICE, service), seeds()));
    // This JVM is the operator's too, so code in no zone must not answer for the service's data.
    Exits.guard(enforcer.gate()).close();
    Exits.forgetClosed();
    return enforcer;
  }

  <T extends AutoCloseable> T own(T resource) {
    others.add(0, resource);
    return resource;
  }

  /** Waits until these roots, or else all, are members. */
  void awaitWhole(String... only) {
    List<String> wanted = only.length == 0 ? roots : List.of(only);
    await()
        .atMost(LONG)
        .until(() -> wanted.stream().allMatch(root -> phase(root) == RootReport.Phase.MEMBER));
  }

  RootReport.Phase phase(String root) {
    return status(root).getRoot().getPhase();
  }

  NodeStatus status(String name) {
    try (var client = adminAt(name, LONG)) {
      return client.describe();
    }
  }

  String leader() {
    return await()
        .atMost(LONG)
        .until(
            () ->
                admin.status().getNodesList().stream()
                    .filter(n -> n.getRoot().getLeader())
                    .findAny(),
            Optional::isPresent)
        .orElseThrow()
        .getNode()
        .getName();
  }

  static void wipe(Path folder) throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** As a snapshot of the volume does it, so that a root cannot tell the copy from its own. */
  static void copy(Path from, Path to) throws IOException {
    copy(from, to, file -> file.getFileName().toString().startsWith("inode-"));
  }

  /** As cp or tar does it. */
  static void copyFiles(Path from, Path to) throws IOException {
    copy(from, to, file -> false);
  }

  private static void copy(Path from, Path to, Predicate<Path> keepsInode) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Path copy = to.resolve(from.relativize(file));
        if (keepsInode.test(file)) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }

  @Override
  public void close() throws Exception {
    Custody.forgetKept();
    for (AutoCloseable other : others) {
      other.close();
    }
  }

  private String members(List<String> names) {
    return names.stream()
        .map(name -> name + "=" + addresses.get(name))
        .collect(Collectors.joining(","));
  }
}
