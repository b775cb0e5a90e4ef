package dev.pmesh.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.ClientStreamTracer;
import io.grpc.LoadBalancer.Subchannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.util.ForwardingSubchannel;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** A caller makes one call a millisecond, on a simulated clock. */
class TurnsTest {
  private record Open(long until, ClientStreamTracer call, Status status) {}

  private final Queue<Open> open = new PriorityQueue<>(Comparator.comparingLong(Open::until));
  private final RandomGenerator random = new SplittableRandom(1);
  private final Pace usual = new Pace();
  private long now;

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
      now += MILLISECONDS.toNanos(1);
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
