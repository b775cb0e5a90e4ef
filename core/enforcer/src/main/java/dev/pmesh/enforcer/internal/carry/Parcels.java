package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.Sealed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows each {@link Parcel} from its sender to its receiver. */
public final class Parcels {
  private static final Map<Object, Unopened> SEALED = new MapMaker().weakKeys().makeMap();

  private Parcels() {}

  /** The parcels of one sealed item, which several may have queued. */
  private static final class Unopened {
    private final List<Parcel> parcels = new ArrayList<>(1);
    private @Nullable Level lastOpener;

    synchronized void add(Parcel parcel) {
      parcels.add(parcel);
    }

    synchronized void remove(Parcel parcel) {
      parcels.remove(parcel);
    }

    /** Those that this thread has taken. A zone that got the item another way opens the oldest. */
    synchronized List<Parcel> open() {
      Thread thread = Thread.currentThread();
      List<Parcel> opened = parcels.stream().filter(one -> thread.equals(one.holder)).toList();
      if (opened.isEmpty() && !parcels.isEmpty() && lastOpener != Level.current()) {
        opened = List.of(parcels.get(0));
      }
      lastOpener = Level.current();
      parcels.removeAll(opened);
      return opened;
    }
  }

  /** This thread is about to put the item in the queue. */
  public static Parcel queued(Errand.Sender sender, Shelf shelf, Object item) {
    Parcel parcel = Parcel.send(sender, shelf, item);
    if (parcel.isSealed()) {
      SEALED.computeIfAbsent(item, first -> new Unopened()).add(parcel);
    }
    if (!parcel.isStored()) {
      var unused = Turn.works();
    }
    return parcel;
  }

  public static void turnedDown(Object item, Parcel parcel) {
    var unused = parcel.shelf.remove(item, parcel);
    Unopened unopened = SEALED.get(item);
    if (unopened != null) {
      unopened.remove(parcel);
    }
    parcel.giveBack();
  }

  /** This thread has had the item out of the queue. */
  public static void taken(Shelf shelf, Object item) {
    Parcel parcel = shelf.remove(item, null);
    if (parcel != null && parcel.isSealed()) {
      parcel.holder = Thread.currentThread();
    } else if (parcel != null) {
      parcel.receive(item);
    }
  }

  /** This thread has had an item that may be nobody's work. Call it after {@link #taken}. */
  public static void mayHaveBorrowed(Shelf shelf, Object item) {
    if (Errand.owner() instanceof Errand.Sender taker && !taker.takings().hasWorkFrom(shelf)) {
      shelf.lend(item);
      taker.takings().borrowed(shelf);
    }
  }

  public static void opened(Sealed<?> item) {
    Unopened unopened = SEALED.get(item);
    if (unopened != null) {
      for (Parcel parcel : unopened.open()) {
        var unused = parcel.shelf.remove(item, parcel);
        parcel.receive(item);
      }
    }
  }
}
