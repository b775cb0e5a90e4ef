package dev.pmesh.weaver.reactive;

import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request's subscriber to a shared stream. Another request may deliver the value. The operators
 * behind the subscriber hold its own request's data, as {@code zip} does, so they must not run in
 * that other's zone.
 */
final class OwnZoneSubscriber implements InvocationHandler {
  /** What the operators ask of a subscriber. None of these lets them skip its signals. */
  static final Set<String> TYPES =
      Set.of(
          "reactor.core.CoreSubscriber",
          "org.reactivestreams.Subscriber",
          "io.reactivex.rxjava3.core.Observer",
          "io.reactivex.rxjava3.core.SingleObserver",
          "io.reactivex.rxjava3.core.MaybeObserver",
          "io.reactivex.rxjava3.core.CompletableObserver",
          "io.smallrye.mutiny.subscription.UniSubscriber",
          "io.smallrye.mutiny.subscription.MultiSubscriber",
          "io.smallrye.mutiny.subscription.ContextSupport");

  private static final ClassValue<Class<?>[]> TYPES_OF =
      new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> subscriber) {
          return TypeToken.of(subscriber).getTypes().rawTypes().stream()
              .filter(type -> TYPES.contains(type.getName()))
              .toArray(Class<?>[]::new);
        }
      };

  private final Object subscriber;
  private final Custody own;
  private final Zone zone;

  private OwnZoneSubscriber(Object subscriber, Zone zone) {
    this.subscriber = subscriber;
    this.own = Custody.current();
    this.zone = zone;
  }

  static Object around(Object subscriber) {
    Zone zone = Custody.peekZone();
    return zone == null
        ? subscriber
        : Proxy.newProxyInstance(
            subscriber.getClass().getClassLoader(),
            TYPES_OF.get(subscriber.getClass()),
            new OwnZoneSubscriber(subscriber, zone));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (method.getName().equals("equals") && arguments != null) {
      return proxy == arguments[0]; // Mutiny looks for the one that cancels.
    }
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
