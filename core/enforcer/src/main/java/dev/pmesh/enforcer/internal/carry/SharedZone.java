package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Zone;
import java.util.Collections;
import java.util.Set;

/** Tells a request's zone from the one that an observing service gives to all its other work. */
public final class SharedZone {
  private static final Set<Zone> ALL =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private SharedZone() {}

  public static void opened(Zone zone) {
    ALL.add(zone);
  }

  public static boolean is(Zone zone) {
    return ALL.contains(zone);
  }
}
