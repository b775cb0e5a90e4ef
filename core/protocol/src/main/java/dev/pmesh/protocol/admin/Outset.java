package dev.pmesh.protocol.admin;

import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.wire.Age;
import dev.pmesh.protocol.wire.Ages;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.Position;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The moment at which a change of consent began. Its grants lift only the withdrawals from before
 * then, however long they are held up. It serves one change, on one thread.
 */
public final class Outset {
  /** A slow answer makes an edition seem younger than it is, so it is asked for again. */
  private static final int READINGS = 6;

  private final @Nullable Long nanos;
  private Position known;
  private boolean exact;

  private Outset(@Nullable Long nanos, Position known, boolean exact) {
    this.nanos = nanos;
    this.known = known;
    this.exact = exact;
  }

  public static Outset ago(Duration time) {
    return new Outset(HolderClock.nanos() - time.toNanos(), Position.getDefaultInstance(), false);
  }

  /**
   * Now, for a caller who has seen a position.
   *
   * @param leased whether nothing later can have been acknowledged yet
   */
  public static Outset holding(Position position, boolean leased) {
    return new Outset(HolderClock.nanos(), position, leased);
  }

  /** That of an earlier attempt, as {@link ConsentClient#position} gave it. */
  public static Outset at(Position position) {
    return new Outset(null, position, false);
  }

  /** Whether every refusal that overtakes its grants was acknowledged only after it. */
  boolean isExact() {
    return exact;
  }

  /** The newest position of the roots' history that is sure to be from before this moment. */
  Position in(Edition now, Function<Age, Ages> roots) {
    if (!Histories.contains(now.getStretches(), known)) {
      known = Position.getDefaultInstance();
      exact = false;
    }
    for (int i = 0;
        i < READINGS && nanos != null && !exact && known.getEdition() < now.getNumber();
        i++) {
      Ages ages = roots.apply(Age.newBuilder().setNanos(HolderClock.nanos() - nanos).build());
      long elapsed = Drift.lengthen(HolderClock.nanos() - nanos);
      for (Age age : ages.getEditionsList()) {
        Position position = Histories.at(ages.getStretch(), age.getEdition());
        if (age.getNanos() >= elapsed
            && age.getEdition() > known.getEdition()
            && Histories.contains(now.getStretches(), position)) {
          known = position;
        }
      }
      if (ages.getEditionsCount() == 0 || ages.getEditions(0).getEdition() <= known.getEdition()) {
        break;
      }
    }
    return known;
  }
}
