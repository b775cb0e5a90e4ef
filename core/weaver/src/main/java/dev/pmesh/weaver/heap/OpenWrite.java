package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Watch;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.nio.Buffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call that is writing to an object which other threads may read meanwhile. If its zone rises,
 * the object is stamped at once, before the call has the data that it might store.
 */
final class OpenWrite implements Consumer<Label> {
  private final Object holder;
  private final Site site;
  private final Zone zone;
  private final long request;

  private OpenWrite(Object holder, Site site, Zone zone) {
    this.holder = holder;
    this.site = site;
    this.zone = zone;
    this.request = Actor.request(zone);
  }

  /** False for the commonest classes of which no two threads may use one object at once. */
  static boolean mayBeReadMeanwhile(Class<?> type) {
    return !type.isArray()
        && !Births.isAContainer(type)
        && !Buffer.class.isAssignableFrom(type)
        && !Births.isABuilder(type);
  }

  /** Null if there is no need. One that is never ended lasts as long as its zone. */
  static @Nullable OpenWrite begin(Object holder, Site site) {
    Zone zone = mayBeReadMeanwhile(holder.getClass()) ? Custody.peekZone() : null;
    if (zone == null) {
      return null;
    }
    OpenWrite write = new OpenWrite(holder, site, zone);
    Watch.hearOfRises(zone, write);
    return write;
  }

  @Override
  public void accept(Label raised) {
    Backing.of(holder.getClass()).write(holder, site, raised, request);
  }

  void end() {
    Watch.stopHearing(zone, this);
  }
}
