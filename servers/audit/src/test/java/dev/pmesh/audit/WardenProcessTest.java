package dev.pmesh.audit;

import static dev.pmesh.audit.TestCells.PATIENCE;
import static dev.pmesh.audit.TestCells.awaitComplete;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.io.MoreFiles;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.store.LocalDisk;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wardens as real processes on real files, killed, frozen, wiped and restored under load. */
class WardenProcessTest {
  @TempDir Path dir;

  private final Map<AuditId, String> confirmed = new ConcurrentHashMap<>();
  private final AtomicInteger requests = new AtomicInteger();
  private TestCells cells;
  private List<Child> wardens;
  private AuditClient gateway;
  private AuditReader auditor;

  /** Arguments: the store's folder, the credentials, and the addresses of w0, w1 and w2. */
  static final class Warden {
    public static void main(String[] args) throws Exception {
      Cell cell =
          new Cell(
              "cell0",
              IntStream.range(0, 3).mapToObj(i -> new Member("w" + i, args[2 + i])).toList());
      TestCells.serve(new LocalDisk(Path.of(args[0])), Credentials.load(Path.of(args[1])), cell);
      Thread.currentThread().join();
    }
  }

  @BeforeEach
  void startCell() throws Exception {
    cells = new TestCells(dir, 1);
    wardens = IntStream.range(0, 3).mapToObj(this::start).toList();
    gateway = cells.writer(Role.SERVICE, "gateway");
    auditor = cells.reader(Role.AUDITOR);
    awaitComplete(auditor, Search.ALL);
  }

  @AfterEach
  void stopCell() throws Exception {
    cells.close();
  }

  @Test
  void noConfirmedRecordIsLostWhenEveryDiskIsLostInTurn() throws Exception {
    write();

    wardens.get(1).pause();
    Path backup = Files.createDirectory(dir.resolve("backup"));
    try (Stream<Path> files = Files.list(store(1))) {
      for (Path file : files.toList()) {
        Files.copy(file, backup.resolve(file.getFileName()));
      }
    }
    write();
    wardens.get(1).resume();

    for (int i = 0; i < 3; i++) {
      send();
      wardens.get(i).kill();
      wipe(i);
      if (i == 1) {
        Files.move(backup, store(1));
      }
      write();
      wardens.get(i).start();
      awaitComplete(auditor, Search.ALL.to(Instant.EPOCH));
    }

    send();
    wardens.forEach(Child::kill);
    wardens.forEach(Child::start);
    Map<AuditId, String> promised = Map.copyOf(confirmed);
    Map<AuditId, String> stored =
        awaitComplete(auditor, Search.ALL).stream()
            .collect(toMap(AuditRecord::id, found -> found.event().reference()));
    assertThat(promised.entrySet().stream().filter(e -> !stored.entrySet().contains(e))).isEmpty();
  }

  @Test
  void aLongSearchWaitsForAFrozenWardenOnlyOnce() throws Exception {
    List<AuditId> written = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      written.add(gateway.append(Samples.block("ads", "request-" + i)).get());
    }
    wardens.get(1).pause();
    List<AuditId> found = new ArrayList<>();
    Completeness completeness =
        assertTimeoutPreemptively(
            PATIENCE, () -> auditor.search(Search.ALL.pageSize(1), r -> found.add(r.id())));
    wardens.get(1).resume();
    assertThat(completeness.unreached()).containsOnlyKeys("w1");
    assertThat(found).containsExactlyInAnyOrderElementsOf(written);
  }

  /** Keeps writing until another 2,000 records are confirmed. */
  private void write() {
    int goal = confirmed.size() + 2000;
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              send();
              return confirmed.size() >= goal;
            });
  }

  private void send() {
    for (int i = 0; i < 500; i++) {
      String reference = "request-" + requests.incrementAndGet();
      var unused =
          gateway
              .append(Samples.block("ads", reference))
              .thenAccept(id -> confirmed.put(id, reference));
    }
  }

  private Child start(int number) {
    Path credentials = cells.credentials(Role.CONTROL, "w" + number).certFile().getParent();
    List<String> args = new ArrayList<>(List.of(store(number).toString(), credentials.toString()));
    cells.cells.get(0).wardens().forEach(warden -> args.add(warden.address()));
    return cells.keep(
        Child.start(
            Jvm.launch(
                "w" + number, dir.resolve("w" + number), 256, Warden.class.getName(), args)));
  }

  private Path store(int number) {
    return dir.resolve("store" + number);
  }

  private void wipe(int number) throws IOException {
    MoreFiles.deleteRecursively(store(number));
  }
}
