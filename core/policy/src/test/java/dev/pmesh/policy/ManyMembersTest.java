package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join passes exactly where its parts do, and never more widely once it has lost their names. */
class ManyMembersTest {
  private Policy policy =
      Policy.EMPTY
          .next(
              """
              purposes: [ads]
              categories: {}
              destinations: {ads: {kind: sink, purposes: [ads]}}
              consent: {ads: opt_out}
              """)
          .inForce(1, Choices.NONE);

  private void choose(Choice.Action action, long member) {
    List<Choice> choice = List.of(new Choice(member, action, "ads"));
    policy = policy.inForce(policy.edition() + 1, policy.choices().with(choice));
  }

  private Label read(IntStream members) {
    return Label.joinAll(
        members.mapToObj(id -> Label.PUBLIC.about(policy.consent().of(id))).toList());
  }

  private boolean passes(Label label) {
    return policy.destination("ads").check(label) == Verdict.ALLOW;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 3000, Subjects.MAX_KEPT})
  void onlyItsOwnMembersCanStopAJoin(int count) {
    Label all = read(IntStream.range(0, count));
    choose(Choice.Action.WITHDRAW, count);
    assertThat(passes(all)).isTrue();
    assertThat(passes(Label.decode(all.encode()))).isTrue();
    choose(Choice.Action.WITHDRAW, count - 1);
    assertThat(
            List.of(
                all,
                Label.decode(all.encode()),
                all.with(policy.consent().aggregate(all.subjects()))))
        .noneMatch(this::passes);
    choose(Choice.Action.GRANT, count - 1);
    assertThat(passes(all)).isTrue();
  }

  @Test
  void pastTheNamesThatAProcessKeepsAWithdrawalStillBinds() {
    Label all = read(IntStream.rangeClosed(0, Subjects.MAX_KEPT));
    assertThat(all.subjects().isBatch()).isTrue();
    assertThat(passes(all)).isTrue();
    choose(Choice.Action.WITHDRAW, 0);
    assertThat(passes(all)).isFalse();
  }

  private record Held(Label label, BitSet members) {}

  @Test
  void noHistoryOfJoinsHopsAndChoicesLetsAWithdrawnMemberPass() {
    var random = new Random(54);
    BitSet withdrawn = new BitSet();
    List<Held> held = new ArrayList<>();
    int[] verdicts = new int[2];
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(8) == 0) {
        int member = withdrawn.cardinality() > 5 ? withdrawn.nextSetBit(0) : random.nextInt(300);
        withdrawn.flip(member);
        choose(withdrawn.get(member) ? Choice.Action.WITHDRAW : Choice.Action.GRANT, member);
      }
      BitSet members = new BitSet();
      random.ints(random.nextInt(12), 0, 300).forEach(members::set);
      Label label = read(members.stream());
      for (int parts = held.isEmpty() ? 0 : random.nextInt(5) / 2; parts > 0; parts--) {
        Held part = held.get(held.size() - 1 - random.nextInt(Math.min(12, held.size())));
        Label both = label.join(part.label);
        assertThat(both)
            .isEqualTo(part.label.join(label))
            .hasSameHashCodeAs(part.label.join(label));
        assertThat(List.of(label, part.label)).allMatch(both::covers);
        label = both;
        members.or(part.members);
      }
      label = random.nextInt(6) == 0 ? Label.decode(label.encode()) : label;
      held.add(new Held(label, members));
      Held judged = held.get(held.size() - 1 - random.nextInt(Math.min(12, held.size())));
      boolean consents = !judged.members.intersects(withdrawn);
      if (!consents || !judged.label.subjects().isBatch()) {
        assertThat(passes(judged.label)).as("step %d", step).isEqualTo(consents);
        verdicts[consents ? 1 : 0]++;
      }
    }
    assertThat(Math.min(verdicts[0], verdicts[1])).isGreaterThan(2_000);
  }
}
