package dev.pmesh.control.ledger;

import dev.pmesh.protocol.wire.Tick;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Moves the reserves' clock, by no more than has passed on this root's monotonic one. Time that
 * nobody has measured, as between two leaders, is left out, which only makes a fence wait longer.
 */
public final class Timekeeper {
  private final LongSupplier clock;
  private long reading = -1;
  private long readAt;

  public Timekeeper(LongSupplier clock) {
    this.clock = clock;
  }

  /** The tick to commit, given what {@link Ledger#reserveClock} has just said. */
  public Optional<Tick> next(OptionalLong applied) {
    if (applied.isEmpty()) {
      return Optional.empty();
    }
    long from = applied.getAsLong();
    long now = clock.getAsLong();
    reading = from == reading ? from + now - readAt : from;
    readAt = now;
    return reading == from
        ? Optional.empty()
        : Optional.of(Tick.newBuilder().setFromNanos(from).setToNanos(reading).build());
  }
}
