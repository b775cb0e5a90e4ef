package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The open bugs that the policy's own classes show. */
class ConsentOpenBugsTest {
  private static final String TEXT =
      """
      purposes: [ads]
      categories: {profile: {owner: product, allow: [ads]}}
      destinations: {ads: {kind: sink, purposes: [ads]}, "ev-*": {kind: topic, carrier: true}}
      consent: {ads: opt_out}
      """;

  private Policy policy = Policy.EMPTY.next(TEXT).inForce(1, Choices.NONE);

  private void choose(Choice... choices) {
    policy = policy.inForce(policy.edition() + 1, policy.choices().with(List.of(choices)));
  }

  private void assertKeptFromAds(String id) {
    Label hers = Label.PUBLIC.about(policy.consent().of(id));
    assertThat(policy.destination("ads").check(hers)).isEqualTo(Verdict.BLOCK);
  }

  @Test
  void nineMembersInACallOutlastAStrangersChoice() {
    Subjects nine =
        IntStream.range(0, 9)
            .mapToObj(policy.consent()::of)
            .reduce(Subjects.NOBODY, Subjects::join);
    Label sent = Label.decode(Label.PUBLIC.about(nine).encode());
    Destination ads = policy.destination("ads");
    assertThat(ads.check(sent)).isEqualTo(Verdict.ALLOW);
    choose(Choice.withdraw("99", "ads"));
    ExpectedFailure.of(
        "batches-block-others", () -> assertThat(ads.check(sent)).isEqualTo(Verdict.ALLOW));
  }

  @Test
  void aPaddedIdsWithdrawalLeavesAnotherMemberWithItsNumberAlone() {
    choose(Choice.withdraw("007", "ads"));
    assertKeptFromAds("007");
    Verdict his = policy.destination("ads").check(Label.PUBLIC.about(policy.consent().of("7")));
    ExpectedFailure.of("padded-ids-share-refusals", () -> assertThat(his).isEqualTo(Verdict.ALLOW));
  }

  /** One hashed key in 64 is also some padded number's. */
  @Test
  void aGrantAdmitsNoOtherIdThatHasNeverChosen() {
    policy = Policy.EMPTY.next(TEXT.replace("opt_out", "opt_in")).inForce(1, Choices.NONE);
    assertKeptFromAds("member-13165");
    choose(Choice.grant("0775232873828438", "ads"));
    ExpectedFailure.of("id-hashes-collide", () -> assertKeptFromAds("member-13165"));
  }
}
