package dev.pmesh.exits;

import dev.pmesh.enforcer.Zone;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The other requests that read a reply, for adapters. Each gains the label of the zone that made
 * the call, and again with each part of the reply that comes later.
 */
public final class Readers {
  private static final String ORIGIN = "another request's reply";

  private final Zone owner;

  /** Weak, as a stream can outlive any number of requests. */
  private volatile @Nullable Set<Zone> following;

  public Readers(Zone owner) {
    this.owner = owner;
  }

  /** Call before this thread sees what has arrived. */
  public void read() {
    Zone reader = foreignZone();
    if (reader != null) {
      reader.join(owner.label(), ORIGIN);
    }
  }

  /** As {@link #read}, for a thread that can also see what has not arrived yet. */
  public void follow() {
    Zone reader = foreignZone();
    if (reader != null) {
      // Added before the label is read: an arrival either finds the reader, or came before it.
      add(reader);
      reader.join(owner.label(), ORIGIN);
    }
  }

  /** Call when more has joined the owner's zone, and before anyone can see it. */
  public void arrived() {
    Set<Zone> readers = following;
    if (readers != null) {
      readers.forEach(reader -> reader.join(owner.label(), ORIGIN));
    }
  }

  private synchronized void add(Zone reader) {
    Set<Zone> readers = following;
    if (readers == null) {
      readers = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
      following = readers;
    }
    readers.add(reader);
  }

  /** The owner's inner zones follow it already, and a declassified one must stay lowered. */
  private @Nullable Zone foreignZone() {
    Zone current = Zone.find().orElse(owner);
    return current.within(owner) ? null : current;
  }
}
