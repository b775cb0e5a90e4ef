package dev.pmesh.benchmarks.audit;

import static com.google.common.base.Verify.verify;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * How long one record takes to be durable: alone, at a steady rate, and while a warden is frozen or
 * killed. Waits count from the scheduled time. Argument: added sync ms.
 */
public final class AppendLatency {
  private static final int RATE = 500;
  private static final int SECONDS = 6;

  private final AuditSink sink;
  private final List<AuditId> confirmed = new ArrayList<>();

  private AppendLatency(AuditSink sink) {
    this.sink = sink;
  }

  public static void main(String[] args) throws IOException {
    try (BenchCell cell = new BenchCell()) {
      cell.start(args.length > 0 ? Integer.parseInt(args[0]) : 0);
      try (AuditClient client =
          new AuditClient(cell.credentials(Role.SERVICE, "gateway"), () -> cell.cells)) {
        AppendLatency bench = new AppendLatency(client);
        bench.healthy(cell.dir);
        bareRoundTrip(cell);
        bench.steady("one node frozen", cell.wardens.get(1)::pause);
        cell.wardens.get(1).resume();
        cell.awaitWhole();
        bench.steady("resumed", () -> {});
        bench.steady("one node killed", cell.wardens.get(2)::kill);

        LongAdder read = new LongAdder();
        cell.reader.find(bench.confirmed, found -> read.increment());
        verify(read.sum() == bench.confirmed.size(), "only %s records read back", read);
      }
    }
  }

  private void healthy(Path dir) {
    steady("warm-up", 5000, () -> {});
    bareSync(dir);
    long[] waits = new long[1000];
    for (int i = 0; i < waits.length; i++) {
      long startNanos = System.nanoTime();
      confirmed.add(sink.append(Blocks.event(i, "ads")).join());
      waits[i] = System.nanoTime() - startNanos;
    }
    print("one at a time", waits);
    steady(RATE + " a second", () -> {});
  }

  /** The fault strikes after one second. */
  private void steady(String name, Runnable fault) {
    steady(name, RATE, fault);
  }

  private void steady(String name, int rate, Runnable fault) {
    long[] waits = new long[rate * SECONDS];
    List<CompletableFuture<AuditId>> ids = new ArrayList<>();
    CompletableFuture<?> struck = CompletableFuture.completedFuture(null);
    long startNanos = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      int slot = i;
      long dueNanos = startNanos + i * 1_000_000_000L / rate;
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      if (i == rate) {
        struck = CompletableFuture.runAsync(fault);
      }
      ids.add(
          sink.append(Blocks.event(i, "ads"))
              .whenComplete((id, failure) -> waits[slot] = System.nanoTime() - dueNanos));
    }
    struck.join();
    ids.forEach(id -> confirmed.add(id.join()));
    print(name, waits);
  }

  /** The disk's floor: appends and syncs by three threads at once, as the wardens share it. */
  private static void bareSync(Path dir) {
    print(
        "bare fsync",
        IntStream.range(0, 3)
            .parallel()
            .mapToObj(i -> syncs(dir.resolve("bare" + i)))
            .flatMapToLong(Arrays::stream)
            .toArray());
  }

  private static long[] syncs(Path path) {
    long[] waits = new long[1000];
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      for (int i = 0; i < waits.length; i++) {
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(160));
        file.force(false);
        waits[i] = System.nanoTime() - startNanos;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return waits;
  }

  /** The network's floor: a call to a warden that touches no disk. */
  private static void bareRoundTrip(BenchCell cell) {
    try (WardenChannels channels = new WardenChannels(cell.credentials(Role.AUDITOR, "prober"))) {
      var warden = AuditGrpc.newBlockingStub(channels.to(cell.cells.get(0).wardens().get(0)));
      long[] waits = new long[5000];
      for (int i = 0; i < waits.length; i++) {
        long startNanos = System.nanoTime();
        var unused = warden.find(FetchRequest.getDefaultInstance());
        waits[i] = System.nanoTime() - startNanos;
      }
      print("bare round trip", Arrays.copyOfRange(waits, 4000, 5000));
    }
  }

  static void print(String name, long[] waits) {
    Arrays.sort(waits);
    System.out.printf(
        "%-18s p50 %7.2f ms   p99 %7.2f ms   max %7.2f ms%n",
        name,
        (double) waits[waits.length / 2] / 1e6,
        (double) waits[waits.length * 99 / 100] / 1e6,
        (double) waits[waits.length - 1] / 1e6);
  }
}
