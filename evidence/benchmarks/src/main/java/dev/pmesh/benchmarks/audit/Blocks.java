package dev.pmesh.benchmarks.audit;

import static java.util.stream.Collectors.joining;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Forbidden transfers that follow from a number, so that each can be checked when read back. */
final class Blocks {
  private static final int CATEGORIES = 32;

  static final Policy POLICY =
      Policy.EMPTY.next(
          """
          purposes: [matchmaking, ads]
          destinations:
            "gateway*": {kind: service, carrier: true}
            "ads*": {kind: sink, purposes: [ads]}
          categories:
            city: {owner: geo, allow: ["*"]}
          """
              + IntStream.range(0, CATEGORIES)
                  .mapToObj(i -> "  faith" + i + ": {owner: privacy, allow: [matchmaking]}\n")
                  .collect(joining()));

  private static final List<Label> LABELS =
      IntStream.range(0, CATEGORIES)
          .mapToObj(i -> POLICY.label(List.of("city", "faith" + i)))
          .toList();

  private Blocks() {}

  static Label label(long number) {
    return LABELS.get((int) (scramble(number) >>> 33) % CATEGORIES);
  }

  /** As long and as incompressible as a real request id. */
  static String reference(long number) {
    return HexFormat.of().toHexDigits(scramble(number));
  }

  static AuditEvent event(long number, String destination) {
    Label label = label(number);
    return new AuditEvent(
        AuditEvent.Kind.BLOCK,
        label,
        "gateway",
        destination,
        "categories/faith",
        1,
        reference(number),
        List.of(new AuditEvent.Entry("profiles", label)),
        1);
  }

  private static long scramble(long number) {
    return (number + 1) * 0x9E3779B97F4A7C15L;
  }
}
