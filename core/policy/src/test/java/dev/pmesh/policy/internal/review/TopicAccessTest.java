package dev.pmesh.policy.internal.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicAccessTest {
  private static final String TEXT =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: [matchmaking, ads]}
      destinations:
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        faiths: {kind: topic, carrier: true}
        towns: {kind: topic, carrier: true}
        members: {kind: table, carrier: true}
      sources:
        faiths: [religion]
        towns: [city]
        members: [city]
      """;
  private static final Policy BEFORE = Policy.EMPTY.next(TEXT);

  private static List<String> changedBy(String old, String replacement) {
    assertThat(TEXT).contains(old);
    return TopicAccess.changed(BEFORE, BEFORE.next(TEXT.replace(old, replacement)));
  }

  private static List<String> changedByAdding(String destination) {
    return changedBy("sources:", "  " + destination + "\nsources:");
  }

  @Test
  void aChangeNamesEachTopicThatOpensOrClosesToAService() {
    assertThat(TopicAccess.changed(Policy.EMPTY, BEFORE)).containsExactly("faiths", "towns");
    assertThat(changedBy("allow: [matchmaking, ads]", "allow: [matchmaking]"))
        .containsExactly("towns");
    assertThat(changedBy("allow: [matchmaking]", "allow: [matchmaking, ads]"))
        .containsExactly("faiths");
    assertThat(changedBy("towns: [city]", "towns: [city, religion]")).containsExactly("towns");
    assertThat(changedBy("purposes: [ads]", "purposes: [ads], observe: true"))
        .containsExactly("faiths");
    assertThat(changedByAdding("feed: {kind: service, purposes: [matchmaking]}"))
        .containsExactly("faiths");
    assertThat(changedByAdding("\"ev-*\": {kind: topic, carrier: true}")).containsExactly("ev-*");
  }

  @Test
  void andNoOther() {
    assertThat(changedBy("members: [city]", "members: [city, religion]")).isEmpty();
    assertThat(changedByAdding("banner: {kind: service, purposes: [ads]}")).isEmpty();
  }

  @Test
  void aVastPolicyIsNotComparedInFullAndNoChangedTopicIsLeftOut() {
    String text =
        "purposes: [matchmaking, ads]\ncategories:\n"
            + lines(2000, "c%d: {owner: privacy, allow: [matchmaking]}")
            + "destinations:\n  ads: {kind: service, purposes: [ads]}\n"
            + lines(2000, "s%d: {kind: service, purposes: [matchmaking]}")
            + lines(2000, "t%d: {kind: topic, carrier: true}")
            + "sources:\n"
            + lines(2000, "t%1$d: [c%1$d]");
    Policy before = Policy.EMPTY.next(text);
    Policy after = before.next(text.replaceFirst("allow: \\[", "allow: [ads, "));
    assertThat(TopicAccess.changed(before, after)).contains("t0").hasSizeGreaterThan(1000);
  }

  private static String lines(int count, String form) {
    return IntStream.range(0, count)
        .mapToObj(i -> "  " + form.formatted(i) + "\n")
        .collect(Collectors.joining());
  }
}
