package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.spi.Divisible;
import dev.pmesh.policy.Label;

/**
 * Owns a zone whose batch has the entries of several senders. The guard runs that only if each
 * entry keeps its own categories and members, and the zone learns nothing from the table. Any other
 * fails before it changes anything, so that each sender's entries can be sent by themselves.
 *
 * <p>The zone ends with the labels of all entries, which no sender may be given.
 */
public interface SharedBatch extends Divisible {
  /** Takes the categories that each sender has gained by writing to columns with a source. */
  void gave(Label sources);
}
