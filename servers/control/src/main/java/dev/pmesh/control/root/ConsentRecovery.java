package dev.pmesh.control.root;

import com.google.common.collect.Lists;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Context;
import java.io.IOException;
import java.util.List;

/** Gives roots that went back in time the members' choices that they lost, from the audit. */
final class ConsentRecovery {

  private final Consensus consensus;
  private final Credentials credentials;
  private long doneAfter = -1;
  private int found;
  private List<Cell> doneWith = List.of();

  ConsentRecovery(Consensus consensus, Credentials credentials) {
    this.consensus = consensus;
    this.credentials = credentials;
  }

  /**
   * Call it before a policy is committed. It is due at a resume, or else once a policy uses consent
   * again. Gives notes for the admin.
   *
   * @param absent wardens whose cells are read when they return
   * @throws IOException if part of the audit does not answer
   */
  synchronized List<String> recover(Ledger ledger, Policy next, List<String> absent)
      throws IOException {
    boolean used = ledger.inForce().consent().isUsed();
    boolean wanted = !next.rules().consent().names().isEmpty();
    if (!(ledger.view().suspended()
        ? (used || wanted)
        : (wanted && !used && ledger.history().hasHoles()))) {
      return List.of();
    }
    List<Cell> cells =
        present(
            ledger.view().directory(),
            ledger.view().suspended() ? absent : ledger.view().directory().getAbsentWardensList());
    long restored = ledger.view().directory().getRestored();
    if (doneAfter != restored || !doneWith.equals(cells)) {
      // It may outlast the call, whose next attempt then finds it done.
      Context callers = Context.ROOT.attach();
      try {
        found = replay(ledger, cells);
        doneWith = cells;
        doneAfter = restored;
      } finally {
        Context.ROOT.detach(callers);
      }
    }
    return List.of("Members' choices taken again from the audit: " + found);
  }

  /** Recovers the choices in cells that have turned up only after the resume. */
  synchronized void readLateCells(Ledger ledger) throws IOException {
    Directory directory = ledger.view().directory();
    if (directory.getUnreadCellsCount() > 0) {
      if (ledger.inForce().consent().isUsed()) {
        replay(ledger, present(directory, directory.getAbsentWardensList()));
      }
      commit(ChoiceBatch.newBuilder().addAllReadCells(directory.getUnreadCellsList()));
    }
  }

  private static List<Cell> present(Directory directory, List<String> absent) {
    return Directories.auditCells(directory).stream()
        .filter(cell -> cell.wardens().stream().noneMatch(warden -> absent.contains(warden.name())))
        .toList();
  }

  private int replay(Ledger ledger, List<Cell> cells) throws IOException {
    if (cells.isEmpty()) {
      return 0;
    }
    RecordedChoices recorded = recorded(cells, ledger);
    return commit(recorded.toReplay()) + commit(recorded.toUphold(consensus.read()));
  }

  private int commit(List<StampedChoice> choices) throws IOException {
    for (List<StampedChoice> some : Lists.partition(choices, StampedChoices.LARGEST_BATCH)) {
      commit(ChoiceBatch.newBuilder().addAllChoices(some));
    }
    return choices.size();
  }

  private void commit(ChoiceBatch.Builder batch) throws IOException {
    consensus.write(Ledger.command().setChoices(batch.setRecovered(true)));
  }

  /** It reads records of any time, since those are dated by the clock of any root. */
  private RecordedChoices recorded(List<Cell> cells, Ledger ledger) throws IOException {
    RecordedChoices choices = new RecordedChoices(ledger);
    try (var audit = new AuditReader(credentials, () -> cells)) {
      Completeness answer =
          audit.search(
              Search.ALL.kind(AuditEvent.Kind.CONSENT),
              found -> {
                choices.add(found.event(), found.time().toEpochMilli());
                return true;
              });
      if (!answer.hasAllOf(cells)) {
        throw new IOException("members' later choices are in the audit, which is " + answer);
      }
    }
    return choices;
  }
}
