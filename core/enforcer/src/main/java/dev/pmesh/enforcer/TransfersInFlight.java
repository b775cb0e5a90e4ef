package dev.pmesh.enforcer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The transfers in flight, in a fixed table where threads seldom meet. */
final class TransfersInFlight {
  private static final int SLOTS = 4096;

  private final AtomicReferenceArray<Slot> slots = new AtomicReferenceArray<>(SLOTS);

  /** A slot claimed for the caller, or null if all are taken. A thread tries its own slot first. */
  @Nullable Slot claim() {
    Slot own = slot((int) Thread.currentThread().getId());
    return own.claim() ? own : claimAny();
  }

  private @Nullable Slot claimAny() {
    int first = ThreadLocalRandom.current().nextInt(SLOTS);
    for (int probe = 0; probe < SLOTS; probe++) {
      Slot slot = slot(first + probe);
      if (slot.claim()) {
        return slot;
      }
    }
    return null;
  }

  private Slot slot(int hash) {
    int index = hash & (SLOTS - 1);
    if (slots.get(index) == null) {
      slots.compareAndSet(index, null, Slot.create());
    }
    return slots.get(index);
  }

  /**
   * A condition that holds once each transfer now in flight has ended or is allowed by the rule.
   * Later transfers do not count: they are checked under the policy that is held already.
   */
  BooleanSupplier drained(Slot.Rule rule) {
    List<Occupant> waiting = new ArrayList<>();
    for (int index = 0; index < SLOTS; index++) {
      Slot slot = slots.get(index);
      long ticket = slot == null ? Slot.NO_TICKET : slot.ticket();
      if (slot != null && ticket != Slot.NO_TICKET) {
        waiting.add(new Occupant(slot, ticket));
      }
    }
    return () -> {
      waiting.removeIf(occupant -> !occupant.slot.delays(occupant.ticket, rule));
      return waiting.isEmpty();
    };
  }

  private record Occupant(Slot slot, long ticket) {}
}
