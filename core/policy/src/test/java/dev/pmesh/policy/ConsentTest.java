package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Approvals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsentTest {
  private static final String TEXT =
      """
      purposes: [product, ads.targeting, training]
      categories:
        profile: {owner: product, allow: ["*"]}
        faith: {owner: privacy, allow: [product]}
      destinations:
        feed: {kind: service, purposes: [product]}
        ads: {kind: service, purposes: [ads.targeting]}
        trainer: {kind: service, purposes: [training]}
        "members*": {kind: table, carrier: true}
      consent: {ads: opt_out, training: {default: opt_in, max_age: 1h}}
      subjects: {"members*": id, members_log: who}
      """;

  private Policy policy = Policy.EMPTY.next(TEXT).inForce(1, Choices.NONE);
  private final Label profile = policy.label(List.of("profile"));

  private void choose(Choice... choices) {
    policy = policy.inForce(policy.edition() + 1, policy.choices().with(List.of(choices)));
  }

  private Label of(long... members) {
    return Label.joinAll(
        LongStream.of(members).mapToObj(id -> profile.about(policy.consent().of(id))).toList());
  }

  private boolean reaches(String destination, Label label) {
    return policy.destination(destination).check(label) == Verdict.ALLOW;
  }

  @Test
  void aWithdrawalBindsDataThatWasLabelledBeforeAndAGrantFreesIt() {
    Destination kept = policy.destination("ads");
    Label hers = of(7, 8);
    choose(Choice.withdraw("7", "ads"));
    assertThat(kept.check(hers)).isEqualTo(Verdict.BLOCK);
    assertThat(kept.why(hers).text()).isEqualTo("a member does not consent to ads");
    assertThat(policy.rule(kept.rule(hers)).orElseThrow().line()).isEqualTo(10);
    assertThat(reaches("ads", of(8))).isTrue();
    assertThat(reaches("feed", hers)).isTrue();
    Label readMeanwhile = of(7);
    choose(Choice.grant("7", "ads"));
    assertThat(reaches("ads", hers.join(readMeanwhile))).isTrue();
  }

  @Test
  void anItemKeepsTheSubjectsOfItsDataOnlyIfTheyAreJustItsMember() {
    Consent consent = policy.consent();
    Subjects hers = consent.of(7);
    assertThat(consent.of("7", hers)).isSameAs(hers);
    assertThat(consent.of("8", hers).only()).hasValue(8);
    assertThat(consent.of("7", hers.join(consent.of(8))).only()).hasValue(7);
    assertThat(consent.of("7", hers.join(Subjects.UNKNOWN)).isUnscreened()).isFalse();
    assertThat(consent.of("7 000", hers)).isEqualTo(Subjects.UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"ads, ads.targeting", "ads.targeting, ads"})
  void aWithdrawalBindsThePurposeThatTakesItsPlaceUntilSheGrantsThat(String former, String heir) {
    choose(Choice.grant("7", heir), Choice.withdraw("7", former));
    policy = edited("{ads: opt>{" + heir + ": opt").inForce(9, policy.choices());
    assertThat(List.of(of(7), of(8))).map(l -> reaches("ads", l)).containsExactly(false, true);
    assertThat(policy.consent().screenFor(List.of("ads")).exceptions()).containsExactly(7);
    assertThat(policy.consent().hasChosen(7, heir)).isTrue();
    choose(Choice.grant("7", heir));
    assertThat(reaches("ads", of(7))).isTrue();
    choose(Choice.withdraw("7", former));
    assertThat(reaches("ads", of(7))).isFalse();
  }

  @Test
  void optInAndErasureNeedAGrant() {
    choose(Choice.grant("1", "training"), Choice.grant("2", "training"), Choice.erase("2"));
    assertThat(List.of(of(1), of(2), of(3)))
        .map(l -> reaches("trainer", l))
        .containsExactly(true, false, false);
    assertThat(policy.consent().screenFor(List.of("ads")).exceptions()).containsExactly(2);
    assertThat(policy.consent().screenFor(List.of("ads", "training")).exceptions())
        .containsExactly(1);
    choose(Choice.grant("2", "training"));
    assertThat(policy.consent().isErased("2")).isFalse();
    assertThat(reaches("trainer", of(2))).isTrue();
    assertThat(reaches("ads", of(2))).isFalse();
  }

  @Test
  void aScreenCountsItsExceptionsWithoutListingThem() {
    Screen ads = policy.consent().screenFor(List.of("ads"));
    Object first = ads.edition();
    assertThat(ads.mostExceptions()).isZero();
    choose(Choice.erase("7"));
    assertThat(ads.admitsAll()).isFalse();
    choose(Choice.grant("7", "ads"));
    assertThat(ads.admitsAll()).isTrue();
    choose(
        IntStream.range(0, 5000)
            .mapToObj(n -> Choice.withdraw("" + (n < 3000 ? n : 1000 * n), "ads"))
            .toArray(Choice[]::new));
    choose(Choice.grant("7", "ads"), Choice.grant("3000000", "ads"));
    assertThat(ads.exceptions()).hasSize(4998);
    assertThat(ads.mostExceptions()).as("with the one who was erased").isEqualTo(4999);
    assertThat(ads.admitsAll()).isFalse();
    assertThat(ads.edition()).isNotSameAs(first).isSameAs(ads.edition());
  }

  @Test
  void aGrantUndoesNothingThatWasChosenUnderAnotherPadding() {
    for (List<String> ids :
        List.of(List.of("7", "007"), List.of("008", "8"), List.of("09", "+9"))) {
      String hers = ids.get(0);
      String his = ids.get(1);
      choose(Choice.withdraw(hers, "ads"), Choice.grant(his, "ads"), Choice.grant(his, "training"));
      assertThat(ids).noneMatch(id -> reaches("ads", of(Members.key(id))));
      assertThat(ids).filteredOn(id -> reaches("trainer", of(Members.key(id)))).containsOnly(his);
      choose(Choice.erase(hers), Choice.grant(his, "ads"));
      assertThat(ids).filteredOn(policy.consent()::isErased).containsOnly(hers);
      choose(Choice.grant(hers, "ads"));
      assertThat(ids).allMatch(id -> reaches("ads", of(Members.key(id))));
    }
    choose(new Choice(5, Choice.Action.ERASE, "00#"));
    assertThat(List.of("5", "005")).filteredOn(policy.consent()::isErased).containsOnly("005");
    choose(Choice.grant("05", "ads"), Choice.grant("5", "ads"));
    assertThat(policy.consent().isErased("005")).isTrue();
    choose(Choice.grant("005", "ads"));
    assertThat(policy.consent().isErased("005")).isFalse();
  }

  @Test
  void unknownMembersReachNoPurposeThatNeedsConsent() {
    Label tagged = Label.PUBLIC.about(policy.consent().of(7));
    for (Label label :
        List.of(profile, profile.join(of(7)), of(7).anonymous(), tagged.anonymous())) {
      assertThat(reaches("ads", label)).isFalse();
      assertThat(reaches("feed", label)).isTrue();
    }
    assertThat(reaches("ads", Label.PUBLIC)).isTrue();
    assertThat(reaches("ads", profile.about(Subjects.NOBODY))).isTrue();
  }

  @Test
  void aBatchEndsAtAWithdrawalAndAnAggregateWhenItIsTooOld() {
    long[] nine = LongStream.range(0, 9).toArray();
    choose(Choice.withdraw("20", "ads"), Choice.withdraw("21", "ads"));
    choose(Choice.grant("21", "ads"));
    Label batch = of(nine).portable();
    choose(Choice.withdraw("3", "training"));
    var sent = ByteBuffer.wrap(policy.choices().deltaFrom(Choices.NONE));
    policy = policy.compiled().inForce(policy.edition(), Choices.NONE.applyDelta(sent));
    assertThat(reaches("ads", batch)).isTrue();
    choose(Choice.withdraw("3", "ads"));
    assertThat(reaches("ads", batch)).isFalse();
    assertThat(reaches("ads", batch.join(of(4)))).isFalse();
    assertThat(reaches("feed", batch)).isTrue();
    Label before = batch.with(batch.subjects().asAggregate());
    assertThat(reaches("ads", before.join(of(4)))).isTrue();
    assertThat(reaches("ads", of(nine))).isFalse();
    assertThat(reaches("ads", before.join(of(3)))).isFalse();

    Subjects fresh = policy.consent().screenFor(List.of("training")).subjects();
    Subjects old = Subjects.of(fresh.named, true, fresh.screened, fresh.sinceSeconds - 3600);
    assertThat(reaches("trainer", profile.about(fresh))).isTrue();
    assertThat(reaches("ads", profile.about(fresh))).isFalse();
    assertThat(reaches("trainer", profile.about(fresh.join(old)))).isFalse();
  }

  @Test
  void labelsWithSubjectsAreALatticeWithOneEncodingEach() {
    var random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      Label a = any(random);
      Label b = any(random);
      Label c = any(random);
      assertThat(a.join(b)).isEqualTo(b.join(a)).hasSameHashCodeAs(b.join(a));
      assertThat(a.join(b).join(c)).isEqualTo(a.join(b.join(c)));
      assertThat(a.covers(b)).isEqualTo(a.join(b).equals(a));
      assertThat(a.join(b).covers(b)).isTrue();
      assertThat(a.about(b.subjects()).subjects().covers(a.subjects().besides(b.subjects())))
          .as("no other member is dropped")
          .isTrue();
      assertThat(a.join(b).subjects().hasMembers())
          .isEqualTo(a.subjects().hasMembers() || b.subjects().hasMembers());
      assertThat(Label.joinAll(a.parts())).isEqualTo(a);
      byte[] bytes = a.encode();
      assertThat(Label.decode(bytes)).isEqualTo(a);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(0x28);
      Label damaged;
      try {
        damaged = Label.decode(bytes);
      } catch (LabelFormatException rejected) {
        continue;
      }
      assertThat(LabelWriter.write(damaged)).isEqualTo(bytes);
    }
  }

  private Label any(Random random) {
    Label label =
        List.of(Label.PUBLIC, profile, policy.label(List.of("faith"), List.of("product")))
            .get(random.nextInt(3));
    long[] named = random.longs(random.nextInt(7), -3, 9).distinct().sorted().toArray();
    int[] tags =
        random.ints(random.nextInt(6), -1, 3).filter(tag -> tag != 0).distinct().sorted().toArray();
    return switch (random.nextInt(12)) {
      case 0 -> label;
      case 2 -> label.about(Subjects.MIXED);
      case 3 -> label.about(Subjects.STRANGERS);
      case 1 -> label.about(Subjects.NOBODY);
      default ->
          label.about(
              Subjects.of(
                  named, named.length == 0 || random.nextInt(4) == 0, tags, 1 + random.nextInt(3)));
    };
  }

  @Test
  void storedBytesKeepTheirMeaning() {
    Subjects seven =
        Subjects.of(new long[] {7}, false, new int[] {Consent.tag("ads")}, 1_800_000_000);
    assertThat(HexFormat.of().formatHex(profile.about(seven).encode()))
        .isEqualTo("140100" + "010000000000000007" + "01788eb2ef" + "6b49d200");
    assertThat(Members.key("ada@example.com")).isEqualTo(0xb5fc85e55755f9e0L | Long.MIN_VALUE);
    String withdrawn = "01" + "00000001" + "000000042d616473" + "01020007" + "00";
    Choices stored = Choices.NONE.applyDelta(ByteBuffer.wrap(HexFormat.of().parseHex(withdrawn)));
    assertThat(stored.of(7, "ads")).contains(Choice.Action.WITHDRAW);
  }

  @Test
  void choicesThatAnEarlierReleaseWouldMisreadHaveALaterFormat() {
    choose(Choice.withdraw("7", "ads"), Choice.grant("008", "ads"));
    assertThat(policy.choices().deltaFrom(Choices.NONE)).startsWith(1);
    choose(Choice.withdraw("009", "ads"));
    byte[] bytes = policy.choices().deltaFrom(Choices.NONE);
    assertThat(bytes).startsWith(2);
    assertThat(Choices.NONE.applyDelta(ByteBuffer.wrap(bytes)).spellings(9))
        .containsExactly(9, Members.key("009"));
    assertThat(policy.consent().hasChosen(9, "ads")).isTrue();
  }

  @Test
  void everyOwnerApprovesMoreUseOfADeclassifierThatMakesAggregates() {
    String text =
        TEXT.replace("subjects: {", "subjects: {sum: aggregates, ") + "declassifiers: {%s}";
    Policy before = policy.next(text.formatted("sum: {by: [feed]}"));
    assertThat(Approvals.required(before, before.next(text.formatted("sum: {by: [feed, ads]}"))))
        .containsKeys("product", "privacy");
    assertThat(
            Approvals.required(
                before, before.next(text.formatted("sum: {by: []}, other: {by: [ads]}"))))
        .isEmpty();
  }

  @Test
  void anIdHasOneKeyHoweverItIsGiven() {
    assertThat(Members.key("7")).isEqualTo(Members.key(7)).isNotEqualTo(Members.key("7.5"));
    assertThat(List.of("07", "0000000007", "7.0", "+7", "7.00"))
        .allMatch(id -> Members.unpadded(Members.key(id)) == 7)
        .allMatch(id -> Members.spelling(Members.key(id)).equals(id));
    assertThat(Members.key("-7")).isEqualTo(Members.key(-7)).isEqualTo(Members.key("-07"));
    assertThat(Members.key("9223372036854775808")).isNegative();
    assertThat(Members.key("123E4567-E89B-12D3-A456-426614174000"))
        .isEqualTo(Members.key("123e4567e89b12d3a456426614174000"))
        .isEqualTo(Members.key("123e4567-e89b-12d3-a456-426614174000"));
    assertThat(List.of("", " 7", "\"7\"", "{id: 7}", "\0\0\7")).noneMatch(Members::isId);
  }

  @Test
  void anErasureKeepsToOneFormOfAnIdUntilAGrant() {
    Choices erased =
        Choices.NONE.with(List.of(Choice.erase("007"), Choice.erase("8"), Choice.erase("00")));
    assertThat(List.of("007", "8", "00")).allMatch(erased::isErased);
    assertThat(List.of("7", "07", "+007", "008", "0", "000")).noneMatch(erased::isErased);
    assertThat(List.of(7L, Members.key("007"))).map(erased::isErased).containsExactly(false, true);
    assertThat(erased.with(List.of(Choice.grant("007", "ads"))).isErased("007")).isFalse();
  }

  @Test
  void choicesAgreeWithAPlainMapAndADeltaLeadsOnFromAnyStepInBetween() {
    var random = new Random(2);
    long[] keys =
        LongStream.concat(
                LongStream.range(0, 200).map(i -> (i % 4 << 26) + 1000 + i / 2), random.longs(100))
            .toArray();
    Map<Long, Choice.Action> model = new HashMap<>();
    List<Choices> steps = new ArrayList<>(List.of(Choices.NONE));
    for (int step = 1; step <= 200; step++) {
      List<Choice> batch = new ArrayList<>();
      for (int i = random.nextInt(60); i > 0; i--) {
        var action = random.nextInt(50) < step % 50 ? Choice.Action.GRANT : Choice.Action.WITHDRAW;
        long key = keys[random.nextInt(keys.length)];
        batch.add(new Choice(key, action, "ads"));
        model.put(key, action);
      }
      steps.add(steps.get(step - 1).with(batch));
      int base = Math.max(0, step - 1 - random.nextInt(5));
      byte[] delta = steps.get(step).deltaFrom(steps.get(base));
      Choices copy = steps.get(random.nextInt(base, step)).applyDelta(ByteBuffer.wrap(delta));
      for (long key : keys) {
        assertThat(copy.of(key, "ads").orElse(null)).isEqualTo(model.get(key));
      }
      assertThat(
              copy.roll("ads", true, List.of("ads"))
                  .candidates()
                  .flatMapToLong(MemberSet::keys)
                  .count())
          .isEqualTo(model.values().stream().filter(Choice.Action.GRANT::equals).count());
    }
  }

  /** A root, a warden that skips editions, and an enforcer that another warden took further. */
  @Test
  void keysPassedOnLeadFromAnyStepInBetweenToTheSameChoices() {
    var random = new Random(3);
    long[] keys = LongStream.concat(LongStream.range(0, 60), random.longs(60)).toArray();
    List<Choices> steps = new ArrayList<>(List.of(Choices.NONE));
    Choices warden = Choices.NONE;
    int wardenAt = 0;
    for (int step = 1; step <= 300; step++) {
      var action = random.nextBoolean() ? Choice.Action.GRANT : Choice.Action.WITHDRAW;
      long[] some = random.ints(20, 0, keys.length).mapToLong(i -> keys[i]).toArray();
      if (step % 50 == 0) {
        some = LongStream.concat(Arrays.stream(some), LongStream.range(30, 25_000)).toArray();
      }
      String purpose = random.nextBoolean() ? "ads" : "ads.video";
      Choices last = steps.get(step - 1);
      Choices now = last.withAll(action, purpose, some);
      Choices singly =
          last.with(Arrays.stream(some).mapToObj(key -> new Choice(key, action, purpose)).toList());
      assertThat(digests(now)).isEqualTo(digests(singly));
      steps.add(now);
      if (random.nextInt(3) == 0) {
        Choices.Mark before = warden.mark();
        warden = warden.applyDelta(now.since(steps.get(wardenAt).mark(), step > 99).orElseThrow());
        Choices held = steps.get(random.nextInt(wardenAt, step));
        assertThat(digests(held.applyDelta(warden.since(before, step > 90).orElseThrow())))
            .isEqualTo(digests(now));
        wardenAt = step;
      }
    }
  }

  private static List<Long> digests(Choices choices) {
    return List.of(
        choices.roll("ads", false, List.of("ads")).digest(),
        choices.roll("ads.video", false, List.of("ads.video")).digest());
  }

  @Test
  void aChangeTakesItsKeysBytesHoweverManyHaveChosen() {
    long[] many = new Random(4).longs(1_100_000, Long.MIN_VALUE, Long.MIN_VALUE / 2).toArray();
    Choices before = Choices.NONE.withAll(Choice.Action.WITHDRAW, "ads", many);
    Choices after = before.with(List.of(Choice.withdraw("ann", "ads")));
    List<ByteBuffer> delta = after.since(before.mark(), true).orElseThrow();
    assertThat(delta.stream().mapToInt(ByteBuffer::remaining).sum()).isLessThan(32);

    List<ByteBuffer> whole = before.encode(true);
    assertThat(whole.get(0).get(0)).isEqualTo((byte) 3);
    Choices copy = Choices.NONE.applyDelta(whole).applyDelta(delta);
    assertThat(digests(copy)).isEqualTo(digests(after));
    assertThat(copy.of(Members.key("ann"), "ads")).contains(Choice.Action.WITHDRAW);
    assertThat(copy.since(before.mark(), true)).as("it came another way").isEmpty();
    assertThatThrownBy(() -> Choices.NONE.applyDelta(whole.subList(0, 1)))
        .hasMessageContaining("malformed");
  }

  /** Labels carry the digest, so it must not depend on how a leaf came to be. */
  @Test
  void aBitmapThatGrowsAndShrinksKeyByKeyHasTheDigestOfItsKeys() {
    MemberSet set = MemberSet.EMPTY;
    for (long size = 1; size <= 40; size++) {
      set = set.with(Map.of(size * 20, true));
      assertThat(set.digest).isEqualTo(multiplesOf20(size).digest);
    }
    assertThat(set.with(Map.of(1L << 26, true, 21L, true)).size).isEqualTo(42);
    for (long size = 40; size > 0; size--) {
      set = set.with(Map.of(size * 20, false));
      assertThat(set.digest).isEqualTo(multiplesOf20(size - 1).digest);
    }
  }

  private static MemberSet multiplesOf20(long count) {
    return MemberSet.EMPTY.with(
        LongStream.rangeClosed(1, count).map(i -> i * 20).toArray(), MemberSet.NO_KEYS);
  }

  @Test
  void choicesOfTheThirdFormatStillOpen() {
    // The set -ads: a leaf with 5 and 6, then the key 2000 added, and 6 removed.
    String sample =
        "03 00000001 00000004 2d616473 01000000 03000000 0000000000000000 0500000000000000"
            + " 0600000000000000 00000000 01 d00f 01 06";
    Choices stored =
        Choices.NONE.applyDelta(ByteBuffer.wrap(HexFormat.of().parseHex(sample.replace(" ", ""))));
    assertThat(stored.roll("ads", false, List.of("ads")).withdrawn().keys())
        .containsExactly(5L, 2_000L);
  }

  @Test
  void aUuidHasTheSameKeyAndCheckWithAndWithoutHyphens() {
    assertThat(Choice.withdraw("0A1B2C3D-0000-4000-8000-00000000FFFF", "ads"))
        .isEqualTo(Choice.withdraw("0a1b2c3d00004000800000000000ffff", "ads"));
  }

  @Test
  void theRulesSurviveEncodingAndSlipsAreNamed() {
    Rules decoded = Policy.decode(policy.encode()).rules();
    assertThat(decoded.consent().find("training")).contains(new Rule.Consent(true, 3600));
    assertThat(decoded.subjectOf("table:eu/members_2")).contains(new Rule.Subject("id"));
    Map.of(
            "{ads: opt_out>{adz: opt_out", "unknown purpose 'adz'",
            "opt_out>optout", "the nearest known is 'opt_out'",
            "1h>soon", "'max_age' must be a time",
            "members_log>membrs", "unknown store or source 'membrs'")
        .forEach(
            (edit, error) -> assertThatThrownBy(() -> edited(edit)).hasMessageContaining(error));
  }

  private Policy edited(String edit) {
    int arrow = edit.indexOf('>');
    return policy.next(TEXT.replace(edit.substring(0, arrow), edit.substring(arrow + 1)));
  }

  @Test
  void everyOwnerApprovesWhatLoosensConsent() {
    for (String edit :
        List.of(
            "ads: opt_out, >",
            "opt_in>opt_out",
            "1h>2h",
            "who>none",
            ", members_log: who>",
            "[ads.targeting]}>[product]}")) {
      assertThat(Approvals.required(policy, edited(edit)))
          .as(edit)
          .containsKeys("product", "privacy");
    }
    for (String edit : List.of("opt_out>opt_in", "1h>5m")) {
      assertThat(Approvals.required(policy, edited(edit))).as(edit).isEmpty();
    }
  }
}
