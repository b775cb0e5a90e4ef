package dev.pmesh.simulation.fence;

import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.NewVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Real policies over a few flows. A set of flows is a mask, with a bit for each that is allowed.
 */
final class Policies {
  static final int FLOWS = 4;
  static final int ALL = (1 << FLOWS) - 1;

  private record Key(long version, int allowed, boolean consenting) {}

  /** Shared by all runs, as parsing would take most of their time. Policies are immutable. */
  private static final Map<Key, Policy> PARSED = new ConcurrentHashMap<>();

  private static final List<Label> LABELS =
      IntStream.range(0, FLOWS).mapToObj(Policies::label).toList();

  private Policies() {}

  static Command change(
      Policy current, long number, int allowed, boolean resume, boolean consenting) {
    Policy next = of(number, allowed, consenting);
    NewVersion.Builder version =
        NewVersion.newBuilder()
            .setResume(resume)
            .setReplaces(current.version())
            .setDelta(ByteString.copyFrom(next.deltaFrom(current)));
    version.getInfoBuilder().setVersion(next.version());
    return Ledger.command().setVersion(version).build();
  }

  /** Each flow is the data of the member with its number. */
  private static Label label(int flow) {
    Policy policy = of(1, ALL, true).inForce(1, Choices.NONE);
    return policy.label(List.of("c" + flow)).about(policy.consent().of(flow));
  }

  static Command choose(long stamp, int allowed) {
    ChoiceBatch.Builder batch = ChoiceBatch.newBuilder();
    for (int flow = 0; flow < FLOWS; flow++) {
      var action = (allowed & (1 << flow)) != 0 ? Choice.Action.GRANT : Choice.Action.WITHDRAW;
      batch.addChoices(StampedChoices.of(new Choice(flow, action, "ads"), stamp));
    }
    return Ledger.command().setChoices(batch).build();
  }

  static boolean allows(Policy policy, int flow) {
    return policy.destination("sink").check(LABELS.get(flow)) == Verdict.ALLOW;
  }

  static int allowed(Policy policy) {
    return IntStream.range(0, FLOWS).filter(flow -> allows(policy, flow)).map(f -> 1 << f).sum();
  }

  private static Policy of(long version, int allowed, boolean consenting) {
    Key key = new Key(version, allowed, consenting);
    if (!PARSED.containsKey(key)) {
      PARSED.put(
          key,
          (version == 1 ? Policy.EMPTY : of(version - 1, ALL, consenting))
              .next(text(allowed, consenting)));
    }
    return PARSED.get(key);
  }

  private static String text(int allowed, boolean consenting) {
    return IntStream.range(0, FLOWS)
        .mapToObj(f -> "c" + f + ": {owner: o, allow: [" + purpose(allowed, f) + "]}")
        .collect(
            Collectors.joining(
                ", ",
                "{purposes: [ads, safety], "
                    + (consenting ? "consent: {ads: opt_out}, " : "")
                    + "categories: {",
                "}, destinations: {sink: {kind: sink, purposes: [ads]}}}"));
  }

  private static String purpose(int allowed, int flow) {
    return (allowed & (1 << flow)) != 0 ? "ads" : "safety";
  }
}
