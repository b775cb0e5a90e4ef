package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnlistedTopicsTest {
  private static final Policy POLICY =
      Policy.EMPTY.next(
          """
          purposes: [ads]
          categories:
            profile: {owner: product, allow: ["*"]}
          destinations:
            job: {kind: service, carrier: true}
            "t-*": {kind: topic, carrier: true}
            members: {kind: table, carrier: true}
          consent: {ads: opt_out}
          subjects: {t-keyed: key, t-cities: none}
          """);

  @Test
  void onlyATopicThatHadACategoryAndHasNoEntryIsNamed() {
    Label profile = POLICY.label(List.of("profile"));
    List<FlowCount> flows =
        List.of(
            new FlowCount("job", "t-joined", profile, Outcome.ALLOWED, 1),
            new FlowCount("t-adopted", "job", profile, Outcome.ALLOWED, 1),
            new FlowCount("job", "t-keyed", profile, Outcome.ALLOWED, 1),
            new FlowCount("job", "t-cities", profile, Outcome.ALLOWED, 1),
            new FlowCount("job", "t-public", Label.PUBLIC, Outcome.ALLOWED, 1),
            new FlowCount("job", "t-blocked", profile, Outcome.BLOCKED, 1),
            new FlowCount("job", "members", profile, Outcome.ALLOWED, 1));

    assertThat(UnlistedTopics.among(flows, POLICY))
        .map(problem -> problem.replaceFirst("the topic (\\S+) .*", "$1"))
        .containsExactly("t-adopted", "t-joined");
  }
}
