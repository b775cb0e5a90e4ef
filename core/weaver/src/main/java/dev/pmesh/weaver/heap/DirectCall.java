package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import org.jspecify.annotations.Nullable;

/**
 * Tells advice inside a library whether woven code called it, with no look at the stack. What a
 * framework does there for itself is no data of a request.
 */
public final class DirectCall implements Effect {
  private static final ThreadLocal<@Nullable DirectCall> CURRENT = new ThreadLocal<>();

  private final Call call;
  private final Object receiver;
  private final @Nullable Zone zone = Custody.peekZone();
  private final @Nullable DirectCall enclosing = current();

  private DirectCall(Call call, Object receiver) {
    this.call = call;
    this.receiver = receiver;
  }

  /** The innermost one on this thread. One that has thrown lasts as long as its zone does. */
  public static @Nullable DirectCall current() {
    DirectCall current = CURRENT.get();
    return current != null && current.zone == Custody.peekZone() ? current : null;
  }

  /** Whether there is one, and the name of its receiver's class starts so. */
  public static boolean isOf(String prefix) {
    DirectCall current = current();
    return current != null && current.receiver.getClass().getName().startsWith(prefix);
  }

  /** What the call's writes are to be labelled with. That is nothing if its class is exempt. */
  public Label label() {
    Stamp stamp = Actor.isExempt(call) ? null : Actor.stamp(call);
    return stamp == null ? Label.PUBLIC : stamp.label();
  }

  public String name() {
    return call.name();
  }

  public Object receiver() {
    return receiver;
  }

  @Override
  public Effect before(Object same, @Nullable Object first, @Nullable Object last) {
    CURRENT.set(this);
    return this;
  }

  @Override
  public void after(Object same, @Nullable Object first, @Nullable Object result) {
    CURRENT.set(enclosing);
  }

  /** The effect of a call of such a library. */
  record Marker(Call call) implements Effect {
    @Override
    public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
      return new DirectCall(call, receiver).before(receiver, first, last);
    }
  }
}
