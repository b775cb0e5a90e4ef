package dev.pmesh.simulation.audit;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.audit.query.RecordScan;
import dev.pmesh.audit.repair.Repair;
import dev.pmesh.audit.repair.RepairEnvironment;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.DamageException;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import dev.pmesh.protocol.audit.wire.SearchRequest;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hosts the real {@link BatchStore} and {@link Repair}, in the way that a warden does. */
final class StoreProcess extends Node implements RepairEnvironment {
  /** Tiny, so that a short run seals segments and reads their index files. */
  private static final BatchStore.Limits LIMITS = new BatchStore.Limits(600, 1_000);

  private record Job(List<CheckedBatch> batches, Consumer<@Nullable Boolean> done) {}

  private final Site site;
  private final Map<Member, Site> sites;
  private final AuditChecker checker;
  private final List<Job> jobs = new ArrayList<>();
  private final long startedAt = world.now();
  private @Nullable BatchStore store;
  private @Nullable Repair repair;
  private boolean hasCaughtUp;

  StoreProcess(
      Network network, Site site, String address, Map<Member, Site> sites, AuditChecker checker) {
    super(network, address);
    this.site = site;
    this.sites = sites;
    this.checker = checker;
  }

  @Override
  protected void start() {
    try {
      store = BatchStore.open(site.disk, LIMITS, world.random());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    repair = new Repair(store, this);
    List<Member> others =
        site.cell.wardens().stream().filter(warden -> !warden.name().equals(address())).toList();
    every(SECOND, () -> tick(others));
    every(3 * SECOND, this::upkeep);
  }

  /** Whether it says that the cell can lose another disk. */
  boolean isCaughtUp() {
    return alive() && repair != null && repair.caughtUp();
  }

  /** Group commit: all that arrives during one sync shares the next. */
  void append(List<CheckedBatch> batches, Consumer<@Nullable Boolean> done) {
    if (store == null) {
      done.accept(null);
      return;
    }
    if (jobs.isEmpty()) {
      after(world.anyScale(MILLI, 100 * MILLI), this::sync);
    }
    jobs.add(new Job(batches, done));
  }

  /** Writes what is queued, without syncing it. False if nothing is queued. */
  boolean tearWrite() {
    boolean writing = alive() && !jobs.isEmpty();
    if (writing) {
      site.disk.failSync = true;
      sync();
      site.disk.failSync = false;
      mark(Mark.TORN_WRITE);
    }
    return writing;
  }

  /** Every record here, with its reference, or null if the warden gives no answer. */
  @Nullable Map<AuditId, String> query() {
    Map<AuditId, String> found = canAnswer() ? read(this::search) : null;
    if (found != null) {
      checker.answered(this, startedAt, found);
    }
    return found;
  }

  @Override
  public CompletableFuture<ListHeldReply> list(Member peer, ListHeldRequest request) {
    return ask(peer, theirs -> theirs.holdings().list(request));
  }

  @Override
  public CompletableFuture<FetchReply> fetch(Member peer, FetchRequest request) {
    return ask(peer, theirs -> theirs.fetch(request));
  }

  @Override
  public CompletableFuture<?> commit(List<CheckedBatch> batches) {
    if (!batches.isEmpty()) {
      mark(Mark.RECORD_REPAIRED);
    }
    return Calls.<Boolean>future(done -> append(batches, done));
  }

  @Override
  public long keepFromMillis() {
    return 0;
  }

  private boolean canAnswer() {
    return repair != null && repair.canAnswer();
  }

  private <T> CompletableFuture<T> ask(Member member, Function<BatchStore, T> question) {
    StoreProcess peer = sites.get(member).post.node();
    return Calls.future(
        answer -> network.call(this, peer, reply -> reply.accept(peer.read(question)), answer));
  }

  private <T> @Nullable T read(Function<BatchStore, T> question) {
    try {
      return store == null ? null : question.apply(store);
    } catch (DamageException e) {
      mark(Mark.DECAY_FOUND);
      return null;
    }
  }

  private Map<AuditId, String> search(BatchStore from) {
    Map<AuditId, String> found = new HashMap<>();
    SearchRequest.Builder page =
        SearchRequest.newBuilder().setToMillis(Long.MAX_VALUE).setLimit(20);
    for (boolean more = true; more; ) {
      more = false;
      for (RecordsReply reply : new RecordScan(page.build()).run(from, Duration.ofDays(1))) {
        if (reply.hasStoppedAtMillis()) {
          page.setFromMillis(reply.getStoppedAtMillis() + 1);
          more = true;
          continue;
        }
        Batch batch = reply.getBatch();
        EventColumns events = EventColumns.parse(batch.getEvents());
        for (int i = 0; i < events.size(); i++) {
          long sequence = batch.getFirstSequence() + reply.getPositions(i);
          found.put(new AuditId(batch.getIncarnation(), sequence), events.reference(i));
        }
      }
    }
    return found;
  }

  private void tick(List<Member> others) {
    repair.tick(others, nanos());
    if (!hasCaughtUp && repair.caughtUp()) {
      hasCaughtUp = true;
      mark(Mark.WARDEN_CAUGHT_UP);
    }
  }

  private void sync() {
    List<Job> taken = List.copyOf(jobs);
    jobs.clear();
    try {
      store.commit(taken.stream().flatMap(job -> job.batches.stream()).toList());
      taken.forEach(job -> job.done.accept(true));
    } catch (IOException e) {
      taken.forEach(job -> job.done.accept(null));
    }
  }

  private void upkeep() {
    try {
      store.upkeep(nanos());
      store.scrubNext();
      store.packNext();
    } catch (DamageException e) {
      mark(Mark.DECAY_FOUND);
    } catch (IOException e) {
      log(() -> "upkeep failed: " + e.getMessage());
    }
  }
}
