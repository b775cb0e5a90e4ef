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
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives roots that went back in time the members' choices that they lost, from the audit. */
final class ConsentRecovery {

  private final Consensus consensus;
  private final Credentials credentials;
  private @Nullable Occasion done;
  private int found;

  private record Occasion(long restored, long stretch, List<Cell> present) {}

  ConsentRecovery(Consensus consensus, Credentials credentials) {
    this.consensus = consensus;
    this.credentials = credentials;
  }

  /**
   * Call it before a resume is committed. Gives notes for the admin.
   *
   * @param absent wardens whose cells give what they can now, and are read again when they return
   * @throws IOException if another cell does not answer
   */
  synchronized List<String> atResume(Ledger ledger, Policy next, List<String> absent)
      throws IOException {
    return ledger.inForce().consent().isUsed() || usesConsent(next)
        ? recover(ledger, absent)
        : List.of();
  }

  /** The same for any other change. It is due once a policy uses consent again after a resume. */
  synchronized List<String> atChange(Ledger ledger, Policy next) throws IOException {
    return usesConsent(next) && !ledger.inForce().consent().isUsed() && ledger.history().hasHoles()
        ? recover(ledger, ledger.view().directory().getAbsentWardensList())
        : List.of();
  }

  private static boolean usesConsent(Policy policy) {
    return !policy.rules().consent().names().isEmpty();
  }

  private List<String> recover(Ledger ledger, List<String> absent) throws IOException {
    Directory directory = ledger.view().directory();
    Occasion now =
        new Occasion(
            directory.getRestored(),
            directory.getStretches().getCurrent(),
            present(directory, absent));
    if (!now.equals(done)) {
      // It may outlast the call, whose next attempt then finds it done.
      Context callers = Context.ROOT.attach();
      try {
        found = replay(ledger, absent);
        done = now;
      } finally {
        Context.ROOT.detach(callers);
      }
    }
    return List.of("Members' choices taken again from the audit: " + found);
  }

  /** Recovers the choices and the peers' marks in cells that have turned up after the resume. */
  synchronized void readLateCells(Ledger ledger) throws IOException {
    Directory directory = ledger.view().directory();
    List<String> unread = directory.getUnreadCellsList();
    if (!unread.isEmpty()) {
      if (ledger.inForce().consent().isUsed()) {
        replay(ledger, directory.getAbsentWardensList());
      }
      List<Cell> late =
          Directories.auditCells(directory).stream()
              .filter(cell -> unread.contains(cell.name()))
              .toList();
      consensus.write(
          Ledger.command()
              .setChoices(ChoiceBatch.newBuilder().setRecovered(true).addAllReadCells(unread))
              .putAllPeerMarks(
                  LostSpan.ofLateCells(ledger, late, credentials)
                      .peerMarks(ledger.view().policy())));
    }
  }

  private static List<Cell> present(Directory directory, List<String> absent) {
    return Directories.auditCells(directory).stream()
        .filter(cell -> cell.wardens().stream().noneMatch(warden -> absent.contains(warden.name())))
        .toList();
  }

  private int replay(Ledger ledger, List<String> absent) throws IOException {
    RecordedChoices singles = new RecordedChoices(ledger);
    List<PackedChoices> lists = recorded(ledger, absent, singles).sift();
    int count = commit(singles.toReplay()) + commit(singles.toUphold(consensus.read()));
    // Last, as these make the roots doubt the grants with lower stamps.
    for (List<PackedChoices> some : PackedLists.batches(lists)) {
      var batch = ChoiceBatch.newBuilder().addAllPacked(some).setRecovered(true);
      consensus.write(Ledger.command().setChoices(batch));
    }
    return count + lists.stream().mapToInt(PackedLists::size).sum();
  }

  private int commit(List<StampedChoice> choices) throws IOException {
    for (List<StampedChoice> some : Lists.partition(choices, StampedChoices.LARGEST_BATCH)) {
      var batch = ChoiceBatch.newBuilder().addAllChoices(some).setRecovered(true);
      consensus.write(Ledger.command().setChoices(batch));
    }
    return choices.size();
  }

  /** It reads records of any time, since those are dated by the clock of any root. */
  private RecordedImports recorded(Ledger ledger, List<String> absent, RecordedChoices singles)
      throws IOException {
    RecordedImports choices = new RecordedImports(ledger, singles);
    Directory directory = ledger.view().directory();
    List<Cell> needed = present(directory, absent);
    try (var audit = new AuditReader(credentials, () -> Directories.auditCells(directory))) {
      audit.takeAsTheyAre(absent);
      Completeness answer =
          audit.search(
              Search.ALL.kind(AuditEvent.Kind.CONSENT),
              found -> {
                choices.add(found.event(), found.time().toEpochMilli());
                return true;
              });
      if (!answer.hasAllOf(needed)) {
        throw new IOException("members' later choices are in the audit, which is " + answer);
      }
    } catch (StatusRuntimeException noWarden) {
      if (!needed.isEmpty()) {
        throw noWarden;
      }
    }
    return choices;
  }
}
