package dev.pmesh.simulation.designs;

/**
 * A way to go on without the control plane.
 *
 * @param panel how many other enforcers may sign an enforcer's slices
 * @param quorum how many of them must
 * @param byMachine whether all enforcers of a machine have their panels on the same machines
 */
record Design(Kind kind, int panel, int quorum, boolean byMachine) {
  enum Kind {
    /** An enforcer draws on its reserve alone. */
    ALONE,
    /** Wardens hold the reserves, and an enforcer needs two of its cell. */
    CELLS,
    /** A signer signs unless it has heard of a newer edition than the asker has. */
    NO_NEWER,
    /** The same, but it hands the newer edition over with its signature. */
    GOSSIP,
    /** A signer signs until the roots tell it that this very reserve is annulled. */
    ANNUL
  }

  boolean signs() {
    return panel > 0;
  }

  /** So many signers leave too few for a quorum. */
  int blocking() {
    return panel - quorum + 1;
  }

  @Override
  public String toString() {
    return kind + (signs() ? " " + quorum + "/" + panel + (byMachine ? " by machine" : "") : "");
  }
}
