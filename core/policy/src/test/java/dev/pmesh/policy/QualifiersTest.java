package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Approvals;
import java.util.List;
import org.junit.jupiter.api.Test;

class QualifiersTest {
  private static final Policy SHARED =
      Policy.EMPTY.next(
          text(
              """
              orders: {kind: table, carrier: true},
              "table:us/orders": {kind: table, purposes: [ads]},
              "topic:orders": {kind: topic, purposes: [matchmaking], compacted: true}""",
              """
              orders: [city], "topic:orders": [religion], "table:eu/orders.note": [religion]"""));

  private static String text(String destinations, String sources) {
    return """
        purposes: [matchmaking, ads]
        categories:
          religion: {owner: privacy, allow: [matchmaking]}
          city: {owner: geo, allow: ["*"]}
        destinations: {%s}
        sources: {%s}
        """
        .formatted(destinations.replace('\n', ' '), sources);
  }

  @Test
  void aTopicAndTwoDatabasesTablesShareAName() {
    assertThat(SHARED.destination("table:eu/orders").carrier()).isTrue();
    assertThat(SHARED.destination("table:us/orders").purposes()).containsExactly("ads");
    assertThat(SHARED.destination("topic:orders").compacted()).isTrue();
    assertThat(SHARED.destinations(Kind.TOPIC)).containsExactly("orders");
    assertThat(SHARED.destination("topic:other").known()).isFalse();
  }

  @Test
  void aSourceLabelsAllThatItsNameStandsFor() {
    assertThat(SHARED.source(Qualifier.TOPIC, "orders"))
        .contains(SHARED.label(List.of("city", "religion")));
    assertThat(SHARED.source(Qualifier.database("eu"), "orders"))
        .contains(SHARED.label(List.of("city")));
    assertThat(SHARED.source(Qualifier.database("eu"), "orders.note")).isPresent();
    assertThat(SHARED.source(Qualifier.database("us"), "orders.note")).isEmpty();
  }

  @Test
  void aNameIsShownWithNoMoreThanThePolicyTellsApart() {
    assertThat(
            List.of(
                "table:eu/orders",
                "table:us/orders",
                "topic:orders",
                "table:eu/orders.note",
                "table:us/orders.note"))
        .map(SHARED::shorten)
        .containsExactly(
            "orders", "table:us/orders", "topic:orders", "table:eu/orders.note", "orders.note");
  }

  @Test
  void aQualifiedEntryCannotLoosenUnseen() {
    String forAds = "orders: {kind: table, purposes: [ads]}";
    Policy plain = Policy.EMPTY.next(text(forAds, ""));
    Policy shadowed =
        plain.next(text(forAds + ", 'table:eu/orders': {kind: table, carrier: true}", ""));
    assertThat(Approvals.required(plain, shadowed)).containsOnlyKeys("privacy");

    String prefix = "'table:o*': {kind: table, carrier: true}";
    Policy both = Policy.EMPTY.next(text(forAds + ", " + prefix, ""));
    assertThat(both.destination("table:eu/orders").carrier()).isFalse();
    assertThat(Approvals.required(both, both.next(text(prefix, "")))).containsOnlyKeys("privacy");
  }

  @Test
  void aQualifierMustFitTheKindAndHaveAName() {
    assertThatThrownBy(() -> Policy.EMPTY.next(text("'topic:a': {kind: table, carrier: true}", "")))
        .hasMessageContaining("a table cannot start with 'topic:'");
    assertThatThrownBy(() -> Policy.EMPTY.next(text("'topic:*': {kind: topic, carrier: true}", "")))
        .hasMessageContaining("not be only that");
    assertThatThrownBy(() -> Policy.EMPTY.next(text("", "'table:eu/': []")))
        .hasMessageContaining("has an empty part");
  }
}
