package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import io.grpc.ClientStreamTracer;
import io.grpc.LoadBalancer.Subchannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.util.ForwardingSubchannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller makes one call a millisecond, on a simulated clock. */
class TurnsTest {
  private record Open(long until, ClientStreamTracer call, Status status) {}

  private final Queue<Open> open = new PriorityQueue<>(Comparator.comparingLong(Open::until));
  private final RandomGenerator random = new SplittableRandom(1);
  private final Instance.Usual usual = new Instance.Usual();
  private long now;
  private int millisBetweenCalls = 1;

  private Instance instance(double share) {
    Subchannel unused =
        new ForwardingSubchannel() {
          @Override
          protected Subchannel delegate() {
            throw new UnsupportedOperationException();
          }
        };
    return new Instance(unused, usual, share, () -> now);
  }

  private static ClientStreamTracer send(Instance to) {
    var info = ClientStreamTracer.StreamInfo.newBuilder().build();
    ClientStreamTracer call =
        to.pick(MethodType.UNARY)
            .getStreamTracerFactory()
            .newClientStreamTracer(info, new Metadata());
    call.outboundHeaders();
    return call;
  }

  private Multiset<Instance> call(
      List<Instance> ready, ToIntFunction<Instance> millis, Function<Instance, Status> status) {
    Turns turns = new Turns(ready, () -> now, random::nextDouble);
    Multiset<Instance> taken = HashMultiset.create();
    for (int i = 0; i < 1000; i++) {
      now += MILLISECONDS.toNanos(millisBetweenCalls);
      while (!open.isEmpty() && open.peek().until() <= now) {
        Open done = open.remove();
        done.call().streamClosed(done.status());
      }
      Instance next = turns.next();
      taken.add(next);
      long until = now + MILLISECONDS.toNanos(millis.applyAsInt(next));
      open.add(new Open(until, send(next), status.apply(next)));
    }
    return taken;
  }

  private Multiset<Instance> call(List<Instance> ready) {
    return call(ready, any -> 10, any -> Status.OK);
  }

  @Test
  void healthyInstancesKeepToTheirShares() {
    List<Instance> ready = List.of(instance(0.7), instance(0.3), instance(0));
    Multiset<Instance> taken = call(ready);
    assertThat(taken.count(ready.get(0))).isBetween(690, 710);
    assertThat(taken.count(ready.get(2))).isZero();
  }

  @Test
  void aNewInstanceGetsItsShareSlowly() {
    Instance old = instance(1);
    now += SECONDS.toNanos(60);
    Instance young = instance(1);
    assertThat(call(List.of(old, young)).count(young)).isBetween(10, 80);
    now += SECONDS.toNanos(30);
    assertThat(call(List.of(old, young)).count(young)).isBetween(490, 510);
  }

  @Test
  void aSlowInstanceGetsLess() {
    Instance slow = instance(1);
    List<Instance> ready = List.of(slow, instance(1), instance(1));
    assertThat(call(ready, at -> at.equals(slow) ? 100 : 5, any -> Status.OK).count(slow))
        .isBetween(20, 120);
  }

  @Test
  void callsLeaveAMachineWhoseInstancesAreAllSlowAndComeBack() {
    Instance spare = instance(0);
    List<Instance> ready = List.of(instance(0.5), instance(0.5), spare);
    for (int second = 0; second < 6; second++) {
      assertThat(call(ready, any -> 20, any -> Status.OK).count(spare)).isLessThan(2);
    }
    assertThat(call(ready, at -> at.equals(spare) ? 20 : 60, any -> Status.OK).count(spare))
        .isGreaterThan(600);
    call(ready, any -> 20, any -> Status.OK);
    call(ready, any -> 20, any -> Status.OK);
    assertThat(call(ready, any -> 20, any -> Status.OK).count(spare)).isLessThan(2);
  }

  @Test
  void neitherUnevenCallsNorASlowStoreMoveManyToASpareThatFailsAtOnce() {
    Instance failing = instance(0);
    Instance spare = instance(0);
    List<Instance> ready = List.of(instance(0.5), instance(0.5), spare, failing);
    Multiset<Instance> taken = HashMultiset.create();
    for (int second = 0; second < 30; second++) {
      int store = second < 15 ? 0 : 100;
      taken.addAll(
          call(
              ready,
              at -> at.equals(failing) ? 1 : store + (10 << random.nextInt(4)),
              at -> at.equals(failing) ? Status.INTERNAL : Status.OK));
    }
    assertThat(taken.count(spare) + taken.count(failing)).isLessThan(taken.size() / 50);
  }

  @Test
  void aFrozenInstanceLosesItsCallsToASpare() {
    Instance frozen = instance(1);
    List<Instance> ready = List.of(frozen, instance(0));
    assertThat(call(ready, at -> at.equals(frozen) ? 5000 : 20, any -> Status.OK).count(frozen))
        .isLessThanOrEqualTo(252);
    assertThat(call(ready).count(frozen)).isZero();
  }

  /** As the stand-in's fault: slices of up to 120 ms take 60% of its time. */
  private BitSet stoppedMillis(int from, int to) {
    BitSet stopped = new BitSet();
    for (int at = from; at < to; ) {
      int slice = 1 + random.nextInt(120);
      stopped.set(at, at + slice);
      at += slice * 5 / 3;
    }
    return stopped;
  }

  /** The instance must run as the call comes, after a read, and after an emit. */
  private int millisWith(BitSet stopped, int extra) {
    int start = (int) NANOSECONDS.toMillis(now);
    int at = stopped.nextClearBit(start + 1);
    at = stopped.nextClearBit(at + 3 + extra);
    return stopped.nextClearBit(at + 8 + random.nextInt(16)) + 1 - start;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aStarvedInstanceLeavesTheSlowestCallsWithinTwiceTheCalmOnes(int millisBetweenCalls) {
    this.millisBetweenCalls = millisBetweenCalls;
    Instance starved = instance(1);
    List<Instance> ready = List.of(starved, instance(0));
    BitSet stopped = stoppedMillis(12_000, 44_000);
    List<Integer> took = new ArrayList<>();
    ToIntFunction<Instance> millis =
        at -> {
          // The spare has callers of its own, and is slower for those that it takes over.
          took.add(at.equals(starved) ? millisWith(stopped, 0) : millisWith(new BitSet(), 4));
          return took.get(took.size() - 1);
        };
    while (now < SECONDS.toNanos(12)) {
      call(ready, millis, any -> Status.OK);
    }
    double calm = Quantiles.percentiles().index(99).compute(took);
    took.clear();
    while (now < SECONDS.toNanos(44)) {
      call(ready, millis, any -> Status.OK);
    }
    assertThat(Quantiles.percentiles().index(99).compute(took)).isLessThan(2 * calm);
    while (now < SECONDS.toNanos(48)) {
      call(ready, millis, any -> Status.OK);
    }
    assertThat(call(ready, millis, any -> Status.OK).count(starved)).isGreaterThan(980);
  }

  @Test
  void anInstanceKeepsItsCallsThroughACollectorsPauses() {
    Instance pausing = instance(1);
    List<Instance> ready = List.of(pausing, instance(0));
    BitSet stopped = new BitSet();
    for (int at = 0; at < 30_000; at += 400) {
      stopped.set(at, at + 25);
    }
    int kept = 0;
    for (int second = 0; second < 30; second++) {
      kept +=
          call(
                  ready,
                  at -> millisWith(at.equals(pausing) ? stopped : new BitSet(), 0),
                  any -> Status.OK)
              .count(pausing);
    }
    assertThat(kept).isGreaterThan(28_500);
  }

  @Test
  void anInstanceThatRefusesAtOnceDrawsNoCallsUntilItIsWell() {
    Instance refusing = instance(1);
    List<Instance> ready = List.of(refusing, instance(1));
    assertThat(
            call(ready, any -> 1, at -> at.equals(refusing) ? Status.UNAVAILABLE : Status.OK)
                .count(refusing))
        .isBetween(1, 40);
    call(ready);
    assertThat(call(ready).count(refusing)).isBetween(490, 510);
  }
}
