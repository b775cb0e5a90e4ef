package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Counts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditWriterTest implements AuditEnvironment {
  private record Timer(long atNanos, Runnable task) {}

  private record Call(String warden, Batch batch, CompletableFuture<Void> reply) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::atNanos));
  private final List<Call> calls = new ArrayList<>();
  private final AuditWriter writer = new AuditWriter("gateway", new SplittableRandom(1), this);
  private long now;
  private long countsPauseNanos;
  private int knownCells = 2;
  private List<Cell> connected = cells();

  @Test
  void aRecordIsConfirmedByTheSecondDiskAndNotBefore() {
    CompletableFuture<AuditId> id = append("r");
    answer("a0");
    assertThat(id).isNotDone();
    answer("a2");
    assertThat(AuditId.parse(id.join().toString())).isEqualTo(id.join());
    pass(10_000);
    assertThat(calls).extracting(Call::warden).containsExactly("a1");
  }

  @Test
  void aSecondCopyAfterTheDeadlineConfirmsNothingThoughTheTimerIsLate() {
    CompletableFuture<AuditId> id = append("r");
    answer("a0");
    now += EventQueue.TIMEOUT_NANOS + 1;
    answer("a1");
    assertThat(id).isCompletedExceptionally();
  }

  @Test
  void nullTextsCostNoRecord() {
    var trail = List.of(new AuditEvent.Entry(null, Label.PUBLIC));
    CompletableFuture<AuditId> id =
        writer.append(
            new AuditEvent(AuditEvent.Kind.BLOCK, null, null, null, null, 1, null, trail, 1));
    pass(0);
    answer("a0", "a1");
    assertThat(id).isCompleted();
  }

  @Test
  void anEventThatCannotBeEncodedFailsAlone() {
    CompletableFuture<AuditId> before = writer.append(event("before"));
    CompletableFuture<AuditId> bad =
        writer.append(new AuditEvent(null, null, "a", "b", "rule", 1, "", List.of(), 1));
    CompletableFuture<AuditId> after = append("after");
    answer("a0", "a1");
    assertThat(bad).isCompletedExceptionally();
    assertThat(before.getNow(null)).isNotNull().isNotEqualTo(after.getNow(null));
    assertThat(after).isCompleted();
    assertThat(writer.drain()).isCompleted();
  }

  @Test
  void aFailureToFindTheCellsRefusesThoseWaitingAndNoLaterRecord() {
    CompletableFuture<AuditId> underWay = append("under way");
    knownCells = -1;
    CompletableFuture<AuditId> unsent = append("unsent");
    pass(1_000);
    assertThat(underWay).isCompletedExceptionally();
    assertThat(unsent).isCompletedExceptionally();

    knownCells = 1;
    CompletableFuture<AuditId> later = append("later");
    answer("a0", "a1");
    assertThat(later).isCompleted();
  }

  @Test
  void flowsThatCannotBeEncodedAreReportedAsUncounted() throws IOException {
    var flow = new FlowCount(null, "ads", Label.PUBLIC, FlowCount.Outcome.ALLOWED, 7);
    writer.report(new Tally(0, 0, 1, List.of(flow), 0, Map.of()));
    pass(0);
    assertThat(Counts.parseFrom(calls.get(0).batch.getTally()).getUncounted()).isEqualTo(7);
    answer("a0", "a1");
    assertThat(writer.tallies().firstStored()).isCompleted();
  }

  @Test
  void theWardenThatWasNotNeededIsSparedButNotForLong() {
    storeFirstWithout("a1");
    CompletableFuture<AuditId> id = append("second");
    answer("a0");
    assertThat(id).isNotDone();
    answer("a2");
    assertThat(id).isCompleted();
    pass(2_000);
    assertThat(calls).isEmpty();

    var unused = append("third");
    assertThat(calls).extracting(Call::warden).containsExactly("a0", "a1", "a2");
  }

  @Test
  void theSparedWardenStandsInForOneThatLagsAndThenTakesItsPlace() {
    storeFirstWithout("a1");
    CompletableFuture<AuditId> id = append("second");
    pass(10);
    answer("a0");
    pass(19);
    assertThat(calls).extracting(Call::warden).containsExactly("a2");
    pass(1);
    answer("a1");
    assertThat(id).isCompleted();

    take("a2");
    var unused = append("third");
    assertThat(calls).extracting(Call::warden).containsExactly("a0", "a1");
  }

  @Test
  void theSparedWardenStandsInAtOnceForOneThatFails() {
    storeFirstWithout("a1");
    CompletableFuture<AuditId> id = append("second");
    fail("a0");
    assertThat(calls).extracting(Call::warden).containsExactly("a2", "a1");
    answer("a1");
    assertThat(id).isNotDone();
    answer("a2");
    assertThat(id).isCompleted();
  }

  @Test
  void theLastWardenIsSparedAgainOnceAllThreeAnswerPromptly() {
    for (int lagMillis : List.of(50, 0)) {
      pass(2_000);
      var unused = append("to all");
      answer("a1", "a2");
      pass(lagMillis);
      answer("a0");
      unused = append("to two");
      assertThat(calls).extracting(Call::warden).containsOnly("a1", lagMillis > 0 ? "a2" : "a0");
      answer("a0", "a1", "a2");
    }
  }

  @Test
  void aStormsBatchesGoToAllThree() {
    storeFirstWithout("a1");
    var unused = IntStream.range(0, 100).mapToObj(i -> writer.append(event("r" + i))).toList();
    pass(0);
    assertThat(calls).extracting(Call::warden).containsExactly("a0", "a1", "a2");
  }

  private void storeFirstWithout(String warden) {
    CompletableFuture<AuditId> id = append("first");
    fail(warden);
    answer("a0", "a1", "a2");
    assertThat(id).isCompleted();
  }

  @Test
  void copiesInDifferentCellsDoNotAddUp() {
    CompletableFuture<AuditId> id = append("r");
    answer("a0");
    pass(300);
    answer("b0");
    assertThat(id).isNotDone();
    answer("b1");
    assertThat(id).isCompleted();
  }

  @Test
  void aWaitingRecordGoesToACellThatBecomesKnown() {
    knownCells = 1;
    CompletableFuture<AuditId> id = append("r");
    pass(1000);
    knownCells = 2;
    pass(500);
    answer("b0", "b1");
    assertThat(id).isCompleted();
  }

  @Test
  void aWardenThatAnswersTwiceIsStillOneDisk() {
    CompletableFuture<AuditId> id = append("r");
    for (int i = 0; i < 30; i++) {
      answer("a0");
      fail("a1", "a2", "b0", "b1", "b2");
      pass(200);
    }
    assertThatThrownBy(id::join).hasRootCauseInstanceOf(AuditUnavailableException.class);
  }

  @Test
  void aDeadCellIsLeftAtOnceAndTriedAgainLater() {
    var unused = append("first");
    fail("a0", "a1", "a2");
    answer("b0", "b1", "b2");

    unused = append("second");
    assertThat(calls).extracting(Call::warden).containsExactly("b0", "b1");
    answer("b0", "b1");

    pass(6000);
    unused = append("third");
    assertThat(calls).extracting(Call::warden).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aFullQueueRefusesAtOnceAndDropsNothingThatItTook() {
    List<CompletableFuture<AuditId>> ids =
        IntStream.range(0, EventQueue.CAPACITY).mapToObj(i -> append("r" + i)).toList();
    assertThatThrownBy(() -> append("over").getNow(null)).hasMessageContaining("full");

    while (!calls.isEmpty()) {
      answer("a0", "a1", "a2");
    }
    assertThat(ids.stream().map(id -> id.getNow(null).sequence()).distinct())
        .hasSize(EventQueue.CAPACITY);
    assertThat(append("again")).isNotDone();
  }

  @Test
  void aBurstSharesABatchButASlowDiskDoesNotHoldLaterRecordsBack() {
    assertThat(Stream.of("1", "2", "3", "4").map(this::append)).noneMatch(id -> id.isDone());
    assertThat(take("a0")).hasSize(2);

    pass(2);
    var unused = append("5");
    assertThat(take("a0")).isEmpty();
    pass(1);
    assertThat(take("a0")).singleElement().matches(call -> call.batch.getCount() == 3);
  }

  @Test
  void gatheredRecordsShareABatchAndHoldNoOtherBack() {
    var unused = writer.gather(event("1"));
    pass(1);
    unused = writer.gather(event("2"));
    pass(1);
    assertThat(calls).isEmpty();
    writer.flush();
    pass(0);
    assertThat(take("a0")).singleElement().matches(call -> call.batch.getCount() == 2);

    unused = writer.gather(event("3"));
    unused = append("another thread's");
    assertThat(take("a0")).singleElement().matches(call -> call.batch.getCount() == 2);
  }

  @Test
  void aHugeRecordFailsAlone() {
    List<CompletableFuture<AuditId>> ids =
        Stream.of("before", "x".repeat(2 << 20), "after")
            .map(r -> writer.append(event(r)))
            .toList();
    pass(0);
    answer("a0", "a1");
    assertThat(ids.get(0)).isCompleted();
    assertThatThrownBy(() -> ids.get(1).getNow(null)).hasMessageContaining("over 1 MiB");
    assertThat(ids.get(2)).isCompleted();
  }

  @Test
  void countsMadeDuringALongOutageArriveAddedUp() throws IOException {
    FlowCount flow = new FlowCount("a", "b", Label.PUBLIC, FlowCount.Outcome.ALLOWED, 2);
    for (long i = 0; i < 100; i++) {
      writer.report(new Tally(i, i + 1, 1, List.of(flow), 0, Map.of("NO_AUDIT", 1L)));
      pass(5000);
      fail("a0", "a1", "a2", "b0", "b1", "b2");
    }
    List<Counts> stored = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      pass(100);
      for (Call call : calls) {
        if (call.warden.endsWith("0")) {
          stored.add(Counts.parseFrom(call.batch.getTally()));
        }
      }
      List<Call> answered = List.copyOf(calls);
      calls.clear();
      answered.forEach(call -> call.reply.complete(null));
    }
    assertThat(stored.stream().distinct())
        .extracting(c -> c.getFlows(0).getCount(), c -> c.getRefusalsOrThrow("NO_AUDIT"))
        .containsExactly(tuple(2L, 1L), tuple(198L, 99L));
  }

  @Test
  void countsKeepToOpenConnectionsUntilThoseHaveFailedForLong() {
    connected = List.of();
    report();
    pass(60_000);
    assertThat(calls).isEmpty();

    connected = List.of(new Cell("a", cells().get(0).wardens().subList(1, 3)));
    pass(15_000);
    assertThat(calls).extracting(Call::warden).containsOnly("a1", "a2");
    pass(2_000);
    assertThat(calls).extracting(Call::warden).contains("a0", "b0");
  }

  @Test
  void countsWaitForTheirTurnButNotAtTheEnd() throws IOException {
    countsPauseNanos = MILLISECONDS.toNanos(30_000);
    report();
    answer("a0", "a1", "a2");
    report();
    pass(29_000);
    assertThat(calls).isEmpty();
    pass(1_000);
    assertThat(calls).hasSize(3);
    answer("a0", "a1", "a2");

    CompletableFuture<Void> drained = writer.drain();
    pass(0);
    assertThat(Counts.parseFrom(calls.get(0).batch.getTally()).getLast()).isTrue();
    answer("a0", "a1");
    assertThat(drained).isCompleted();
  }

  private void report() {
    writer.report(new Tally(millis(), millis(), 1, List.of(), 0, Map.of()));
    pass(0);
  }

  private CompletableFuture<AuditId> append(String reference) {
    CompletableFuture<AuditId> id = writer.append(event(reference));
    pass(0);
    return id;
  }

  private static AuditEvent event(String reference) {
    return new AuditEvent(
        AuditEvent.Kind.BLOCK, Label.PUBLIC, "gateway", "ads", "rule", 1, reference, List.of(), 1);
  }

  private void answer(String... wardens) {
    take(wardens).forEach(call -> call.reply.complete(null));
    pass(0);
  }

  private void fail(String... wardens) {
    take(wardens).forEach(call -> call.reply.completeExceptionally(new IOException("down")));
  }

  private List<Call> take(String... wardens) {
    List<Call> taken = calls.stream().filter(c -> List.of(wardens).contains(c.warden)).toList();
    calls.removeAll(taken);
    return taken;
  }

  private void pass(long millis) {
    long end = now + MILLISECONDS.toNanos(millis);
    while (!timers.isEmpty() && timers.peek().atNanos <= end) {
      Timer timer = timers.remove();
      now = Math.max(now, timer.atNanos);
      timer.task.run();
    }
    now = end;
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long millis() {
    return now / 1_000_000;
  }

  @Override
  public List<Cell> cells() {
    return Stream.of("a", "b")
        .limit(knownCells)
        .map(c -> new Cell(c, IntStream.range(0, 3).mapToObj(i -> new Member(c + i, "")).toList()))
        .toList();
  }

  @Override
  public List<Cell> cellsForCounts() {
    return connected;
  }

  @Override
  public long countsPauseNanos() {
    return countsPauseNanos;
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    Timer timer = new Timer(now + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public CompletableFuture<?> send(Member warden, AppendRequest request) {
    Call call = new Call(warden.name(), request.getBatch(), new CompletableFuture<>());
    calls.add(call);
    return call.reply;
  }
}
