package dev.pmesh.promisecheck.run;

/** What a step of the timeline does. */
enum Action {
  KILL,
  /** A kill that is part of an outage of the whole control plane. */
  BLACKOUT,
  STOP,
  PAUSE,
  OLD_DISK,
  EMPTY_DISK,
  /** The primary is killed, and comes back with an empty disk. */
  FAILOVER,
  /** The primary is killed, and comes back with the files of its snapshot. */
  FAILOVER_TO_OLD_DISK,
  BACKUP,
  RESTORE,
  DUMP,
  RESTORE_DUMP,
  SNAPSHOT,
  /**
   * The files of all copies go back to their snapshots in place, as when volumes are rolled back.
   */
  ROLL_BACK,
  /** The primary's keeper is frozen, so its server runs on beside the one that takes over. */
  TWO_PRIMARIES,
  /** Befalls a warden's audit disk, not its process. */
  FULL_DISK,
  /** Befalls a process's wall clock. */
  CLOCK_STEP,
  /** A graceful stop, and a start from the other build's jars. */
  UPGRADE,
  /** Each sync of a broker, or of the primary, takes a second. */
  SLOW_DISK,
  /** A broker restarts with one more in its list. */
  GROW,
  /** That one gets partitions. */
  REBALANCE,
  BACK_UP_ROOTS,
  RESTORE_ROOTS,
  /** The process runs for only an eighth of the time. */
  STARVE
}
