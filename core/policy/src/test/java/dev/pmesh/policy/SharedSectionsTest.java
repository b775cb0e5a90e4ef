package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A version takes over what the one before had worked out, and must not show it. */
class SharedSectionsTest {
  private static final List<String> NAMES = List.of("a", "ab", "abc", "abd", "b", "ba", "c");

  @Test
  void everyVersionAnswersAsOneThatWasWorkedOutFromNothing() {
    int shared = 0;
    for (long seed = 0; seed < 60; seed++) {
      var drafts = new Drafts(seed);
      var compiler = new PolicyCompiler();
      Policy held = Policy.EMPTY;
      for (int edit = 0; edit < 25; edit++) {
        String text = drafts.next();
        Policy before = Policy.decode(held.encode());
        Policy whole = Policy.decode(before.next(text).encode());
        Policy compiled = compiler.next(held, text);
        byte[] delta = compiled.deltaFrom(held);
        Policy applied = held.applyDelta(delta);

        assertThat(compiled.encode()).as(text).isEqualTo(whole.encode());
        assertThat(delta).as(text).isEqualTo(whole.deltaFrom(before));
        assertThat(answers(compiled)).as(text).isEqualTo(answers(whole));
        assertThat(answers(applied)).as(text).isEqualTo(answers(whole));
        assertThat(TopicAccess.changed(held, compiled))
            .isEqualTo(TopicAccess.changed(before, whole));
        assertThat(Approvals.required(held, compiled)).isEqualTo(Approvals.required(before, whole));
        shared += compiled.catalog() == held.catalog() ? 1 : 0;
        held = applied;
      }
    }
    assertThat(shared).isBetween(500, 1200);
  }

  @Test
  void aChangeToACategoryLeavesNoDestinationOrSourceToLookAtAgain() {
    Policy held = Policy.decode(Samples.POLICY.encode());
    Policy next =
        new PolicyCompiler()
            .next(held, Samples.edited("categories:\n", "categories:\n  added: {owner: o}\n"));

    assertThat(next.catalog()).isSameAs(held.catalog());
    assertThat(held.applyDelta(next.deltaFrom(held)).catalog()).isSameAs(held.catalog());
    assertThat(next.destinations(Kind.SINK)).isNotEmpty().isSameAs(held.destinations(Kind.SINK));
  }

  private static List<Object> answers(Policy policy) {
    List<Object> answers = new ArrayList<>();
    answers.add(policy.anything());
    answers.add(policy.topicSources());
    answers.add(policy.rules().observing());
    for (Kind kind : Kind.values()) {
      answers.add(policy.destinations(kind));
    }
    var routes = new RequestSources(policy, "app");
    for (String name : NAMES) {
      answers.add(routes.at("/" + name));
      answers.add(policy.namesakes(name).toList());
      answers.add(policy.source(Qualifier.database("db"), name));
      answers.add(policy.shorten(Qualifier.TOPIC, name));
      for (String category : policy.rules().categories().names()) {
        answers.add(policy.destination(name).check(policy.label(List.of(category))));
      }
    }
    return answers;
  }
}
