package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.Panel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rule 10: the panel that an enforcer's reserve has, and the signatures that it has from that. */
final class HeldPanel {
  /** When each signer's last signature expires. */
  private final Map<Long, Long> signatures = new HashMap<>();

  /** When the last slice of each earlier panel ends, by its number. */
  private final Map<Long, Long> retiring = new TreeMap<>();

  private Panel current = Panel.getDefaultInstance();
  private Panel wanted = current;
  private long serial;

  Panel current() {
    return current;
  }

  Panel wanted() {
    return wanted;
  }

  /** Rises with each change that the roots should hear of at once. */
  long serial() {
    return serial;
  }

  /** Has the roots asked again, although nothing has changed here. */
  void askAgain() {
    serial++;
  }

  /**
   * Only before the first request for a reserve. A fence then need not wait for a holder that is
   * lost while it looks for signers.
   */
  void beginPending() {
    wanted = Panel.newBuilder().setNumber(++serial).setPending(true).build();
    current = wanted;
  }

  /** The current panel stays in use until a reserve comes with this one. */
  void want(List<Long> signers) {
    wanted = Panel.newBuilder().setNumber(++serial).addAllSigners(signers).build();
  }

  /** The same signers will do, under a number that none has renounced. */
  void renumber() {
    if (wanted.getSignersCount() > 0) {
      want(wanted.getSignersList());
    }
  }

  /** Whether a reserve with this panel may be used. If so, its panel is the current one. */
  boolean accept(long number, long now) {
    if (number == wanted.getNumber() && number != current.getNumber()) {
      // No slice is longer than one that is drawn alone.
      long longest = current.getPending() ? 0 : Drift.lengthen(HeldReserve.SLICE_NANOS);
      retiring.put(current.getNumber(), now + longest);
      current = wanted;
      signatures.keySet().retainAll(current.getSignersList());
    }
    return number == current.getNumber();
  }

  void retire(long now) {
    if (retiring.values().removeIf(end -> end - now <= 0)) {
      serial++;
    }
  }

  /** The panels before the wanted one that a fence must still reckon with. */
  List<Long> kept() {
    List<Long> kept = new ArrayList<>(retiring.keySet());
    kept.add(current.getNumber());
    return kept;
  }

  /** Takes a signature whose floor is installed. Rule 1 holds for it as for any grant. */
  void signed(long signer, long sentNanos) {
    if (current.getSignersList().contains(signer)) {
      long expiry = sentNanos + Drift.shorten(Panels.SLICE_NANOS);
      signatures.merge(signer, expiry, (one, other) -> one - other > 0 ? one : other);
    }
  }

  /** For how long from now the reserve may be drawn on. */
  long slice(long now) {
    if (current.getSignersCount() == 0) {
      return current.getPending() ? 0 : HeldReserve.SLICE_NANOS;
    }
    signatures.values().removeIf(expiry -> expiry - now <= 0);
    return signatures.values().stream()
        .map(expiry -> expiry - now)
        .sorted(Comparator.reverseOrder())
        .skip(Panels.QUORUM - 1)
        .findFirst()
        .orElse(0L);
  }
}
