package dev.pmesh.promisecheck.run;

/** Which of its steps, in their order, a process takes when it has fallen behind the timeline. */
final class Agenda {
  private boolean lacksBackup;

  /** A late step is left out, except an upgrade. So is the restore of a backup that was. */
  boolean takes(Action action, boolean due) {
    return switch (action) {
      case UPGRADE -> true;
      case BACKUP, DUMP, SNAPSHOT -> {
        lacksBackup = !due;
        yield due;
      }
      case RESTORE, RESTORE_DUMP, ROLL_BACK, FAILOVER_TO_OLD_DISK -> due && !lacksBackup;
      default -> due;
    };
  }
}
