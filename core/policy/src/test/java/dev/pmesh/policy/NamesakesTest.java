package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamesakesTest {
  private static final String TEXT =
      """
      purposes: [product, ads]
      categories: {faith: {owner: privacy, allow: [product]}}
      destinations:
        cities: {kind: service, purposes: [product], observe: true}
        "topic:cities": {kind: topic, carrier: true}
        "t_*": {kind: table, carrier: true}
        t_vendor: {kind: sink, purposes: [product]}
      sources: {"route:t_home": []}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          subjects: {cities: none}     | subjects: {"topic:cities": none}
          subjects: {cities: none}     | subjects: {cities: none, "topic:cities": key}
          subjects: {"t_*": none}      | subjects: {"table:t_*": none}
          subjects: {t_home: none}     | subjects: {"route:t_home": none}
          subjects: {t_sum: aggregates}| subjects: {"table:t_sum": aggregates}
          """)
  void aWordThatDropsMembersIsAboutOneKindOfThing(String ambiguous, String clear) {
    String head = TEXT + "declassifiers: {t_sum: {by: [cities]}}\n";
    assertThatThrownBy(() -> Policy.EMPTY.next(head + ambiguous))
        .hasMessageContainingAll("line 10", "under 'subjects' stands for");
    assertThat(Policy.EMPTY.next(head + clear).version()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"observe", "stateless"})
  void anExceptionExcusesOneThing(String key) {
    String text =
        TEXT.replace("observe", key)
            + """
            declassifiers: {%1$s: {by: [cities], remove: [faith], approved_by: [privacy]}}
            never: [{category: faith, reaches: [ads], except: [cities, %1$s]}]
            """;
    assertThatThrownBy(() -> Policy.EMPTY.next(text.formatted("cities")))
        .hasMessageContaining("both a declassifier and a destination");
    assertThat(Policy.EMPTY.next(text.formatted("scrub")).version()).isOne();
  }
}
