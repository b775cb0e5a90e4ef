package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.internal.review.Diff;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The text of a rollback is that of the policy in force, which can be applied as it is. */
class RollBackTextTest {
  private static final String LATER =
      """
      purposes: [a, b, later.use]
      categories:
        c: {owner: o, allow: [a]}
        "it's": {owner: "null", allow: [later]}
      destinations: {"d*": {kind: service, purposes: [a]}}
      sources:
        s: [c, "it's"]
        "GET /x: #y": {categories: [c], purposes: [later.use]}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        purposes: [a, b] # kept
        categories:
          c: {owner: o, allow: [a, b]}
        sources:
          s: [c]
        destinations: {"d*": {kind: service, purposes: [a]}}
        """,
        """
        purposes:
        - a # kept
        - b
        categories:
            c:
                owner: o
                allow: ["*"]
        destinations: {}""",
        """
        {"purposes": ["a", "b"], "categories": {"c": {"owner": "o", "allow": ["*"]}},
         "destinations": {"d*": {"kind": "service", "carrier": true}}, "sources": {"s": []},
         "combinations": [{"all_of": ["c"], "deny": ["b"]}, {"all_of": ["c"], "deny": ["a"]}],
         "declassifiers": {"x": {"by": ["d1"], "remove": ["c"], "approved_by": ["o"]}},
         "pure_functions": ["f"], "opt_outs": ["c"]}
        """,
        """
        purposes: [a, b]
        categories: {c: {owner: o, allow: [a]}}
        destinations: {}
        never: [{category: c, reaches: [b]}]
        sources:
          s:
            - c
        """
      })
  void keptSourcesAreWrittenIntoAnyLayout(String earlier) {
    Policy current = Policy.EMPTY.next(earlier).next(LATER);
    String text = new PolicyCompiler().rollBackText(current, earlier);

    Policy shown = current.next(text);
    assertThat(Diff.between(current.rollBack(earlier), shown).edits())
        .extracting(Diff.Edit::rule)
        .containsOnly("purposes/later", "purposes/later.use");
    assertThat(shown.source("s")).contains(current.label(List.of("c", "it's")));
    assertThat(text.contains("# kept")).isEqualTo(earlier.contains("# kept"));
  }

  @Test
  void aTextThatLacksNothingStaysAsItIs() {
    assertThat(new PolicyCompiler().rollBackText(Samples.POLICY, Samples.TEXT))
        .isEqualTo(Samples.TEXT);
  }
}
