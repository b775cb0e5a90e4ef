package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessLabelTest {
  private static final String TEXT =
      """
      purposes: [ads, product]
      categories: {profile: {owner: product, allow: ["*"]}}
      destinations: {ads: {kind: sink, purposes: [ads]}, feed: {kind: sink, purposes: [product]}}
      consent: {ads: opt_out}
      """;

  @Test
  void whatAnOlderProcessLacksIsOfUnknownMembers() {
    Policy first = Policy.EMPTY.next(TEXT);
    Policy grown =
        first
            .next(TEXT)
            .outdating(Map.of(first.label(List.of("profile")), List.of("app")))
            .inForce(2, Choices.NONE);
    ProcessLabel older = new ProcessLabel("app");
    older.follow(first);
    older.follow(grown);
    ProcessLabel restarted = new ProcessLabel("app");
    restarted.follow(grown);

    assertThat(grown.destination("ads").check(older.floor())).isEqualTo(Verdict.BLOCK);
    assertThat(grown.destination("feed").check(older.floor())).isEqualTo(Verdict.ALLOW);
    assertThat(grown.destination("ads").check(restarted.floor())).isEqualTo(Verdict.ALLOW);
  }
}
