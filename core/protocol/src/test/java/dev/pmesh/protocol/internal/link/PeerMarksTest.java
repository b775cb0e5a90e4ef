package dev.pmesh.protocol.internal.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerMarksTest {
  private static final String TEXT =
      """
      purposes: [ads]
      categories:
        city: {owner: geo, allow: [ads]}
      destinations:
        partner: {kind: sink, purposes: [ads], stateless: true}
      """;
  private static final Policy BEFORE = Policy.EMPTY.next(TEXT);
  private static final Label ADMITTED = BEFORE.label(List.of("city"), List.of("ads"));

  @Test
  void aTighteningNotesWhatAStatelessPeerWasAllowedUntilThen() {
    Policy tighter = BEFORE.next(TEXT.replace("allow: [ads]", "allow: []"));
    assertThat(PeerMarks.atChange(BEFORE, tighter, Map.of()))
        .containsOnly(entry("unnoted/0/partner", ADMITTED));
  }

  @Test
  void aPeerThatBeginsToRememberCountsAsHoldingThat() {
    Policy remembering = BEFORE.next(TEXT.replace(", stateless: true", ""));
    assertThat(PeerMarks.atChange(BEFORE, remembering, Map.of()))
        .containsOnly(
            entry("unnoted/0/partner", ADMITTED), entry("peers/sent/0/partner", ADMITTED));
  }
}
