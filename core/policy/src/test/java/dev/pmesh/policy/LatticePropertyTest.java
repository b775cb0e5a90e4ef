package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatticePropertyTest {
  @ParameterizedTest
  @ValueSource(ints = {8, 70, 1_500, 9_000})
  void joinIsTheLeastUpperBound(int categories) {
    var world = new World(categories, categories);
    Policy policy = Policy.EMPTY.next(world.text());
    for (int i = 0; i < 5_000; i++) {
      Label a = world.draw(policy, 0.5).label();
      Label b = world.draw(policy, 0.5).label();
      Label c = world.draw(policy, 0.5).label();
      Label ab = a.join(b);
      assertThat(ab).isEqualTo(b.join(a)).hasSameHashCodeAs(b.join(a));
      assertThat(ab.join(c))
          .isEqualTo(a.join(b.join(c)))
          .isEqualTo(Label.joinAll(List.of(a, b, c)));
      assertThat(ab.ids()).hasSameElementsAs(IntStream.concat(a.ids(), b.ids()).boxed().toList());
      assertThat(a.join(a)).isSameAs(a);
      assertThat(a.join(Label.PUBLIC)).isSameAs(a);
      assertThat(ab.join(a)).isSameAs(ab);
      assertThat(c.covers(ab)).isEqualTo(c.covers(a) && c.covers(b));
      assertThat(a.covers(b) && b.covers(a)).isEqualTo(a.equals(b));
      assertThat(Arrays.equals(a.encode(), b.encode())).isEqualTo(a.equals(b));
      assertThat(Label.joinAll(ab.parts())).isEqualTo(ab);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20, 130})
  void theFastCheckAgreesWithPlainSets(int inputs) {
    Map<Verdict, Integer> seen = new EnumMap<>(Verdict.class);
    for (int seed = 0; seed < 6; seed++) {
      var world = new World(seed, seed < 3 ? 1_500 : 12);
      Policy policy = Policy.decode(Policy.EMPTY.next(world.text()).encode());
      for (int i = 0; i < 60; i++) {
        World.Pair joined = join(world, policy, inputs);
        Label label = Label.decode(joined.label().encode());
        World.Plain plain = joined.plain();
        assertThat(policy.categories(label)).isEqualTo(List.copyOf(plain.categories()));
        assertThat(policy.purposes(label))
            .isEqualTo(Optional.ofNullable(plain.covered()).map(World::topmost));
        for (String name : world.destinations.keySet()) {
          Destination to = policy.destination(name);
          boolean allowed = world.mayFlow(plain, name);
          assertThat(to.check(label)).isEqualTo(allowed ? Verdict.ALLOW : Verdict.BLOCK);
          assertThat(to.rule(label).startsWith("destinations/")).isEqualTo(allowed);
          assertThat(to.why(label).rule()).isEqualTo(to.rule(label));
          seen.merge(to.check(label), to.carrier() ? 0 : 1, Integer::sum);
        }
      }
    }
    assertThat(seen.get(Verdict.ALLOW)).isGreaterThan(50);
    assertThat(seen.get(Verdict.BLOCK)).isGreaterThan(50);
  }

  /** Most inputs are ones that d1 admits, or a long join would be blocked everywhere. */
  private static World.Pair join(World world, Policy policy, int inputs) {
    var joined = new World.Pair(Label.PUBLIC, new World.Plain(Set.of(), null));
    for (int added = 0, tries = 0; added < inputs; tries++) {
      World.Pair next = world.draw(policy, 1.0 / (inputs + 1));
      Label both = joined.label().join(next.label());
      if (inputs <= 2 || tries > 5_000 || policy.destination("d1").check(both) == Verdict.ALLOW) {
        joined = new World.Pair(both, joined.plain().join(next.plain()));
        added++;
      }
    }
    return joined;
  }
}
