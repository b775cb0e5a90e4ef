package dev.pmesh.benchmarks.audit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowScan;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.LocalDisk;
import dev.pmesh.audit.store.Segment;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Ports;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Three warden processes with mutual TLS, in a temporary folder, and an auditor. */
final class BenchCell implements AutoCloseable {
  private static final int LOAD_STEP = 10_000;

  final Path dir = Files.createTempDirectory("pmesh-audit-bench");
  final List<Child> wardens = new ArrayList<>();

  private final List<String> addresses =
      Stream.generate(() -> "127.0.0.1:" + Ports.free()).limit(3).toList();
  private final Authority authority = Authority.open(dir.resolve("authority"));

  final List<Cell> cells = List.of(cellAt(addresses));
  final AuditReader reader = new AuditReader(credentials(Role.AUDITOR, "auditor"), () -> cells);

  BenchCell() throws IOException {}

  static Cell cellAt(List<String> addresses) {
    return new Cell(
        "cell",
        IntStream.range(0, 3).mapToObj(i -> new Member("w" + i, addresses.get(i))).toList());
  }

  Path store(int warden) {
    return dir.resolve("w" + warden).resolve("audit");
  }

  Credentials credentials(Role role, String name) {
    return authority.issue(new Identity(role, name), dir.resolve(name).resolve("credentials"));
  }

  /** Writes through the store itself. Sealed files never change, so the wardens can share them. */
  void load(long count, LongFunction<CheckedBatch> batches) throws IOException {
    try (BatchStore store = open()) {
      for (long from = 0; from < count; from += LOAD_STEP) {
        store.commit(
            LongStream.range(from, Math.min(count, from + LOAD_STEP))
                .parallel()
                .mapToObj(batches)
                .toList());
        store.upkeep(0);
      }
    }
    try (BatchStore store = open()) {
      store.upkeep(0);
      while (store.segments().stream().anyMatch(Segment::needsSummary)) {
        FlowScan.summarizeNext(store);
      }
    }
    try (Stream<Path> files = Files.list(store(0))) {
      for (Path file : files.toList()) {
        for (int warden = 1; warden < 3; warden++) {
          Files.createLink(
              Files.createDirectories(store(warden)).resolve(file.getFileName()), file);
        }
      }
    }
  }

  private BatchStore open() throws IOException {
    return BatchStore.open(
        new LocalDisk(store(0)), BatchStore.Limits.DEFAULT, new SplittableRandom());
  }

  void start(int addedSyncMillis) {
    for (int i = 0; i < 3; i++) {
      Path own = credentials(Role.CONTROL, "w" + i).dir().resolve("..").normalize();
      List<String> args = new ArrayList<>(List.of("" + i, own.toString(), "" + addedSyncMillis));
      args.addAll(addresses);
      wardens.add(Child.start(Jvm.launch("w" + i, own, 1024, WardenMain.class.getName(), args)));
    }
    awaitWhole();
  }

  void awaitWhole() {
    wardens.get(0).await("the cell to catch up", Duration.ofMinutes(5), this::whole);
  }

  Duration cpu() {
    return wardens.stream()
        .map(Child::handle)
        .map(BenchCell::cpu)
        .reduce(Duration.ZERO, Duration::plus);
  }

  static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  long storedBytes() throws IOException {
    try (Stream<Path> files = Files.list(store(0))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private boolean whole() {
    try {
      return reader.find(List.of(), found -> {}).complete();
    } catch (StatusRuntimeException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
    wardens.forEach(Child::kill);
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
