package dev.pmesh.grpc;

import dev.pmesh.enforcer.Zone;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.ContextKey;
import io.opentelemetry.context.ContextStorage;
import io.opentelemetry.context.Scope;
import java.util.Objects;
import java.util.Optional;

/**
 * Makes the zone ride along with OpenTelemetry's context, for a service that already carries that
 * across threads. The service brings {@code opentelemetry-context} itself.
 */
public final class TelemetryZones {
  private static final ContextKey<Optional<Zone>> ZONE = ContextKey.named("pmesh-zone");

  private TelemetryZones() {}

  /** Call it first in {@code main}: OpenTelemetry ignores it once a context has been used. */
  public static void install() {
    ContextStorage.addWrapper(Storage::new);
  }

  private record Storage(ContextStorage inner) implements ContextStorage {
    /** Whoever captures the context captures the zone of that moment, or that there is none. */
    @Override
    public Context current() {
      Context context = Objects.requireNonNullElse(inner.current(), root());
      Optional<Zone> zone = Zone.find();
      return zone.equals(context.get(ZONE)) ? context : context.with(ZONE, zone);
    }

    @Override
    public Scope attach(Context context) {
      Scope telemetry = inner.attach(context);
      Optional<Zone> zone = Objects.requireNonNullElse(context.get(ZONE), Optional.empty());
      // A sub-zone stays bound: it may hold more than the zone that an outer span was made in.
      if (zone.isEmpty() || Zone.find().filter(now -> now.within(zone.get())).isPresent()) {
        return telemetry;
      }
      dev.pmesh.enforcer.Scope bound = zone.get().attach();
      return () -> {
        bound.close();
        telemetry.close();
      };
    }
  }
}
