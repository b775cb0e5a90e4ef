package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.carry.Parcels;
import dev.pmesh.policy.Label;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value with its label, which taints only the zone that opens it. Caches and routers can hold and
 * pass these without their own label rising.
 */
public final class Sealed<T extends @Nullable Object> {
  private final T value;
  private final Label label;

  /** The inner zone that made the value. Replies to calls that it began can still raise it. */
  private final @Nullable Zone maker;

  private Sealed(T value, Label label, @Nullable Zone maker) {
    this.maker = maker;
    this.value = value;
    this.label = label;
  }

  /** Seals a value under the current zone's label. The value must not change afterwards. */
  public static <T extends @Nullable Object> Sealed<T> of(T value) {
    return new Sealed<>(value, Zone.current().label(), null);
  }

  /** Runs work in an inner zone. An error can quote data, so one that escapes taints the outer. */
  static <T extends @Nullable Object, E extends Exception> Sealed<T> resultOf(
      Work<T, E> work, Supplier<Zone> maker, Zone outer) throws E {
    Zone inner = outer.followedBy(maker);
    try (Scope scope = new Scope(inner, Scope.Opener.WRAPPER)) {
      T value = work.run();
      return new Sealed<>(value, inner.label(), inner);
    } catch (FlowException fixed) {
      throw fixed;
    } catch (Throwable failure) {
      outer.join(inner.label(), "an error from an inner zone");
      throw failure;
    } finally {
      inner.stopFollowing();
    }
  }

  /**
   * Joins the label into the current zone, and gives the value.
   *
   * @throws FlowException if this service may not hold the value under the present policy
   */
  public T open() {
    Zone zone = Zone.current();
    Gate gate = zone.gate();
    gate.check(label(), gate.self(), gate.self().name(), zone.id());
    if (maker != null) {
      maker.openIn(zone);
    }
    zone.join(label(), "a sealed value");
    Parcels.opened(this);
    return value;
  }

  public Label label() {
    return maker == null ? label : maker.label();
  }

  @Override
  public String toString() {
    return "Sealed";
  }
}
