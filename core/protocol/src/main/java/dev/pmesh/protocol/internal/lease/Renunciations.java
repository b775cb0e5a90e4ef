package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.PanelRequest;
import dev.pmesh.protocol.wire.SilentPanel;
import dev.pmesh.protocol.wire.SliceRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The panels for which a signer signs no more, for good. Fences then need nothing further of it for
 * their holders, and so also pass them if this signer is lost.
 */
final class Renunciations {
  /** Longer than a signature lasts. A holder that is drawing slices asks far more often. */
  private static final long QUIET_NANOS = Panels.SLICE_NANOS + TimeUnit.SECONDS.toNanos(2);

  /** So that a request stays small. */
  private static final int MOST_REPORTED = 64;

  /** By holder. None is forgotten, as a holder may go on renewing a reserve with its old panel. */
  private final Map<Long, Long> upTo = new HashMap<>();

  private final Map<Long, Long> signedAt = new HashMap<>();
  private List<SilentPanel> silent = List.of();

  /** Those that the roots now call silent, and that have this signer. */
  void consider(List<SilentPanel> panels) {
    silent = panels;
  }

  /** Whether it may sign, and if so it counts as having done that. */
  boolean admit(SliceRequest asker, long now) {
    if (covers(asker.getHolder(), asker.getPanel())) {
      return false;
    }
    signedAt.put(asker.getHolder(), now);
    return true;
  }

  /** Whether it has renounced any more. */
  boolean tick(long now) {
    signedAt.values().removeIf(at -> now - at > QUIET_NANOS);
    boolean more = false;
    for (SilentPanel one : silent) {
      long number = one.getPanel().getNumber();
      if (!signedAt.containsKey(one.getHolder()) && !covers(one.getHolder(), number)) {
        upTo.put(one.getHolder(), number);
        more = true;
      }
    }
    return more;
  }

  void addTo(PanelRequest.Builder request) {
    silent.stream()
        .map(SilentPanel::getHolder)
        .filter(upTo::containsKey)
        .limit(MOST_REPORTED)
        .forEach(holder -> request.putRenounced(holder, upTo.getOrDefault(holder, 0L)));
  }

  private boolean covers(long holder, long panel) {
    return panel <= upTo.getOrDefault(holder, Long.MIN_VALUE);
  }
}
