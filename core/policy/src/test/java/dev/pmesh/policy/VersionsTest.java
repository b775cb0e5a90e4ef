package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static dev.pmesh.policy.Samples.edited;
import static dev.pmesh.policy.Samples.label;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VersionsTest {
  private static final String WITH_HEALTH =
      edited("categories:\n", "categories:\n  health: {owner: care, allow: [safety]}\n");

  private static Policy small(Policy before, String categories) {
    return before.next(
        "purposes: [ads, care]\ndestinations: {ads: {kind: sink, purposes: [ads]}, care: {kind: sink, purposes: [care]}}\ncategories: {"
            + categories
            + "}");
  }

  private static Verdict check(Policy policy, String category, String destination) {
    return policy.destination(destination).check(policy.label(List.of(category)));
  }

  @Test
  void idsSurviveReordering() {
    assertThat(POLICY.next(WITH_HEALTH).label(List.of("profile.religion")))
        .isEqualTo(label("profile.religion"));
  }

  @Test
  void aNewerIdIsUnknownEvenToACarrier() {
    Policy newer =
        POLICY.next(
            WITH_HEALTH.replace("[product, matchmaking.r", "[product.search, matchmaking.r"));
    for (Label label :
        List.of(
            newer.label(List.of("health")), newer.label(List.of(), List.of("product.search")))) {
      assertThat(POLICY.knows(label)).isFalse();
      assertThat(
              Stream.of("gateway", "geo", "nowhere")
                  .map(name -> POLICY.destination(name).check(label)))
          .containsOnly(Verdict.UNKNOWN_ID);
      assertThat(newer.destination("gateway").check(label)).isEqualTo(Verdict.ALLOW);
    }
  }

  @Test
  void aDeclarationCoversLaterDescendantsAndNothingElse() {
    Label parent = POLICY.label(List.of(), List.of("matchmaking"));
    Label children =
        POLICY.label(List.of(), List.of("matchmaking.ranking", "matchmaking.experiments"));
    Policy newer =
        POLICY.next(
            edited(
                "safety, ads.t",
                "safety, matchmaking.events, ads.t",
                "purposes: [product]}",
                "purposes: [matchmaking.events]}"));
    assertThat(newer.destination("geo").check(parent)).isEqualTo(Verdict.ALLOW);
    assertThat(newer.destination("geo").check(children)).isEqualTo(Verdict.BLOCK);
    assertThat(parent.join(children)).isEqualTo(children);
  }

  @Test
  void aCategoryLeftOutKeepsItsIdAndStillBindsItsChildren() {
    String child = "faith.sect: {owner: o, allow: ['*']}";
    Policy first = small(Policy.EMPTY, "faith: {owner: o, allow: [care]}, " + child);
    Policy second = small(first, "clicks: {owner: o, allow: ['*']}, " + child);
    Label stored = first.label(List.of("faith"));
    assertThat(second.categories(stored)).containsExactly("faith");
    assertThat(second.destination("care").why(stored).text()).isEqualTo("faith is retired");
    assertThat(check(second, "faith.sect", "ads")).isEqualTo(Verdict.BLOCK);
    assertThat(check(second, "faith.sect", "care")).isEqualTo(Verdict.ALLOW);
    Policy third = small(second, "faith: {owner: o, allow: [care]}");
    assertThat(third.destination("care").check(stored)).isEqualTo(Verdict.ALLOW);
  }

  @Test
  void sourcesOnlyGrow() {
    Policy grown =
        POLICY.next(
            edited("profiles: [profile]", "profiles: [profile, location.city]\n  extra: []"));
    assertThatThrownBy(() -> grown.next(Samples.TEXT))
        .hasMessageStartingWith("line 25: source 'profiles' must keep");
    assertThatThrownBy(() -> POLICY.next(edited("  profiles: [profile]\n", "")))
        .hasMessageContaining("never take away");
    assertThatThrownBy(
            () -> POLICY.next(edited("religion], purposes: [matchmaking]}", "religion]}")))
        .hasMessageContaining("never take away");

    Policy back = grown.rollBack(Samples.TEXT);
    assertThat(back.source("profiles")).contains(label("profile", "location.city"));
    assertThat(back.source("extra")).contains(Label.PUBLIC);
    assertThat(back.source("profiles.religion")).isEqualTo(POLICY.source("profiles.religion"));
  }

  @Test
  void skippedIdsAreNeverGivenOutAgain() {
    Label fromALostVersion = POLICY.next(WITH_HEALTH).label(List.of("health"));
    Policy restored =
        POLICY.skip(1L << 40, 10, 10).next(WITH_HEALTH.replace("allow: [safety]", "allow: ['*']"));
    assertThat(restored.version()).isEqualTo((1L << 40) + 1);
    assertThat(check(restored, "health", "geo")).isEqualTo(Verdict.ALLOW);
    assertThat(restored.destination("geo").check(fromALostVersion)).isEqualTo(Verdict.BLOCK);
    assertThatThrownBy(() -> POLICY.skip(9, 1 << 16, 0)).isInstanceOf(PolicyException.class);
  }

  @Test
  void aStoredMeaningExposesIdsThatWereGivenOutTwice() {
    String text = "purposes: [%s]\ncategories: {%s}\ndestinations: {}\n";
    String city = "city: {owner: geo}";
    Policy backup = Policy.EMPTY.next(text.formatted("ads", city));
    Policy lost = backup.next(text.formatted("ads, care", city + ", health: {owner: privacy}"));
    Policy other = backup.next(text.formatted("ads, sales", city + ", weather: {owner: geo}"));
    Policy later = lost.next(text.formatted("care, care.urgent", "mood: {owner: privacy}"));

    Label shared = lost.label(List.of("city"), List.of("ads"));
    assertThat(other.keepsMeaning(shared, lost.meaning(shared))).isTrue();
    for (Label label :
        List.of(lost.label(List.of("health")), lost.label(List.of(), List.of("care")))) {
      assertThat(later.keepsMeaning(label, lost.meaning(label))).isTrue();
      assertThat(other.keepsMeaning(label, lost.meaning(label))).isFalse();
      assertThatThrownBy(() -> backup.meaning(label)).hasMessageContaining("is newer than");
    }
    Label health = lost.label(List.of("health"));
    assertThat(backup.skip(9, 1, 1).keepsMeaning(health, lost.meaning(health))).isTrue();

    assertThat(later.keepsIdsOf(lost)).isTrue();
    assertThat(backup.skip(9, 1, 1).keepsIdsOf(lost)).isTrue();
    assertThat(backup.skip(9, 1, 0).keepsIdsOf(lost)).isFalse();
    assertThat(other.keepsIdsOf(lost)).isFalse();
    assertThat(lost.meaning(health)).as("stored, so it may never change").isEqualTo(541921);
  }

  @Test
  void deltasRebuildEveryVersionExactly() {
    var world = new World(6, 100);
    Policy root = Policy.EMPTY;
    Policy copy = Policy.EMPTY;
    for (int i = 0; i < 200; i++) {
      world.mutate();
      Policy next = root.next("\n".repeat(i % 3) + world.text());
      copy = copy.applyDelta(next.deltaFrom(root));
      assertSameVerdicts(copy, next);
      root = next;
      assertThat(copy.encode()).isEqualTo(root.encode());
    }
  }

  @Test
  void oneRuleOfAHugePolicyTravelsInUnderAKilobyte() {
    String tables =
        IntStream.range(0, 25_000)
            .mapToObj(i -> "  t" + i + ": {kind: table, carrier: true}\n")
            .collect(Collectors.joining());
    String text = edited("destinations:\n", "destinations:\n" + tables);
    Policy before = Policy.EMPTY.next(text);
    Policy after =
        before.next(
            text.replace("geo, allow: [product, matchmaking, safety]", "geo,\n    allow: [safety]")
                .replace("  t900:", "  new: {kind: table, carrier: true}\n  t900:"));
    byte[] delta = after.deltaFrom(before);
    assertThat(delta.length).isLessThan(1_000);
    assertThat(before.applyDelta(delta).encode()).isEqualTo(after.encode());
  }

  @Test
  void masksThatSkippedVersionsTakeInEveryChange() {
    var world = new World(7, 100);
    var random = new SplittableRandom(7);
    Policy root = Policy.EMPTY;
    Policy copy = Policy.EMPTY;
    for (int i = 0; i < 400; i++) {
      world.mutate();
      Policy next = root.next(world.text());
      copy = copy.applyDelta(next.deltaFrom(root));
      root = next;
      if (random.nextInt(6) == 0) {
        assertSameVerdicts(copy, next);
      }
    }
  }

  @Test
  void deltasRebuildASectionAfterAnyEditOfItsLines() {
    var random = new SplittableRandom(8);
    List<String> lines = new ArrayList<>();
    Policy root = Policy.EMPTY;
    Policy copy = Policy.EMPTY;
    for (int i = 0; i < 600; i++) {
      int at = random.nextInt(lines.size() + 1);
      switch (at == lines.size() ? 0 : random.nextInt(6)) {
        case 0 -> lines.add(at, "  t" + i + ": {kind: table, carrier: true}\n");
        case 1 -> lines.remove(at);
        case 2 -> lines.set(at, "\n" + lines.get(at));
        case 3 -> Collections.swap(lines, at, random.nextInt(lines.size()));
        default ->
            lines.set(
                at,
                lines
                    .get(at)
                    .replaceFirst(
                        "kind: \\w+", "kind: " + (random.nextBoolean() ? "topic" : "table")));
      }
      Policy next =
          root.next(
              "purposes: [p]\ncategories: {c: {owner: o}}\ndestinations:%s\n%s"
                  .formatted(lines.isEmpty() ? " {}" : "", String.join("", lines)));
      copy = copy.applyDelta(next.deltaFrom(root));
      root = next;
      assertThat(copy.encode()).isEqualTo(root.encode());
      Section<Rule.Place> rebuilt = copy.rules().destinations();
      next.rules()
          .destinations()
          .forEach((name, rule) -> assertThat(rebuilt.find(name)).contains(rule));
    }
  }

  @Test
  void aDeltaFitsOnlyItsOwnBaseAndAnyDamageShows() {
    byte[] delta = POLICY.next(WITH_HEALTH).deltaFrom(POLICY);
    Policy sameNumber = Policy.EMPTY.next(WITH_HEALTH);
    assertThatThrownBy(() -> sameNumber.applyDelta(delta)).hasMessageContaining("not made from");
    for (int at = 0; at < delta.length; at++) {
      byte[] flipped = delta.clone();
      flipped[at] ^= 1;
      byte[] cut = Arrays.copyOf(delta, at);
      assertThatThrownBy(() -> POLICY.applyDelta(flipped)).isInstanceOf(PolicyException.class);
      assertThatThrownBy(() -> POLICY.applyDelta(cut)).isInstanceOf(PolicyException.class);
    }
  }

  @Test
  void formatOneStillOpens() {
    byte[] stored = Samples.resource("/policy-format-1.bin");
    assertThat(Policy.decode(stored).encode()).isEqualTo(stored).isEqualTo(POLICY.encode());
  }

  /** The copy builds on the masks that it compiled for the version before. */
  private static void assertSameVerdicts(Policy copy, Policy fresh) {
    for (String name : fresh.rules().destinations().names()) {
      Destination built = copy.destination(name);
      Destination expected = fresh.destination(name);
      for (String category : fresh.rules().categories().names()) {
        Label label = fresh.label(List.of(category));
        assertThat(built.check(label)).isEqualTo(expected.check(label));
        assertThat(built.rule(label)).isEqualTo(expected.rule(label));
      }
    }
  }
}
