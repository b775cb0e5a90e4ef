package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.List;

/** Opens the real {@link RecordedChoices} to the simulation. */
public final class Replaying {
  private final RecordedChoices choices;

  public Replaying(Ledger ledger) {
    choices = new RecordedChoices(ledger);
  }

  public void add(AuditEvent event, long millis) {
    choices.add(StampedChoices.of(event), choices.isOwn(event, millis));
  }

  public List<StampedChoice> toReplay() {
    return choices.toReplay();
  }

  public List<StampedChoice> toUphold(Ledger replayed) {
    return choices.toUphold(replayed);
  }
}
