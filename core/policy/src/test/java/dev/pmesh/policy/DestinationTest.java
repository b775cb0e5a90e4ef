package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static dev.pmesh.policy.Samples.label;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DestinationTest {
  private static final Label RELIGION = label("profile.religion");

  @Test
  void aBroadPurposeCannotDodgeANarrowBan() {
    assertThat(POLICY.destination("ranker").check(RELIGION)).isEqualTo(Verdict.ALLOW);
    assertThat(POLICY.destination("matcher").check(RELIGION)).isEqualTo(Verdict.BLOCK);
  }

  @Test
  void anExactNameWinsAndThenTheLongestPrefix() {
    assertThat(POLICY.destination("ads_clicks").purposes()).containsExactly("ads.targeting");
    assertThat(POLICY.destination("ads_raw_clicks").carrier()).isTrue();
    assertThat(POLICY.destination("ads_raw_safety").purposes()).containsExactly("safety");
    assertThat(POLICY.destinations(Kind.TOPIC)).containsExactly("cities");
  }

  @Test
  void anUnknownDestinationBlocksEvenPublicData() {
    Destination nowhere = POLICY.destination("Gateway");
    assertThat(nowhere.check(Label.PUBLIC)).isEqualTo(Verdict.BLOCK);
    assertThat(nowhere.carrier()).isFalse();
    assertThat(nowhere.why(Label.PUBLIC).rule()).isEqualTo("unknown-destination");
  }

  @Test
  void aReasonNamesTheRuleWithItsLineAndOwner() {
    Reason reason = POLICY.destination("ads_1").why(label("profile", "profile.religion"));
    assertThat(reason)
        .isEqualTo(
            new Reason(
                "categories/profile.religion",
                "profile.religion does not allow ads.targeting",
                5,
                "privacy",
                List.of("profile.religion")));
    assertThat(Policy.decode(POLICY.encode()).rule(reason.rule()).orElseThrow().line())
        .isEqualTo(5);
  }

  @Test
  void aCombinationBlocksWhatEachCategoryAlonePermits() {
    Destination trainer = POLICY.destination("trainer");
    assertThat(trainer.check(label("profile"))).isEqualTo(Verdict.ALLOW);
    Label both = label("profile", "location.city");
    assertThat(trainer.check(both)).isEqualTo(Verdict.BLOCK);
    assertThat(POLICY.rule(trainer.why(both).rule()).orElseThrow().owner())
        .isEqualTo("geo, product");
  }

  @Test
  void aDeclassifierLeavesOtherCategoriesAndDeclaredPurposesAlone() {
    Declassifier coarsen = POLICY.declassifier("coarsen").orElseThrow();
    Label before = POLICY.label(List.of("location.precise", "profile"), List.of("safety"));
    assertThat(POLICY.describe(coarsen.apply(before)))
        .isEqualTo("location.city, profile for [safety]");
    assertThat(coarsen.apply(Label.PUBLIC)).isEqualTo(label("location.city"));
    assertThat(coarsen.usableBy("geo")).isTrue();
    assertThat(coarsen.usableBy("ranker")).isFalse();
  }
}
