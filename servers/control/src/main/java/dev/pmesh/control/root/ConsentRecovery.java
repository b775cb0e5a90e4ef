package dev.pmesh.control.root;

import com.google.common.collect.Lists;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Gives roots that went back in time the members' choices that they lost, from the audit. */
final class ConsentRecovery {
  /** A choice is recorded before its commit, and by the clock of any root. */
  private static final long SLACK_MILLIS = Duration.ofHours(1).toMillis();

  private final Consensus consensus;
  private final Credentials credentials;
  private long doneAfter = -1;
  private int found;

  ConsentRecovery(Consensus consensus, Credentials credentials) {
    this.consensus = consensus;
    this.credentials = credentials;
  }

  /**
   * Call it before a policy is committed. It is due at a resume, or else once a policy uses consent
   * again. Gives notes for the admin.
   *
   * @throws IOException if part of the audit does not answer
   */
  synchronized List<String> recover(Ledger ledger, Policy next) throws IOException {
    boolean used = ledger.inForce().consent().isUsed();
    boolean wanted = !next.rules().consent().names().isEmpty();
    if (!(ledger.view().suspended()
        ? (used || wanted)
        : (wanted && !used && ledger.history().hasHoles()))) {
      return List.of();
    }
    long restored = ledger.view().directory().getRestored();
    if (doneAfter != restored) {
      // It may outlast the call, whose next attempt then finds it done.
      Context callers = Context.ROOT.attach();
      try {
        List<StampedChoice> choices = recorded(ledger);
        for (List<StampedChoice> some : Lists.partition(choices, StampedChoices.LARGEST_BATCH)) {
          var batch = ChoiceBatch.newBuilder().addAllChoices(some).setRecovered(true);
          consensus.write(Ledger.command().setChoices(batch));
        }
        found = choices.size();
        doneAfter = restored;
      } finally {
        Context.ROOT.detach(callers);
      }
    }
    return List.of("Members' choices taken again from the audit: " + found);
  }

  private List<StampedChoice> recorded(Ledger ledger) throws IOException {
    var commits =
        ledger.history().versions().stream()
            .takeWhile(
                version -> ledger.inForce().consent().isUsed() || !History.followsAHole(version))
            .mapToLong(version -> version.getInfo().getCommittedMillis())
            .summaryStatistics();
    long known = Math.max(commits.getMax(), ledger.consentMillis());
    Instant from = Instant.ofEpochMilli(Math.max(commits.getMin(), known - SLACK_MILLIS));
    List<Cell> cells = Directories.auditCells(ledger.view().directory());
    List<StampedChoice> choices = new ArrayList<>();
    try (var audit = new AuditReader(credentials, () -> cells)) {
      Completeness answer =
          audit.search(
              Search.ALL.kind(AuditEvent.Kind.CONSENT).from(from),
              found -> choices.add(StampedChoices.of(found.event())));
      for (Cell cell : cells) {
        // Each record is on two wardens of its cell.
        if (cell.wardens().stream()
                .map(Member::name)
                .filter(answer.unreached()::containsKey)
                .count()
            > 1) {
          throw new IOException("members' later choices are in the audit, which is " + answer);
        }
      }
    }
    long horizon = ledger.consentHorizon();
    choices.removeIf(choice -> choice.getStamp() <= horizon);
    choices.sort(StampedChoices.ORDER);
    return choices;
  }
}
