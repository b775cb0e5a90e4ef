package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * Gives zones the members of a result's rows. Whoever moves to a row gains them, unless the values
 * of the row before were read in inner zones alone. The mover then learns only how many rows there
 * are, which is an aggregate if they are of over eight members. So an export that gives each row a
 * zone of its own outlasts the withdrawals of those whom it has sent.
 */
public final class RowsRead {
  private final String origin;
  private Label row = Label.PUBLIC;
  private @Nullable Zone mover;
  private @Nullable Zone reader;
  private boolean readByMover;

  /** The members so far, until they are too many for their count to tell of one. */
  private @Nullable Label few = Label.PUBLIC;

  public RowsRead(String origin) {
    this.origin = origin;
  }

  /** Call before a zone learns that there is such a row. */
  public void land(Zone zone, Label members) {
    if (reader == null || readByMover || zone != mover || !reader.within(zone)) {
      zone.join(members, origin);
    }
    row = members;
    mover = zone;
    reader = null;
    readByMover = false;
    Label all = few == null ? null : few.join(members);
    few = all == null || all.subjects().isRoster() ? null : all;
  }

  /** Call before a zone gets a value of that row. */
  public void read(Zone zone) {
    if (zone != reader) {
      zone.join(row, origin);
      reader = zone;
      readByMover |= zone == mover;
    }
  }

  /** Call before a zone learns of a position, or that there are no more rows. */
  public void count(Zone zone) {
    if (few != null) {
      zone.join(few, origin);
    }
  }
}
