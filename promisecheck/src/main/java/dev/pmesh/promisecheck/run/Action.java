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
  FAILOVER,
  BACKUP,
  RESTORE,
  DUMP,
  RESTORE_DUMP,
  SNAPSHOT,
  /** The primary's files go back to the snapshot in place, as when a volume is rolled back. */
  ROLL_BACK,
  /** The standby is promoted while the primary is only frozen, and both then run for a while. */
  TWO_PRIMARIES,
  /** Befalls a warden's audit disk, not its process. */
  FULL_DISK,
  /** Befalls a process's wall clock. */
  CLOCK_STEP,
  /** A graceful stop, and a start from the other build's jars. */
  UPGRADE,
  BACK_UP_ROOTS,
  RESTORE_ROOTS,
  /** The process runs for only an eighth of the time. */
  STARVE
}
