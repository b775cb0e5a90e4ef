package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Sealed;
import org.jspecify.annotations.Nullable;

/**
 * One item that awaited work has put in one queue. Whoever takes it receives it, or if it is
 * sealed, whoever opens it.
 */
public final class Parcel {
  final Shelf shelf;
  private final Takings ofSender;
  private final boolean sealed;
  private final boolean passedOn;

  /** Whether it goes back to the pool that it was borrowed from. */
  private final boolean returned;

  /** The thread that has taken it, while it is not opened. */
  volatile @Nullable Thread holder;

  private volatile boolean landed;
  private volatile Runnable receipt = () -> {};

  private Parcel(Shelf shelf, Object item, Takings ofSender) {
    this.shelf = shelf;
    this.ofSender = ofSender;
    this.sealed = item instanceof Sealed;
    this.passedOn = ofSender.hasReceived(item);
    this.returned = shelf.endLoan(item) && ofSender.mayReturnTo(shelf);
  }

  static Parcel send(Errand.Sender sender, Shelf shelf, Object item) {
    Parcel parcel = new Parcel(shelf, item, sender.takings());
    parcel.receipt = sender.queued(parcel);
    shelf.add(item, parcel);
    return parcel;
  }

  /** This thread's work answers for it from now on. */
  void receive(Object item) {
    if (!isStored()) {
      receipt.run();
      Turn.took(shelf);
      if (Errand.owner() instanceof Errand.Sender receiver) {
        receiver.takings().received(shelf, item);
      }
    }
  }

  /** Its queue has turned it down, so it is its sender's again. */
  void giveBack() {
    receipt.run();
  }

  /** Its queue has accepted it. */
  public void landed() {
    landed = true;
  }

  boolean hasLanded() {
    return landed;
  }

  public boolean isSealed() {
    return sealed;
  }

  /** Whether it is no work. Only a borrowed object that goes back to its pool is none. */
  public boolean isStored() {
    return !sealed && returned;
  }

  /**
   * Whether it may stand for what its sender has received. A new item in the queue that those came
   * from does not, or senders that each empty a queue and add one would form an endless chain.
   */
  public boolean carriesOn() {
    return passedOn || !ofSender.hasWorkFrom(shelf);
  }
}
