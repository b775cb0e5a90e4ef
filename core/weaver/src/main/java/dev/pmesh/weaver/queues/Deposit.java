package dev.pmesh.weaver.queues;

import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.Parcel;
import dev.pmesh.enforcer.internal.carry.Parcels;
import dev.pmesh.enforcer.internal.carry.Shelf;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.runtime.Call;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call by which awaited work puts items in a queue, with the calls that this makes of it. */
final class Deposit {
  private static final ThreadLocal<@Nullable Deposit> OPEN = new ThreadLocal<>();

  private final Object queue;
  private final List<?> items;
  private final @Nullable Parcel[] parcels;
  private final @Nullable Deposit outer = OPEN.get();
  private int depth;

  /** How many an {@code addAll} has added one by one. They stay if it then fails. */
  private int added;

  private Deposit(Object queue, List<?> items) {
    this.queue = queue;
    this.items = items;
    this.parcels = new Parcel[items.size()];
  }

  static @Nullable Deposit begin(Object queue, @Nullable Object item) {
    return Errand.owner() instanceof Errand.Sender sender
        ? begin(sender, queue, Collections.singletonList(item))
        : null;
  }

  static @Nullable Deposit beginAll(Object queue, List<?> items) {
    return Errand.owner() instanceof Errand.Sender sender ? begin(sender, queue, items) : null;
  }

  private static @Nullable Deposit begin(Errand.Sender sender, Object queue, List<?> items) {
    Deposit open = OPEN.get();
    if (open != null && open.queue == queue) {
      open.depth++;
      return open;
    }
    Deposit deposit = null;
    Boolean bareCount = null;
    for (int i = 0; i < items.size(); i++) {
      Object item = items.get(i);
      if (bareCount == null && !(item instanceof Sealed)) {
        bareCount = isForAWorker(queue);
      }
      if (item instanceof Sealed || (item != null && Boolean.TRUE.equals(bareCount))) {
        deposit = deposit == null ? new Deposit(queue, items) : deposit;
        deposit.parcels[i] = Parcels.queued(sender, Shelf.of(queue), item);
        OPEN.set(deposit);
      }
    }
    return deposit;
  }

  /** One that nobody has polled yet may be the outbox of a timer that has still to run. */
  private static boolean isForAWorker(Object queue) {
    return Author.of(QueueUsers.of(queue, Call.GIVE)) == Author.APPLICATION;
  }

  void end(boolean accepted) {
    if (depth > 0) {
      added += --depth == 0 && accepted ? 1 : 0;
      return;
    }
    OPEN.set(outer);
    for (int i = 0; i < parcels.length; i++) {
      Parcel parcel = parcels[i];
      if (parcel != null && (accepted || i < added)) {
        parcel.landed();
      } else if (parcel != null) {
        Parcels.turnedDown(items.get(i), parcel);
      }
    }
  }
}
