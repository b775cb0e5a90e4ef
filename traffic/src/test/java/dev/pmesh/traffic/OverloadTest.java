package dev.pmesh.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Open-loop load on a simulated server with one processor. A call takes that 1 ms, also if its
 * caller has gone, and a refusal a hundredth as long. Each then waits 20 ms for a store.
 */
class OverloadTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final int CAPACITY = 1000;

  private record End(long at, Runnable effect) {}

  private final Queue<End> ends = new PriorityQueue<>(Comparator.comparingLong(End::at));
  private final RandomGenerator random = new SplittableRandom(1);
  private final Room room = new Room(1024, 0);
  private final Room.Kind[] kinds = {room.newKind(), room.newKind()};
  private final double[] hanging = new double[2];
  private long storeMillis = 20;
  private long now;
  private long busyUntil;

  /** What became of the calls of a span. A fifth are of the second kind. */
  private static final class Tally {
    final int[] completed = new int[2];
    final int[] refused = new int[2];
    long slowest;
  }

  private Tally offer(double timesCapacity, int seconds) {
    Tally tally = new Tally();
    long until = now + seconds * SECOND;
    while (now < until) {
      long next = now + (long) (random.nextExponential() * MILLI / timesCapacity);
      while (!ends.isEmpty() && ends.peek().at <= next) {
        now = ends.peek().at;
        ends.remove().effect.run();
      }
      now = next;
      call(random.nextInt(5) / 4, tally);
    }
    return tally;
  }

  private void call(int kind, Tally tally) {
    Room.Place place = room.tryEnter(kinds[kind], SECOND, now);
    busyUntil = Math.max(busyUntil, now) + (place == null ? MILLI / 100 : MILLI);
    if (place == null) {
      tally.refused[kind]++;
      return;
    }
    long took =
        random.nextDouble() < hanging[kind] ? SECOND : busyUntil - now + storeMillis * MILLI;
    ends.add(new End(now + Math.min(took, SECOND), () -> room.leave(place, took < SECOND, now)));
    tally.completed[kind] += took < SECOND ? 1 : 0;
    tally.slowest = Math.max(tally.slowest, took);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void mostOfTheCapacityIsKeptForEachKindAndAllIsWellTwoSecondsLater(int times) {
    offer(0.5, 5);
    Tally surge = offer(times, 20);
    offer(0.5, 2);
    Tally after = offer(0.5, 5);

    assertThat(surge.completed[0] + surge.completed[1]).isGreaterThan(20 * CAPACITY * 8 / 10);
    assertThat(surge.completed[0] / (double) surge.completed[1]).isBetween(3.0, 5.0);
    assertThat(after.refused).containsOnly(0);
    assertThat(after.slowest).isLessThan(50 * MILLI);
  }

  @Test
  void aPauseIsRiddenOutWithNoRefusal() {
    offer(0.5, 5);
    busyUntil += 400 * MILLI;
    assertThat(offer(0.5, 5).refused).containsOnly(0);
  }

  @Test
  void aSlowStoreCostsNoCallThatCanStillBeOnTime() {
    offer(0.5, 20);
    storeMillis = 800;
    assertThat(offer(0.5, 2).refused).containsOnly(0);
    storeMillis = 300;
    assertThat(offer(0.5, 10).refused).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {460, 600, 850})
  void aMethodThatIsAlwaysSlowIsRefusedOnlyInAnOverload(int millis) {
    storeMillis = millis;
    assertThat(offer(0.5, 30).refused).containsOnly(0);

    Tally surge = offer(3, 20);
    assertThat(surge.completed[0] + surge.completed[1]).isGreaterThan(20 * CAPACITY / 2);
    offer(0.5, 5);
    assertThat(offer(0.5, 10).refused).containsOnly(0);
  }

  @Test
  void soIsOneThatNeedsNearlyAllOfItsDeadline() {
    storeMillis = 950;
    assertThat(offer(0.5, 30).refused).containsOnly(0);
    Tally surge = offer(3, 20);
    offer(0.5, 5);
    assertThat(offer(0.5, 10).refused).containsOnly(0);
    int completed = surge.completed[0] + surge.completed[1];
    ExpectedFailure.of(
        "admission-refuses-slow-calls",
        () -> assertThat(completed).isGreaterThan(20 * CAPACITY / 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 850})
  void aMethodThatTurnsSlowForGoodIsNotRefused(int millis) {
    offer(0.5, 10);
    storeMillis = millis;
    offer(0.5, 60);
    assertThat(offer(0.5, 10).refused).containsOnly(0);
  }

  @Test
  void anOverloadThatCreepsUpIsShedToo() {
    offer(0.9, 20);
    Tally more = offer(1.5, 30);
    assertThat(more.completed[0] + more.completed[1]).isGreaterThan(30 * CAPACITY * 8 / 10);
  }

  @Test
  void callsThatWaitForASickStoreDoNotShutOutTheOthers() {
    hanging[0] = 0.5;
    hanging[1] = 1;
    assertThat(offer(0.5, 10).refused[0]).isZero();

    offer(10, 5);
    offer(0.5, 10);
    assertThat(offer(0.5, 10).refused[0]).isZero();
  }

  @Test
  void aBurstOfCallsThatWaitWellWithinTheirDeadlineGetsIn() {
    now = 60 * SECOND;
    long admitted =
        IntStream.range(0, 700)
            .filter(call -> room.tryEnter(kinds[0], 30 * SECOND, now + call * MILLI / 10) != null)
            .count();
    assertThat(admitted).isEqualTo(700);
  }
}
