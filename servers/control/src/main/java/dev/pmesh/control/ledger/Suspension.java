package dev.pmesh.control.ledger;

import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Showing;
import dev.pmesh.protocol.wire.Stretches;
import java.time.Duration;

/** The command with which a witness stops roots that went back in time. */
public final class Suspension {
  private Suspension() {}

  /**
   * Suspends the roots if they lack a version.
   *
   * @param restored the last restore that the witness knows of, which this one must outrank
   * @param longestTerm of any lease that the lost commits may have given
   */
  public static Command.Builder below(long version, long restored, Duration longestTerm) {
    return after(restored, longestTerm).setWitnessed(version);
  }

  /** Suspends the roots if they do not account for a holder's position. */
  public static Command.Builder lacking(Position held, Duration longestTerm) {
    return after(0, longestTerm).setStray(held);
  }

  /** An awaited warden's word, which suspends the roots or else lets them go on. */
  public static Command.Builder showing(
      String warden, Position kept, Stretches asked, Duration longestTerm) {
    return after(0, longestTerm)
        .setShowing(
            Showing.newBuilder()
                .setWarden(warden)
                .setPosition(kept)
                .setStretch(asked.getCurrent()));
  }

  private static Command.Builder after(long restored, Duration longestTerm) {
    return Ledger.command()
        .setMillis(Seeds.pastAllLost(restored + 1))
        .setLongestTermMillis(longestTerm.toMillis());
  }
}
