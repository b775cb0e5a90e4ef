package dev.pmesh.protocol.admin;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.FenceTurns;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.Age;
import dev.pmesh.protocol.wire.Ages;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.MemberQuery;
import dev.pmesh.protocol.wire.MemberReport;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Changes and shows members' choices. Any number of threads may use it, and their changes share
 * commits and fences. It fails as an {@link AdminClient} does.
 */
public final class ConsentClient {
  private static final Duration QUICK = Duration.ofMillis(2_500);
  private static final Duration COMMIT = Duration.ofSeconds(10);
  private static final Duration WHOLE_AUDIT = Duration.ofMinutes(2);

  private static final int IMPORTS_AT_ONCE = 3;
  private static final ThreadFactory IMPORTERS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-import-%d").build();
  private static final Comparator<Edition> BY_NUMBER = Comparator.comparingLong(Edition::getNumber);

  /**
   * What became of a change.
   *
   * @param edition the one to {@link #fence}
   * @param leftOut how many grants had no effect, as their members may have withdrawn since
   */
  public record Committed(long edition, long leftOut) {}

  private final Supplier<Failover> roots;
  private final Duration patience;
  private final Duration forFences;
  private final FenceTurns.ByStretch turns = new FenceTurns.ByStretch();

  /** The stretch of each edition that its commits got. */
  private final Cache<Long, Long> stretches = CacheBuilder.newBuilder().maximumSize(10_000).build();

  private final ChoiceQueue queue = new ChoiceQueue(this);
  private volatile Position seen = Position.getDefaultInstance();

  /** For an enforcer's link. Others call {@link AdminClient#consent}. */
  public ConsentClient(Supplier<Failover> roots, Duration patience, Duration forFences) {
    this.roots = roots;
    this.patience = patience;
    this.forFences = forFences;
  }

  /** Commits choices in their order, and returns once every enforcer obeys them. */
  public void apply(List<Choice> choices) {
    apply(choices, Outset.holding(seen, false));
  }

  /** The same, for a change that began earlier. */
  public void apply(List<Choice> choices, Outset outset) {
    fence(whole(send(choices, outset), outset), progress -> {});
  }

  /**
   * The same without blocking. Any number of such changes share a few threads. Two that are under
   * way at once have no order, so a refusal in one wins over a grant in the other.
   */
  public CompletableFuture<Void> applyAsync(List<Choice> choices, Outset outset) {
    try {
      return choices.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : queue.add(lastWords(choices), outset);
    } catch (StatusRuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Makes choices durable, and gives the edition to {@link #fence}. After a failure some may stand.
   * It fails with ABORTED if a grant had no effect, as its member may have withdrawn since.
   */
  public long commit(List<Choice> choices) {
    return commit(choices, Outset.holding(seen, false));
  }

  /** The same, for a change that began earlier. */
  public long commit(List<Choice> choices, Outset outset) {
    return toFence(whole(send(choices, outset), outset));
  }

  /** As {@link #commit}, but it only counts the grants that had no effect. */
  public Committed offer(List<Choice> choices, Outset outset) {
    Edition edition = send(choices, outset);
    return new Committed(toFence(edition), (long) edition.getOvertaken() + edition.getDoubted());
  }

  /**
   * As {@link #offer}, for millions of choices. It empties the import.
   *
   * @param progress is told how many more are done, on any thread
   */
  public Committed load(ChoiceImport all, Outset outset, LongConsumer progress) {
    boolean packed = all.size() > StampedChoices.LARGEST_BATCH && stamp().getPacks();
    List<PackedChoices> lists = all.drain();
    // Those that a later row has replaced.
    progress.accept(
        all.size() - all.erasures().size() - lists.stream().mapToLong(PackedLists::size).sum());
    List<Edition> done = new ArrayList<>();
    List<Choice> singles = new ArrayList<>();
    // The list's own refusals would make the roots doubt its grants.
    for (var action : List.of(StampedChoice.Action.GRANT, StampedChoice.Action.WITHDRAW)) {
      List<PackedChoices> alike =
          lists.stream().filter(list -> list.getAction() == action).toList();
      if (packed) {
        done.addAll(sendPacked(alike, outset, progress));
        continue;
      }
      for (PackedChoices list : alike) {
        PackedLists.singles(list).forEach(one -> singles.add(StampedChoices.plain(one)));
        while (singles.size() >= StampedChoices.LARGEST_BATCH) {
          List<Choice> full = singles.subList(0, StampedChoices.LARGEST_BATCH);
          done.add(send(full, outset));
          progress.accept(full.size());
          full.clear();
        }
      }
    }
    singles.addAll(all.erasures());
    done.add(send(singles, outset));
    progress.accept(singles.size());
    // Those of an earlier stretch must be seen to have outlasted it.
    Map<Long, Edition> newest = new HashMap<>();
    done.stream()
        .filter(one -> one.getNumber() > 0)
        .forEach(one -> newest.merge(one.getStretch(), one, BinaryOperator.maxBy(BY_NUMBER)));
    Edition last = done.stream().max(BY_NUMBER).orElseThrow();
    newest.values().stream()
        .filter(one -> !one.equals(last))
        .forEach(one -> fence(one, step -> {}));
    return new Committed(
        toFence(last),
        done.stream().mapToLong(one -> (long) one.getOvertaken() + one.getDoubted()).sum());
  }

  /** A few at a time, so that one is audited while another is committed. */
  private List<Edition> sendPacked(
      List<PackedChoices> lists, Outset outset, LongConsumer progress) {
    ExecutorService senders = Executors.newFixedThreadPool(IMPORTS_AT_ONCE, IMPORTERS);
    try {
      List<CompletableFuture<Edition>> all = new ArrayList<>();
      for (List<PackedChoices> some : PackedLists.batches(lists)) {
        boolean grants = some.get(0).getAction() == StampedChoice.Action.GRANT;
        BiConsumer<ChoiceBatch.Builder, Edition> filling =
            (batch, now) -> {
              long stamp = grants ? position(outset, now).getEdition() : now.getNumber();
              some.forEach(list -> batch.addPacked(list.toBuilder().setStamp(stamp)));
            };
        all.add(
            CompletableFuture.supplyAsync(
                () -> {
                  Edition edition = sendTogether(filling);
                  progress.accept(some.stream().mapToLong(PackedLists::size).sum());
                  return edition;
                },
                Context.currentContextExecutor(senders)));
      }
      return all.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    } finally {
      senders.shutdownNow();
    }
  }

  /** Where the roots were when a change began, for a later attempt to go by. */
  public Position position(Outset outset) {
    Position position = position(outset, stamp());
    if (position.getEdition() == 0) {
      throw Status.ABORTED
          .withDescription("the roots have started since this began; begin it again")
          .asRuntimeException();
    }
    return position;
  }

  private Position position(Outset outset, Edition now) {
    synchronized (outset) {
      return outset.in(now, this::before);
    }
  }

  private Ages before(Age age) {
    return roots
        .get()
        .callAny(
            QUICK,
            patience,
            (root, deadline) ->
                ConsentsGrpc.newFutureStub(root).withDeadline(deadline).before(age));
  }

  private long toFence(Edition edition) {
    stretches.put(edition.getNumber(), edition.getStretch());
    return edition.getNumber();
  }

  /** A grant that is known to have raced with a refusal counts as made just before it. */
  static Edition whole(Edition edition, Outset outset) {
    if (edition.getDoubted() > 0 || (edition.getOvertaken() > 0 && !outset.isExact())) {
      throw Status.ABORTED
          .withDescription(
              "a grant had no effect, since the member may have withdrawn after it began,"
                  + " or another id with her key has chosen; repeat it only if it is still her last word")
          .asRuntimeException();
    }
    return edition;
  }

  private Edition send(List<Choice> choices, Outset outset) {
    Edition all = Edition.getDefaultInstance();
    for (List<Choice> some : Lists.partition(lastWords(choices), StampedChoices.LARGEST_BATCH)) {
      Edition next = sendTogether((batch, now) -> add(batch, some, outset, now));
      seen = Histories.at(next.getStretch(), next.getNumber());
      all =
          next.toBuilder()
              .setOvertaken(all.getOvertaken() + next.getOvertaken())
              .setDoubted(all.getDoubted() + next.getDoubted())
              .build();
    }
    return all;
  }

  /** Grants come first, as a long list's own refusals would make the roots forget the others. */
  private static List<Choice> lastWords(List<Choice> choices) {
    Map<List<?>, Choice> last = new LinkedHashMap<>();
    Set<Long> erased = new HashSet<>();
    for (Choice choice : choices) {
      if (choice.action() == Choice.Action.ERASE) {
        erased.add(choice.member());
      } else if (isGrant(choice) && erased.contains(choice.member())) {
        throw Status.INVALID_ARGUMENT
            .withDescription(
                "a grant cannot follow its member's erasure in one list; make two changes")
            .asRuntimeException();
      }
      last.put(List.of(choice.member(), choice.check(), choice.purpose()), choice);
    }
    return last.values().stream()
        .filter(choice -> !(isGrant(choice) && erased.contains(choice.member())))
        .sorted(Comparator.comparing(choice -> !isGrant(choice)))
        .toList();
  }

  private static boolean isGrant(Choice choice) {
    return choice.action() == Choice.Action.GRANT;
  }

  /** Commits changes in one request, and gives what became of each. */
  List<Edition> sendSideBySide(List<ChoiceQueue.Change> changes) {
    if (changes.size() == 1) {
      return List.of(send(changes.get(0).choices(), changes.get(0).outset()));
    }
    Edition all =
        sendTogether(
            (batch, now) -> changes.forEach(one -> add(batch, one.choices(), one.outset(), now)));
    // A root of an earlier build does not say which grants had no effect.
    boolean placed =
        all.getOvertakenAtCount() == all.getOvertaken()
            && all.getDoubtedAtCount() == all.getDoubted();
    BitSet overtaken = new BitSet();
    all.getOvertakenAtList().forEach(overtaken::set);
    BitSet doubted = new BitSet();
    all.getDoubtedAtList().forEach(doubted::set);
    List<Edition> each = new ArrayList<>();
    int from = 0;
    for (ChoiceQueue.Change change : changes) {
      int to = from + change.choices().size();
      boolean unknown = !placed && change.choices().stream().anyMatch(ConsentClient::isGrant);
      each.add(
          Edition.newBuilder()
              .setNumber(all.getNumber())
              .setStretch(all.getStretch())
              .setOvertaken(overtaken.get(from, to).cardinality())
              .setDoubted(unknown ? 1 : doubted.get(from, to).cardinality())
              .build());
      from = to;
    }
    return each;
  }

  private void add(ChoiceBatch.Builder batch, List<Choice> choices, Outset outset, Edition now) {
    long before =
        choices.stream().anyMatch(ConsentClient::isGrant) ? position(outset, now).getEdition() : 0;
    for (Choice choice : choices) {
      batch.addChoices(StampedChoices.of(choice, isGrant(choice) ? before : now.getNumber()));
    }
  }

  /** The batch is filled anew for each stamp. */
  private Edition sendTogether(BiConsumer<ChoiceBatch.Builder, Edition> filling) {
    long end = System.nanoTime() + patience.toNanos();
    while (true) {
      Edition now = stamp();
      ChoiceBatch.Builder batch =
          ChoiceBatch.newBuilder()
              .setStamped(Histories.at(now.getStretches().getCurrent(), now.getNumber()));
      filling.accept(batch, now);
      try {
        return change(batch.build());
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.ABORTED || System.nanoTime() - end > 0) {
          throw e;
        }
      }
    }
  }

  /** Hedged, which also turns the calls that follow away from a frozen root. */
  private Edition stamp() {
    return roots.get().callAny(QUICK, patience, ConsentClient::stamp);
  }

  private static ListenableFuture<Edition> stamp(Channel root, Deadline deadline) {
    return ConsentsGrpc.newFutureStub(root)
        .withDeadline(deadline)
        .stamp(Empty.getDefaultInstance());
  }

  /** A root that is lost with the change in flight must not cost the whole deadline. */
  private Edition change(ChoiceBatch batch) {
    return roots
        .get()
        .callWatched(
            COMMIT,
            patience,
            (root, deadline) ->
                ConsentsGrpc.newFutureStub(root).withDeadline(deadline).change(batch),
            ConsentClient::stamp);
  }

  /** Returns once no enforcer can go by older choices, telling meanwhile whom it waits for. */
  public void fence(long edition, Consumer<FenceProgress> progress) {
    Long own = stretches.getIfPresent(edition);
    long stretch = own != null ? own : stamp().getStretches().getCurrent();
    fence(Edition.newBuilder().setNumber(edition).setStretch(stretch).build(), progress);
  }

  /** Gives the newest edition of that stretch which is known to be fenced. */
  @CanIgnoreReturnValue
  long fence(Edition edition, Consumer<FenceProgress> progress) {
    long stretch = edition.getStretch();
    long end = System.nanoTime() + forFences.toNanos();
    do {
      FenceTurns own = turns.of(stretch);
      if (own.await(edition.getNumber(), oldest -> watch(stretch, oldest, progress))) {
        return own.fenced();
      }
    } while (System.nanoTime() - end < 0);
    throw Status.DEADLINE_EXCEEDED
        .withDescription("the change is committed, but not yet fenced")
        .asRuntimeException();
  }

  private long watch(long stretch, long edition, Consumer<FenceProgress> progress) {
    Edition wanted = Edition.newBuilder().setNumber(edition).setStretch(stretch).build();
    FenceProgress step = call(QUICK, root -> root.fence(wanted));
    progress.accept(step);
    return step.getFenced() ? Math.max(edition, step.getReached()) : 0;
  }

  /** Says that the roots lack no earlier control plane's choices, so that opt_out may begin. */
  public void declareComplete() {
    var unused = call(COMMIT, root -> root.complete(Empty.getDefaultInstance()));
  }

  /** A member's choices and their history, and if asked also where the member's data may be. */
  public MemberReport show(long member, boolean destinations) {
    var query = MemberQuery.newBuilder().setMember(member).setDestinations(destinations).build();
    return call(WHOLE_AUDIT, root -> root.show(query));
  }

  /** The current policy with all members' choices. */
  public Policy inForce() {
    return PolicyShelf.unpack(call(COMMIT, root -> root.inForce(Empty.getDefaultInstance())));
  }

  private <T> T call(Duration each, Function<ConsentsGrpc.ConsentsBlockingStub, T> call) {
    return roots
        .get()
        .call(
            each,
            patience,
            (root, deadline) ->
                call.apply(ConsentsGrpc.newBlockingStub(root).withDeadline(deadline)));
  }
}
