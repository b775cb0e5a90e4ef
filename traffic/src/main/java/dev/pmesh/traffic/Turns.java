package dev.pmesh.traffic;

import io.grpc.LoadBalancer.PickResult;
import io.grpc.LoadBalancer.PickSubchannelArgs;
import io.grpc.LoadBalancer.SubchannelPicker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Gives the connected instances of a channel their turns, by their shares. One that is new, slow or
 * failing lets turns pass to the others. If all do, the most willing takes the call.
 */
final class Turns extends SubchannelPicker {
  /** Steps of the golden ratio spread evenly over any shares, where random draws would bunch. */
  private static final long GOLDEN_STEP = 0x9E3779B97F4A7C15L;

  private final List<Instance> ready;
  private final LongSupplier clock;
  private final long oldestNanos;
  private final boolean even;
  private final AtomicLong turns;
  private final DoubleSupplier random;

  /**
   * @param ready one or more, the first to connect first
   */
  Turns(List<Instance> ready, LongSupplier clock, DoubleSupplier random) {
    this.ready = List.copyOf(ready);
    this.clock = clock;
    this.random = random;
    this.even = ready.stream().mapToDouble(Instance::share).distinct().count() == 1;
    this.turns = new AtomicLong((long) (random.getAsDouble() * Integer.MAX_VALUE));
    this.oldestNanos = ready.get(0).readyNanos();
  }

  @Override
  public PickResult pickSubchannel(PickSubchannelArgs args) {
    return next().pick(args.getMethodDescriptor().getType());
  }

  Instance next() {
    if (ready.size() == 1) {
      return ready.get(0);
    }
    long now = clock.getAsLong();
    long turn = turns.getAndIncrement();
    Instance asked =
        even
            ? ready.get(Math.floorMod(turn, ready.size()))
            : at(ready, ((turn * GOLDEN_STEP) >>> 11) * 0x1p-53);
    double bestOffer = Double.POSITIVE_INFINITY;
    int leastSuspicion = Integer.MAX_VALUE;
    for (Instance instance : ready) {
      double offer = instance.offer(now);
      if (offer < Double.POSITIVE_INFINITY) {
        bestOffer = Math.min(bestOffer, offer);
        leastSuspicion = Math.min(leastSuspicion, instance.suspicion());
      }
      asked = !even && instance.isUntried(now) ? instance : asked;
    }
    // One draw for all, or the instances of a slow machine would take each other's turns.
    double draw = random.getAsDouble();
    Instance best = asked;
    double bestWillingness = 0;
    for (List<Instance> left = ready; ; asked = at(left, random.getAsDouble())) {
      double willingness = asked.willingness(now, oldestNanos, bestOffer, leastSuspicion);
      if (draw < willingness && !asked.isBehind(ready)) {
        return asked;
      }
      if (willingness > bestWillingness) {
        best = asked;
        bestWillingness = willingness;
      }
      left = new ArrayList<>(left);
      left.remove(asked);
      if (left.isEmpty()) {
        return best;
      }
    }
  }

  /** The instance at a point from 0 to 1 of their shares laid end to end. */
  private static Instance at(List<Instance> instances, double point) {
    double total = 0;
    for (Instance instance : instances) {
      total += instance.share();
    }
    double rest = point * total;
    for (Instance instance : instances) {
      rest -= instance.share();
      if (rest < 0) {
        return instance;
      }
    }
    return instances.get(0);
  }
}
