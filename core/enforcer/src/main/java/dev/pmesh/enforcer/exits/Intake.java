package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Callers;
import dev.pmesh.policy.Label;

/**
 * What code gains by reading from a file, a child process or a buffer above one.
 *
 * @param label that of the data
 * @param past that of code in no zone which only chose a constant command. To a reader that has the
 *     same past it is nothing new, and to any other it is a label.
 */
record Intake(Label label, Label past) {
  static final Intake NONE = of(Label.PUBLIC);

  static Intake of(Label label) {
    return new Intake(label, Label.PUBLIC);
  }

  boolean covers(Intake other) {
    return label.covers(other.label) && past.covers(other.past);
  }

  Intake join(Intake other) {
    return covers(other) ? this : new Intake(label.join(other.label), past.join(other.past));
  }

  /** This thread has read, maybe to fill a buffer. */
  void gain() {
    if (NONE.covers(this)) {
      return;
    }
    ReadAhead.add(this);
    raise(label);
    if (!Exits.isPublic(past) && (Zone.find().isPresent() || !Custody.ofPast().covers(past))) {
      raise(past);
    }
  }

  private static void raise(Label read) {
    if (!Exits.isPublic(read)
        && !Custody.covers(read)
        && !Custody.gain(read, Contents.ORIGIN)
        && Callers.includeTheApplication()) {
      Custody.gainOrKeep(read, Contents.ORIGIN);
    }
  }
}
