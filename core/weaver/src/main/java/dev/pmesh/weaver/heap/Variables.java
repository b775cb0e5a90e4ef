package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The labels of the local variables in one call of a method that opens scopes, or takes the result
 * of one that does. A variable has the label of the zone in which it was set. Using it raises a
 * later zone, and in no zone labels the statement that uses it.
 */
final class Variables implements Runnable {
  private static final ThreadLocal<@Nullable Variables> INNERMOST = new ThreadLocal<>();

  /** As {@link #returned}, for results that no such method took. They end with their task. */
  private static final ThreadLocal<@Nullable Label> UNCLAIMED = new ThreadLocal<>();

  private static volatile boolean anyReturned;

  /** The nearest such method down the stack. */
  private final @Nullable Variables caller = INNERMOST.get();

  /** The label of what such methods have returned or thrown within the present call. */
  private Label returned = Label.PUBLIC;

  private final Site site;
  private final @Nullable Stay[] slots;

  /** The zone that the method was last seen in. */
  private @Nullable Stay stay;

  /** In no zone: the label of what the present statement has used, and what gives it back. */
  private @Nullable Stay statement;

  private Runnable giveBack = () -> {};

  /** A time in one zone, or none. Its label is final once it is over. */
  private static final class Stay {
    @Nullable Zone zone;
    Label label;

    /** For a count that has been stepped in several. */
    final @Nullable Stay newest;

    Stay(@Nullable Zone zone, Label label, @Nullable Stay newest) {
      this.zone = zone;
      this.label = label;
      this.newest = newest;
    }

    Label label() {
      return newest == null ? label : label.join(newest.label);
    }
  }

  Variables(int count, Site site) {
    this.site = site;
    this.slots = new Stay[count];
    INNERMOST.set(this);
  }

  void load(int slot) {
    Stay set = slots[slot];
    if (set != null && set != stay) {
      use(set.label());
    }
  }

  void store(int slot, @Nullable Object value) {
    Stay now = stay == null ? statement : stay;
    slots[slot] = now == null || showsNoData(value) ? null : now;
  }

  private static boolean showsNoData(@Nullable Object value) {
    return value instanceof Scope
        || value instanceof Zone
        || value instanceof Sealed
        || value instanceof Future
        || value instanceof Label
        || value instanceof FlowException
        || (value instanceof Exception thrown && onlyWrapsAnOutcome(thrown));
  }

  /** As a future's {@code join} and {@code get} throw a block. */
  private static boolean onlyWrapsAnOutcome(Exception thrown) {
    return (thrown.getClass() == CompletionException.class
            || thrown.getClass() == ExecutionException.class)
        && thrown.getCause() instanceof FlowException outcome
        && outcome.toString().equals(thrown.getMessage());
  }

  /** For {@code n++}, which tells the code nothing. */
  void step(int slot) {
    Stay old = slots[slot];
    if (stay != null && old != stay && (old == null || old.newest != stay)) {
      slots[slot] = old == null ? stay : new Stay(null, old.label(), stay);
    }
  }

  /** A call has returned or thrown. It may have opened or closed a scope. */
  void endCall() {
    Zone zone = Custody.peekZone();
    if (stay != null && stay.zone != null && stay.zone != zone) {
      stay.label = stay.zone.label();
      stay.zone = null;
      stay = null;
    }
    if (stay == null && zone != null) {
      stay = new Stay(zone, Label.PUBLIC, null);
    }
    use(returned);
    returned = Label.PUBLIC;
  }

  private void use(Label label) {
    if (Label.PUBLIC.covers(label) || Actor.isExempt(site)) {
      return;
    }
    if (stay != null) {
      Custody.gain(label, site.origin());
    } else if (statement == null) {
      giveBack = Custody.lend(label, site.origin());
      statement = new Stay(null, label, null);
    } else if (!statement.label.covers(label)) {
      Runnable unused = Custody.lend(label, site.origin());
      statement = new Stay(null, statement.label.join(label), null);
    }
  }

  void endStatement() {
    if (statement != null) {
      giveBack.run();
      statement = null;
    }
  }

  /**
   * The label of what scopes have returned to methods on this thread whose variables are not
   * tracked, and which may still have it.
   */
  static Label untracked() {
    if (!anyReturned) {
      return Label.PUBLIC;
    }
    Label all = unclaimed();
    for (Variables each = INNERMOST.get(); each != null; each = each.caller) {
      all = all.join(each.returned);
    }
    return all;
  }

  private static Label unclaimed() {
    Label label = UNCLAIMED.get();
    if (label != null && !Custody.ofPast().covers(label)) {
      UNCLAIMED.remove();
      return Label.PUBLIC;
    }
    return label == null ? Label.PUBLIC : label;
  }

  /** The method is about to return a value. */
  void giveResult() {
    if (statement != null && !anyReturned) {
      anyReturned = true;
    }
    if (statement != null && caller == null && !LateAttach.isTheCaller()) {
      UNCLAIMED.set(unclaimed().join(statement.label));
    }
  }

  /** The method returns or throws. */
  @Override
  public void run() {
    if (statement != null && caller != null) {
      caller.returned = caller.returned.join(statement.label);
    }
    endStatement();
    INNERMOST.set(caller);
  }
}
