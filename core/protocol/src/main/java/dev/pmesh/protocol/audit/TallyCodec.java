package dev.pmesh.protocol.audit;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.protocol.audit.wire.Counts;
import dev.pmesh.protocol.audit.wire.Flow;
import java.util.ArrayList;
import java.util.List;

/** Converts a tally to and from its dictionary-coded message. */
public final class TallyCodec {
  private static final int MAX_FLOW_BYTES = 53;
  private static final int MAX_POSITION_BYTES = 3;

  private TallyCodec() {}

  /** Encodes as many flows as fit in about {@code maxBytes}, and adds the rest to uncounted. */
  public static Counts encode(Tally tally, int maxBytes) {
    Vocabulary vocabulary = new Vocabulary();
    Counts.Builder counts = Counts.newBuilder();
    long uncounted = tally.uncounted();
    long flowBytes = 0;
    for (FlowCount flow : tally.flows()) {
      if (vocabulary.bytes() + flowBytes > maxBytes) {
        uncounted += flow.count();
        continue;
      }
      flowBytes += MAX_FLOW_BYTES + (long) flow.through().size() * MAX_POSITION_BYTES;
      Flow.Builder encoded =
          Flow.newBuilder()
              .setSource(vocabulary.names.positionOf(flow.source()))
              .addAllThrough(flow.through().stream().map(vocabulary.names::positionOf).toList())
              .setDestination(vocabulary.names.positionOf(flow.destination()))
              .setLabel(vocabulary.labels.positionOf(flow.label()))
              .setOutcome(flow.outcome().name())
              .setCount(flow.count());
      Integer meaning = flow.meaning();
      counts.addFlows(meaning == null ? encoded : encoded.setMeaning(meaning));
    }
    return counts
        .addAllNames(vocabulary.names.encoded())
        .addAllLabels(vocabulary.labels.encoded())
        .setFromMillis(tally.fromMillis())
        .setToMillis(tally.toMillis())
        .setPolicyVersion(tally.policyVersion())
        .setRollCall(tally.rollCall())
        .setFirstVersion(tally.firstVersion())
        .setUncounted(uncounted)
        .putAllRefusals(tally.refusals())
        .build();
  }

  /**
   * Decodes a tally.
   *
   * @throws IllegalArgumentException if the message is malformed
   */
  public static Tally decode(Counts counts) {
    try {
      List<Label> labels = Vocabulary.decode(counts.getLabelsList());
      List<FlowCount> flows = new ArrayList<>();
      for (Flow flow : counts.getFlowsList()) {
        flows.add(
            new FlowCount(
                counts.getNames(flow.getSource()),
                flow.getThroughList().stream().map(counts::getNames).toList(),
                counts.getNames(flow.getDestination()),
                labels.get(flow.getLabel()),
                FlowCount.Outcome.valueOf(flow.getOutcome()),
                flow.getCount(),
                flow.hasMeaning() ? flow.getMeaning() : null));
      }
      return new Tally(
          counts.getFromMillis(),
          counts.getToMillis(),
          counts.getPolicyVersion(),
          flows,
          counts.getUncounted(),
          counts.getRefusalsMap(),
          counts.getRollCall(),
          counts.getFirstVersion());
    } catch (IndexOutOfBoundsException | LabelFormatException e) {
      throw new IllegalArgumentException("malformed tally: " + e.getMessage(), e);
    }
  }
}
