package dev.pmesh.protocol.admin;

import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.Revoked;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Asks most of the given nodes who is revoked, before any one of them is believed. A machine whose
 * key was stolen may still answer at its address.
 */
final class Hearing {
  /** With most nodes frozen a hearing takes seconds, so not every call has its own. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Failover nodes;
  private final int count;
  private long heardAt = System.nanoTime() - FRESH_NANOS;

  Hearing(Channels channels, List<String> addresses) {
    this.nodes = new Failover(channels, () -> addresses);
    this.count = addresses.size();
  }

  synchronized void hold() {
    if (count > 1 && System.nanoTime() - heardAt >= FRESH_NANOS) {
      // Only once all are in, or the thief's list could shut the others out unheard.
      nodes.discover(count / 2 + 1).forEach(directory -> Revoked.obey(directory.getRevoked()));
      heardAt = System.nanoTime();
    }
  }
}
