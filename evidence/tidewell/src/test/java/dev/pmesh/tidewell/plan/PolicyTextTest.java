package dev.pmesh.tidewell.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.Verdict;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.workload.Event.Change;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Workload;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "demo",
        "evening-peak",
        "faults",
        "hot-deep",
        "block-storm",
        "many-labels",
        "overload"
      })
  void theRealPolicyDecidesAsTheWorkloadSaysAfterEveryChange(String name) {
    Workload workload = Workloads.read(name);
    PolicyText text = new PolicyText(workload);
    Rules rules = workload.rules();
    Policy policy = Policy.EMPTY.next(text.of(rules));
    assertAgree(workload, rules, policy);

    for (Change change : workload.timeline(Change.class)) {
      if (change.op() == Change.Op.BAD_POLICY) {
        Policy current = policy;
        String spoiled = text.spoiled(rules, change.rules());
        assertThatThrownBy(() -> current.next(spoiled)).isInstanceOf(PolicyException.class);
      } else {
        rules = rules.after(change);
        policy = policy.next(text.of(rules));
        assertAgree(workload, rules, policy);
      }
    }
  }

  private static void assertAgree(Workload workload, Rules rules, Policy policy) {
    for (var category : rules.allow().entrySet()) {
      for (Workload.Service service : workload.services().values()) {
        assertThat(
                policy.destination(service.name()).check(policy.label(List.of(category.getKey()))))
            .isEqualTo(
                category.getValue().contains(service.purpose()) ? Verdict.ALLOW : Verdict.BLOCK);
      }
    }
    for (String declassifier : workload.rules().declassifiers().keySet()) {
      assertThat(policy.declassifier(declassifier).isPresent())
          .isEqualTo(rules.declassifiers().containsKey(declassifier));
    }
  }
}
