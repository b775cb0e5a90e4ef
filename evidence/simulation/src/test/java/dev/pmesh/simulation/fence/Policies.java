package dev.pmesh.simulation.fence;

import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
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

  private record Key(long version, int allowed) {}

  /** Shared by all runs, as parsing would take most of their time. Policies are immutable. */
  private static final Map<Key, Policy> PARSED = new ConcurrentHashMap<>();

  private static final List<Label> LABELS =
      IntStream.range(0, FLOWS).mapToObj(flow -> of(1, ALL).label(List.of("c" + flow))).toList();

  private Policies() {}

  static Command change(Policy current, long number, int allowed, boolean resume) {
    Policy next = of(number, allowed);
    NewVersion.Builder version =
        NewVersion.newBuilder()
            .setResume(resume)
            .setReplaces(current.version())
            .setDelta(ByteString.copyFrom(next.deltaFrom(current)));
    version.getInfoBuilder().setVersion(next.version());
    return Ledger.command().setVersion(version).build();
  }

  static boolean allows(Policy policy, int flow) {
    return policy.destination("sink").check(LABELS.get(flow)) == Verdict.ALLOW;
  }

  static int allowed(Policy policy) {
    return IntStream.range(0, FLOWS).filter(flow -> allows(policy, flow)).map(f -> 1 << f).sum();
  }

  private static Policy of(long version, int allowed) {
    Key key = new Key(version, allowed);
    if (!PARSED.containsKey(key)) {
      PARSED.put(key, (version == 1 ? Policy.EMPTY : of(version - 1, ALL)).next(text(allowed)));
    }
    return PARSED.get(key);
  }

  private static String text(int allowed) {
    return IntStream.range(0, FLOWS)
        .mapToObj(f -> "c" + f + ": {owner: o, allow: [" + purpose(allowed, f) + "]}")
        .collect(
            Collectors.joining(
                ", ",
                "{purposes: [ads, safety], categories: {",
                "}, destinations: {sink: {kind: sink, purposes: [ads]}}}"));
  }

  private static String purpose(int allowed, int flow) {
    return (allowed & (1 << flow)) != 0 ? "ads" : "safety";
  }
}
