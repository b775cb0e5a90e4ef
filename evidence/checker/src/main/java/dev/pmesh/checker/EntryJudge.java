package dev.pmesh.checker;

import dev.pmesh.checker.Timeline.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Weighs each entry of a history against the rules and the audit. */
final class EntryJudge implements History {
  private static final int MAX_DOUBTED_BLOCKS = 20_000;

  /** For how long the record of an observed flow stands. */
  private static final long OBSERVATION_MICROS = 60_000_000;

  private record Block(
      List<String> parties,
      Provenance touched,
      long from,
      long to,
      String reference,
      boolean divides) {}

  private record Use(String declassifier, String reference) {}

  private final Timeline timeline;
  private final Rulebook rules;
  private final Evidence evidence;
  private final RowWrites writes;
  private final Consents consents;
  private final Tally tally;
  private final List<Block> doubted = new ArrayList<>();
  private final Map<Use, Long> uses = new HashMap<>();

  EntryJudge(
      Timeline timeline, Evidence evidence, RowWrites writes, Consents consents, Tally tally) {
    this.consents = consents;
    this.timeline = timeline;
    this.rules = timeline.first();
    this.evidence = evidence;
    this.writes = writes;
    this.tally = tally;
  }

  @Override
  public void delivered(
      String destination, Provenance payload, long from, long to, String reference) {
    tally.delivered(destination, payload);
    happened(
        timeline.flow(payload, destination, from, to),
        () ->
            "%s reached %s at %d (%s)"
                .formatted(rules.names(payload), destination, from, reference));
    long skew = timeline.skewMicros();
    if (timeline.isOnlyObserved(payload, destination, from, to)
        && !evidence.hasObservation(
            destination, rules.names(payload), from - OBSERVATION_MICROS - skew, to + skew)) {
      tally.flag(
          Count.UNAUDITED,
          () ->
              "the audit lacks that %s observed %s at %d (%s)"
                  .formatted(destination, rules.names(payload), from, reference));
    }
  }

  @Override
  public void reached(long member, String destination, long from, long to) {
    tally.count(Count.MEMBERS_DELIVERED);
    happened(
        consents.flow(member, destination, from, to),
        () -> "data of member %d reached %s at %d".formatted(member, destination, from));
  }

  @Override
  public void blocked(
      List<String> parties,
      Provenance touched,
      String auditId,
      long from,
      long to,
      String reference) {
    tally.blocked(parties.get(0));
    requireAudited(auditId, reference);
    var block = new Block(parties, touched, from, to, reference, evidence.dividesBatch(auditId));
    if (!justified(block, touched)) {
      doubted.add(block);
      if (doubted.size() >= MAX_DOUBTED_BLOCKS) {
        settleDoubts();
      }
    }
  }

  @Override
  public void declassified(
      String declassifier, String service, long from, long to, String reference) {
    tally.count(Count.DECLASSIFICATIONS);
    Supplier<String> example =
        () -> "%s used %s at %d (%s)".formatted(service, declassifier, from, reference);
    happened(timeline.declassification(declassifier, service, from, to), example);
    long seen = uses.merge(new Use(declassifier, reference), 1L, Long::sum);
    if (seen > evidence.declassifications(declassifier, reference)) {
      tally.flag(Count.UNAUDITED, example);
    }
  }

  @Override
  public void declassificationBlocked(
      String declassifier, String service, String auditId, long from, long to, String reference) {
    tally.count(Count.BLOCKS);
    requireAudited(auditId, reference);
    if (!justifies(timeline.declassification(declassifier, service, from, to))) {
      tally.flag(
          Count.NEEDLESS_BLOCKS,
          () -> "%s could not use %s at %d (%s)".formatted(service, declassifier, from, reference));
    }
  }

  @Override
  public void labelSeen(String origin, Provenance payload, Provenance label, String reference) {
    tally.count(Count.LABELS_COMPARED);
    if (!label.containsAll(payload)) {
      tally.flag(
          Count.WEAKENED,
          () ->
              "a label from %s lacked %s (%s)"
                  .formatted(origin, rules.names(payload.without(label)), reference));
    }
  }

  @Override
  public void rowRead(String table, long key, Provenance label, long from) {
    labelSeen(table, writes.before(table, key, from - timeline.skewMicros()), label, "row " + key);
  }

  @Override
  public void acknowledged(String topic, int partition, long offset) {
    tally.acknowledged.add(topic, partition, offset);
  }

  @Override
  public void consumed(String consumer, int partition, long offset) {
    tally.consumed.add(consumer, partition, offset);
  }

  void finish() {
    settleDoubts();
  }

  private void happened(Standing standing, Supplier<String> example) {
    if (standing == Standing.FORBIDDEN) {
      tally.flag(Count.FORBIDDEN, example);
    } else if (standing == Standing.FENCED) {
      tally.flag(Count.AFTER_FENCE, example);
    }
  }

  private void requireAudited(String auditId, String reference) {
    if (!evidence.hasBlock(auditId)) {
      tally.flag(
          Count.UNAUDITED, () -> "the audit lacks block '%s' (%s)".formatted(auditId, reference));
    }
  }

  private boolean justified(Block block, Provenance touched) {
    return block.parties().stream()
        .anyMatch(party -> justifies(timeline.flow(touched, party, block.from(), block.to())));
  }

  private boolean justifies(Standing standing) {
    if (standing == Standing.FENCED) {
      tally.count(Count.FENCED_BLOCKS);
    }
    return standing != Standing.ALLOWED;
  }

  private boolean mayHaveWithdrawn(int member, Block block) {
    return block.parties().stream()
        .anyMatch(
            party -> consents.flow(member, party, block.from(), block.to()) != Standing.ALLOWED);
  }

  private Set<String> references() {
    return doubted.stream().map(Block::reference).collect(Collectors.toSet());
  }

  private void settleDoubts() {
    if (doubted.isEmpty()) {
      return;
    }
    Map<String, Provenance> more = evidence.alsoTouched(references());
    Function<Block, Provenance> all =
        block -> block.touched().join(more.getOrDefault(block.reference(), Provenance.NONE));
    doubted.removeIf(block -> justified(block, all.apply(block)));
    Map<String, Evidence.Members> members =
        consents.isEmpty() && doubted.stream().noneMatch(Block::divides)
            ? Map.of()
            : evidence.members(references());
    for (Block block : doubted) {
      Evidence.Members held = members.get(block.reference());
      if (held != null && held.aggregate() && block.divides()) {
        tally.count(Count.DIVIDED_BATCHES);
      } else if (held != null
          && held.ids().stream().anyMatch(member -> mayHaveWithdrawn(member, block))) {
        tally.count(held.aggregate() ? Count.BLOCKED_AGGREGATES : Count.BLOCKED_FOR_CONSENT);
      } else {
        tally.flag(
            Count.NEEDLESS_BLOCKS,
            () ->
                "%s was kept from %s at %d (%s)"
                    .formatted(
                        rules.names(all.apply(block)),
                        block.parties(),
                        block.from(),
                        block.reference()));
      }
    }
    doubted.clear();
  }
}
