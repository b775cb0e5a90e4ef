package dev.pmesh.control.root;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the audit has counted in the time whose commits suspended roots may have lost.
 *
 * @param counts null if no warden answered
 */
record LostSpan(Instant since, List<Cell> cells, @Nullable FlowReport counts) {
  /** Counts are dated by their enforcers' clocks. */
  private static final Duration CLOCKS_DIFFER = Duration.ofHours(1);

  private static final Duration SILENCE = Duration.ofSeconds(1);

  static LostSpan read(Ledger ledger, Consensus consensus, Credentials credentials)
      throws IOException {
    Instant since = withMargin(ledger.wholeUntil());
    var cells = Directories.auditCells(ledger.view().directory());
    try (var audit = new AuditReader(credentials, () -> cells)) {
      audit.spareSilent(SILENCE);
      return new LostSpan(since, cells, new RollCall(consensus, credentials).flows(audit, since));
    } catch (StatusRuntimeException noWarden) {
      return new LostSpan(since, cells, null);
    }
  }

  /**
   * The counts of the cells that have turned up since a resume. Unless excused, all must answer.
   */
  static LostSpan ofLateCells(Ledger ledger, List<Cell> late, Credentials credentials)
      throws IOException {
    List<String> excused = ledger.view().directory().getAbsentWardensList();
    LostSpan span = new LostSpan(withMargin(ledger.wholeBeforeResumes()), late, null);
    LostSpan read = late.isEmpty() ? span : span.reread(credentials, excused);
    List<Cell> silent =
        read.silentCells().stream()
            .filter(cell -> Collections.disjoint(wardens(List.of(cell)), excused))
            .toList();
    if (!silent.isEmpty()) {
      throw new IOException("these wardens do not answer yet: " + wardens(silent));
    }
    return read;
  }

  /** With what the silent cells' wardens have, though they cannot tell that it is all. */
  LostSpan withWhatIsLeft(Credentials credentials) {
    return silentCells().isEmpty() ? this : reread(credentials, wardens(silentCells()));
  }

  private LostSpan reread(Credentials credentials, List<String> behind) {
    try (var audit = new AuditReader(credentials, () -> cells)) {
      audit.takeAsTheyAre(behind);
      audit.spareSilent(SILENCE);
      return new LostSpan(since, cells, audit.flows(since, RollCall.END));
    } catch (StatusRuntimeException noWarden) {
      return this;
    }
  }

  private static Instant withMargin(Instant time) {
    return Comparators.max(Instant.EPOCH, time.minus(CLOCKS_DIFFER));
  }

  /** Rejects a resume while a cell is silent, or if members' choices may be gone from the audit. */
  void requireKept(Ledger.View view, Policy resumed) throws IOException {
    if (!silentCells().isEmpty()) {
      throw new IOException(
          "what the roots may have lost is in the audit, which needs two wardens of each cell, and the third too if they have restarted without it. Start or replace those that are down among %s. Or resume with --without-audit, which takes what the others have"
              .formatted(wardens(silentCells())));
    }
    if (counts != null && hasExpired(view) && !resumed.rules().consent().names().isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "members' choices from %s until %s are past the audit's retention. Restore a newer backup. Or stop all services, resume with --without-audit, and import all choices before you start them"
                  .formatted(since, Instant.ofEpochMilli(counts.keptFromMillis())))
          .asRuntimeException();
    }
  }

  /** Whether part of a time that is known to be lost is past the audit's retention. */
  boolean hasExpired(Ledger.View view) {
    return view.suspended() && counts != null && counts.keptFromMillis() > 0;
  }

  /** Those whom a resume goes on without. Their cells are read when they return. */
  List<String> absentWardens() {
    return wardens(silentCells());
  }

  private static List<String> wardens(List<Cell> cells) {
    return cells.stream().flatMap(cell -> cell.wardens().stream()).map(Member::name).toList();
  }

  /** The cells that lack two wardens. */
  private List<Cell> silentCells() {
    return cells.stream()
        .filter(cell -> counts == null || !counts.completeness().hasAllOf(List.of(cell)))
        .toList();
  }

  /** A lost version may have let a peer have more than the backup's and the resumed one do. */
  Map<String, ByteString> peerMarks(Policy resumed) {
    return Maps.transformValues(
        PeerMarks.counted(resumed, counts == null ? List.of() : counts.total().flows()),
        label -> ByteString.copyFrom(label.encode()));
  }
}
