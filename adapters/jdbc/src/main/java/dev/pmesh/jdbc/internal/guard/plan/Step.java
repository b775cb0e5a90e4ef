package dev.pmesh.jdbc.internal.guard.plan;

/**
 * A duty that the guard may have around a statement. The {@link Planner} chooses among them, and
 * every driver performs those that were chosen in this order.
 */
public enum Step {
  /** Refuses a value of a type whose checks the policy does not list. */
  CHECK_TYPES(Phase.BEFORE),
  /** Has the server parse it anew, as it fixes a literal such as 'now' when it does. */
  PARSE_ANEW(Phase.BEFORE),
  /** Sees that no restore has brought an erased member's rows back. */
  AWAIT_SWEEP(Phase.BEFORE),
  /** Blocks a write whose own values name an erased member. */
  BLOCK_ERASED(Phase.BEFORE),
  /** Gives the zone the label of others' locks, which the statement is about to see. */
  GAIN_LOCK_LABELS(Phase.BEFORE),
  /** Blocks a query that is forbidden whichever rows it meets, or gives the zone that label. */
  GAIN_SOURCES(Phase.BEFORE),
  /** Waits until the standby has every acknowledged commit. */
  AWAIT_REPLAY(Phase.BEFORE),
  /** Notes what the transaction uses, which a later conflict tells of. */
  TRACK_USE(Phase.BEFORE),
  /** Raises the lock labels of the tables in which it is about to lock rows. */
  LABEL_LOCKS(Phase.BEFORE),
  /** Notes the sources of the columns that it sets, which the writer's zone then gains. */
  NOTE_GIVEN(Phase.BEFORE),
  /** Reads the labels of the other rows that a write depends on. */
  PROBE_INPUTS(Phase.BEFORE),
  /** Works out the label to write, and blocks the write unless the table may hold it. */
  CHECK_TABLE(Phase.BEFORE),
  /** Blocks a write whose result is forbidden whichever rows it meets, before any label rises. */
  CHECK_SOURCES(Phase.BEFORE),
  /** Works out the marks and the locks' labels for what triggers and cascades will write. */
  EXPECT_INDIRECT(Phase.BEFORE),
  /** Has the table's high-water label cover the label to write. No rollback undoes that. */
  RAISE_HIGH_WATER(Phase.BEFORE),
  /** Counts the flows into the table. */
  COUNT_FLOWS(Phase.BEFORE),
  /** Adds the mark to the label of each entry that takes in other members' data. */
  MARK_ROWS(Phase.BEFORE),
  /** Commits the label under which an update chooses among rows, and so may hide some. */
  LABEL_CHOICE(Phase.BEFORE),
  /** Commits the label of the keys that an insert leaves free, if they cannot be listed. */
  EXPECT_FREE_KEYS(Phase.BEFORE),

  /** Has the tables' triggers note what the statement writes indirectly. */
  WATCH_INDIRECT(Phase.OPENING),
  /** Has them list the members whose rows it writes. */
  WATCH_MEMBERS(Phase.OPENING),
  /** Has the commit check the label again, and keep it in flight. */
  NOTE_WRITE(Phase.OPENING, Alone.SETTLED),

  /** {@link #COUNT_FLOWS}, for a driver that may hand the write to another before it is sent. */
  COUNT_FLOWS_LATE(Phase.ANSWER, Alone.AFTERWARDS),
  /** Gives the written rows what their inputs gained meanwhile, or else stops the statement. */
  CATCH_UP(Phase.ANSWER),
  /** Adds the labels of the rows that were written, and of the keys at which no row was. */
  READ_TARGET(Phase.ANSWER, Alone.AFTERWARDS),
  /** Checks the result against its readers, and joins it into the zone. */
  DELIVER(Phase.ANSWER, Alone.AFTERWARDS),
  /** Blocks the write unless the table may hold the whole labels that its rows now have. */
  HOLD_ROWS(Phase.ANSWER, Alone.SETTLED),
  /** Labels the rows and keys that it could have written, and left alone. */
  LABEL_LEFTOVERS(Phase.ANSWER, Alone.SETTLED),
  /** Has the commit wait for the standby although no row changed. */
  CONFIRM_NO_CHANGE(Phase.ANSWER, Alone.SETTLED),
  /** Keeps the written keys, which take the label of the caller's decision to commit. */
  KEEP_KEYS(Phase.ANSWER),

  /** Raises the labels of the locks that the transaction holds by what it has just read. */
  LABEL_HELD_LOCKS(Phase.CLOSING),
  /** Blocks the write if {@link #WATCH_MEMBERS} has met an erased one. */
  CHECK_MEMBERS(Phase.CLOSING),
  /** Labels what {@link #WATCH_INDIRECT} has noted, or else the whole of each such table. */
  LABEL_INDIRECT(Phase.CLOSING),
  /** Records what it takes from table to table, so that an erasure can follow. */
  RECORD_COPIES(Phase.CLOSING),
  /** Holds a standby's answer back until the primary shows all that it may have seen. */
  AWAIT_PRIMARY(Phase.CLOSING),
  /** Labels the result, and any written table, by the locks that the statement has seen. */
  LABEL_SEEN_LOCKS(Phase.CLOSING),
  /** {@link #BLOCK_ERASED} again. The write now holds a lock for which later erasures wait. */
  RECHECK_ERASED(Phase.CLOSING, Alone.SETTLED);

  /** When a step is due. For a write, all but the first are in its transaction. */
  public enum Phase {
    BEFORE,
    OPENING,
    /** Once for each statement that is sent. A batch may take several. */
    ANSWER,
    CLOSING
  }

  /** What becomes of a step in a write that commits by itself, and so has no transaction. */
  public enum Alone {
    /** It is performed all the same: before the write, or after the commit. */
    AFTERWARDS,
    /** {@code SelfCommit} makes it needless, or else gives way to a transaction. */
    SETTLED,
    /** The write cannot commit by itself. A new step is so unless it says otherwise. */
    IMPOSSIBLE
  }

  public final Phase phase;
  public final Alone alone;

  Step(Phase phase) {
    this(phase, phase == Phase.BEFORE ? Alone.AFTERWARDS : Alone.IMPOSSIBLE);
  }

  Step(Phase phase, Alone alone) {
    this.phase = phase;
    this.alone = alone;
  }
}
