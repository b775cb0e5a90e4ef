package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.pmesh.audit.copies.Evidence;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.report.Observed;
import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.Adoption;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.Traces;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.ObservedReport;
import dev.pmesh.protocol.wire.ObservedRequest;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Has every enforcer report its counts, and then reads all that were ever reported. */
record RollCall(Consensus consensus, Credentials credentials) {
  /** Once answers have stopped coming for this long, the rest count as gaps. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private static final String DATABASES = "sql/";

  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Every running enforcer has a report this recent. */
  private static final Duration RECENT = Duration.ofSeconds(90);

  /** A report's time is by its enforcer's clock, which may be ahead. */
  static final Instant END = Instant.ofEpochMilli(Long.MAX_VALUE);

  /** Each flow that was let through before this call is in the result, or in one of its gaps. */
  Evidence take() throws IOException {
    consensus.write(Ledger.command().setRollCall(Empty.getDefaultInstance()));
    Ledger ledger = consensus.read();
    Directory directory = ledger.view().directory();
    History history = ledger.history();
    try (var audit = new AuditReader(credentials, () -> Directories.auditCells(directory))) {
      awaitAnswers(audit, directory.getRollCall());
      long founded = history.versions().get(0).getInfo().getCommittedMillis();
      Set<String> traces = ledger.labelKeys(Traces.PREFIX);
      Set<String> ofDatabases = new TreeSet<>(ledger.labelKeys(DATABASES));
      ofDatabases.addAll(ledger.valueKeys(DATABASES));
      Evidence evidence =
          Evidence.of(audit.flows(Instant.EPOCH, END), directory.getRollCall(), founded, traces)
              .withNames(ofDatabases);
      for (Search search : uncounted(ledger)) {
        List<AuditEvent> records = new ArrayList<>();
        Completeness answer = audit.search(search, found -> records.add(found.event()));
        evidence = evidence.with(records).doubting(answer);
      }
      return history.hasHoles()
          ? evidence.doubting("the control plane was once restored")
          : evidence;
    } catch (StatusRuntimeException e) {
      return Evidence.none(String.valueOf(e.getStatus().getDescription()));
    }
  }

  /** Calls the roll first, so that the counts reach up to this moment. */
  ObservedReport observed(ObservedRequest span) throws IOException {
    consensus.write(Ledger.command().setRollCall(Empty.getDefaultInstance()));
    Ledger ledger = consensus.read();
    Ledger.View view = ledger.view();
    try (var audit =
        AuditReader.across(credentials, () -> KnownCells.of(ledger.directoryWithDoubts()))) {
      awaitAnswers(audit, view.directory().getRollCall());
      return Observed.report(
          audit,
          view.policy(),
          Instant.ofEpochMilli(span.getFromMillis()),
          span.getToMillis() == 0 ? END : Instant.ofEpochMilli(span.getToMillis()));
    }
  }

  /** All counts from a time up to this moment. */
  FlowReport flows(AuditReader audit, Instant from) throws IOException {
    consensus.write(Ledger.command().setRollCall(Empty.getDefaultInstance()));
    awaitAnswers(audit, consensus.read().view().directory().getRollCall());
    return audit.flows(from, END);
  }

  /**
   * Finds the corrections, by the index of their declassifiers, and the adoptions of topics and
   * declared writes.
   */
  private static List<Search> uncounted(Ledger ledger) {
    Set<String> declassifiers = new TreeSet<>();
    ledger
        .history()
        .policies(Long.MAX_VALUE)
        .forEach(policy -> declassifiers.addAll(policy.rules().declassifiers().names()));
    List<Search> searches = new ArrayList<>();
    declassifiers.forEach(
        name -> searches.add(Search.ALL.kind(AuditEvent.Kind.CORRECTION).destination(name)));
    // This one reads the whole audit.
    if (!ledger.valueKeys(Adoption.REGISTRY_PREFIX).isEmpty()
        || !ledger.valueKeys(DATABASES).isEmpty()
        || !ledger.labelKeys(DATABASES).isEmpty()) {
      searches.add(Search.ALL.kind(AuditEvent.Kind.DECISION));
    }
    return searches;
  }

  private static void awaitAnswers(AuditReader audit, long rollCall) {
    long fewest = Long.MAX_VALUE;
    long end = System.nanoTime() + SILENCE.toNanos();
    while (fewest > 0 && System.nanoTime() - end < 0) {
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      long awaited = awaited(audit, rollCall);
      if (awaited < fewest) {
        fewest = awaited;
        end = System.nanoTime() + SILENCE.toNanos();
      }
    }
  }

  /** Wardens that have just started answer in a moment, so they are waited for as well. */
  private static long awaited(AuditReader audit, long rollCall) {
    Instant now = Instant.now();
    try {
      FlowReport recent = audit.flows(now.minus(RECENT), END);
      int wardens = Math.max(0, recent.completeness().unreached().size() - 1);
      return recent.awaited(rollCall, now.toEpochMilli()) + wardens;
    } catch (StatusRuntimeException noWarden) {
      return Long.MAX_VALUE;
    }
  }
}
