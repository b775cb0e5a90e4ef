package dev.pmesh.simulation.audit;

import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import dev.pmesh.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Judges a run by what writers were told and what queries found. */
final class AuditChecker {
  private record Confirmed(AuditId id, String reference, long at) {
    boolean isIn(Map<AuditId, String> found) {
      return reference.equals(found.get(id));
    }
  }

  private final World world;
  private final List<Confirmed> confirmed = new ArrayList<>();
  private boolean fullAnswersExpected;

  AuditChecker(World world) {
    this.world = world;
  }

  void confirmed(Node writer, AuditId id, String reference) {
    confirmed.add(new Confirmed(id, reference, world.now()));
    writer.log(id::toString);
    writer.mark(Mark.RECORD_CONFIRMED);
  }

  /** A query that every warden answered must show all that was confirmed before it was asked. */
  void completeQuery(long askedAt, Map<AuditId, String> found) {
    missing(askedAt, found)
        .ifPresent(id -> world.fail("missing record: a complete query lacks " + id));
  }

  /** Holds in a run with one cell, until a second disk goes bad. */
  void expectFullAnswers(boolean expected) {
    fullAnswersExpected = expected;
  }

  /** A warden answers only when it has caught up with all that was confirmed before it started. */
  void answered(Node warden, long startedAt, Map<AuditId, String> found) {
    if (fullAnswersExpected) {
      missing(startedAt, found)
          .ifPresent(
              id -> world.fail("missing record: " + warden.address() + " answered without " + id));
    }
  }

  /** The first record that was confirmed before a time and is not among those found. */
  Optional<AuditId> missing(long before, Map<AuditId, String> found) {
    return confirmed.stream()
        .filter(record -> record.at < before && !record.isIn(found))
        .map(Confirmed::id)
        .findFirst();
  }
}
