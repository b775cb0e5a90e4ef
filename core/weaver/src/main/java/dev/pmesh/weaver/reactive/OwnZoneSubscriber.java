package dev.pmesh.weaver.reactive;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * A request's subscriber to one of Reactor's shared streams. Another request may deliver the value.
 * The operators behind the subscriber hold its own request's data, as {@code zip} does, so they
 * must not run in that other's zone.
 */
final class OwnZoneSubscriber implements InvocationHandler {
  private static final String SUBSCRIBER = "reactor.core.CoreSubscriber";

  private final Object subscriber;
  private final Custody own;
  private final Zone zone;

  private OwnZoneSubscriber(Object subscriber, Zone zone) {
    this.subscriber = subscriber;
    this.own = Custody.current();
    this.zone = zone;
  }

  static Object around(Object operator, Object subscriber) throws ClassNotFoundException {
    Zone zone = Custody.peekZone();
    return zone == null
        ? subscriber
        : Reflection.newProxy(
            Class.forName(SUBSCRIBER, false, operator.getClass().getClassLoader()),
            new OwnZoneSubscriber(subscriber, zone));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    try (Scope scope = method.getName().startsWith("on") ? enter() : null) {
      return method.invoke(subscriber, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Null if this thread's zone will do. One that has none can send nothing. */
  private @Nullable Scope enter() {
    Zone here = Custody.peekZone();
    if (here == null || here.within(zone)) {
      return null;
    }
    Label delivered = Custody.ofResults();
    if (own.raiseIfLive(delivered, ReactiveStreams.ORIGIN)) {
      return zone.bind();
    }
    return here.label().covers(zone.label())
        ? null
        : own.apart(zone.label().join(delivered), ReactiveStreams.ORIGIN).resume(Tenure.CALLBACK);
  }
}
