package dev.pmesh.tidewell.judge;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.checker.Evidence;
import dev.pmesh.checker.Provenance;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.tidewell.plan.RunClock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the audit and the stores say after a guarded run. It reads one enforcer's at a time. */
final class AuditEvidence implements Evidence {
  private static final int TRIES = 60;

  private final AuditReader reader;
  private final Touches touches;
  private final RunClock clock;
  private final Map<Long, Written> byIncarnation = new HashMap<>();
  private int triesLeft = TRIES;

  AuditEvidence(AuditReader reader, Touches touches, RunClock clock) {
    this.reader = reader;
    this.touches = touches;
    this.clock = clock;
  }

  @Override
  public boolean hasBlock(String auditId) {
    AuditId id = AuditId.parse(auditId);
    return written(id.incarnation()).blocks.get(Math.toIntExact(id.sequence()));
  }

  @Override
  public boolean dividesBatch(String auditId) {
    AuditId id = AuditId.parse(auditId);
    return written(id.incarnation()).divisions.get(Math.toIntExact(id.sequence()));
  }

  @Override
  public long declassifications(String declassifier, String reference) {
    List<String> parts = Splitter.on(' ').limit(2).splitToList(reference);
    return written(Long.parseLong(parts.get(0))).uses.count(declassifier + " " + parts.get(1));
  }

  @Override
  public Map<String, Provenance> alsoTouched(Set<String> references) {
    return touches.of(references);
  }

  @Override
  public Map<String, Members> members(Set<String> references) {
    return touches.members(references);
  }

  private Written written(long incarnation) {
    return byIncarnation.computeIfAbsent(incarnation, this::read);
  }

  /** Waits a while for wardens that are catching up. What is missing after that is unaudited. */
  private Written read(long incarnation) {
    while (true) {
      Written written = new Written();
      Completeness answer = reader.incarnation(incarnation, written::add);
      if (answer.complete() || triesLeft == 0) {
        return written;
      }
      triesLeft--;
      clock.sleep(0.5);
    }
  }

  private static final class Written {
    final BitSet blocks = new BitSet();
    final BitSet divisions = new BitSet();
    final Multiset<String> uses = HashMultiset.create();

    void add(AuditRecord record) {
      AuditEvent event = record.event();
      if (event.kind() == AuditEvent.Kind.DECLASSIFY) {
        uses.add(event.destination() + " " + event.reference());
      } else if (event.kind() == AuditEvent.Kind.BLOCK) {
        int number = Math.toIntExact(record.id().sequence());
        blocks.set(number);
        divisions.set(number, event.rule().equals(Gate.DIVIDING_RULE));
      }
    }
  }
}
