package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admissions that follow the choices say what the screen itself does. */
class AdmissionsTest {
  private static final String TEXT =
      """
      purposes: [ads.targeting, training]
      categories:
        profile: {owner: product, allow: ["*"]}
      destinations: {}
      consent: {ads.targeting: opt_out, training: opt_in}
      """;
  private static final List<String> PURPOSES = List.of("ads", "ads.targeting", "training");

  private Policy policy = Policy.EMPTY.next(TEXT).inForce(1, Choices.NONE);

  private void choose(List<Choice> choices) {
    policy = policy.inForce(policy.edition() + 1, policy.choices().with(choices));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ads.targeting", "training", "ads.targeting,training"})
  void throughRandomChoices(String purposes) {
    Random random = new Random(1);
    List<String> ids = new ArrayList<>();
    for (int n = 0; n < 6; n++) {
      ids.addAll(List.of("" + n, "0" + n, "+" + n, "user" + n, "-1" + n, "9000000" + n));
    }
    Screen screen = policy.consent().screenFor(List.of(purposes.split(",", -1)));
    int ended = 0;
    for (int step = 0; step < 600; step++) {
      Admissions before = screen.admissions();
      List<String> admitted = ids.stream().filter(id -> screen.admits(Members.key(id))).toList();
      String id = ids.get(random.nextInt(ids.size()));
      String purpose = PURPOSES.get(random.nextInt(PURPOSES.size()));
      int kind = random.nextInt(20);
      choose(
          List.of(
              kind == 0
                  ? Choice.erase(id)
                  : kind < 6 ? Choice.withdraw(id, purpose) : Choice.grant(id, purpose)));
      if (admitted.stream().anyMatch(it -> !screen.admits(Members.key(it)))) {
        assertThat(before.holdUnder(screen)).isFalse();
        ended++;
      } else if (id.startsWith("user") || kind >= 6) {
        assertThat(before.holdUnder(screen)).isTrue();
      }
      if (step == 200) {
        choose(many("training", true));
        choose(many("ads.targeting", false));
      }

      Admissions now = screen.admissions();
      assertThat(now.exceptions()).isEqualTo(Admissions.of(screen.rolls(), null).exceptions());
      for (String each : ids) {
        long key = Members.key(each);
        if (!now.admitsByDefault() || Members.unpadded(key) == key) {
          assertThat(admits(now, key)).as(each).isEqualTo(screen.admits(key));
        }
      }
    }
    assertThat(ended).isGreaterThan(10);
    assertThat(screen.admissions().refusedBits().length).isBetween(1000, 2000);
  }

  private static List<Choice> many(String purpose, boolean grant) {
    return IntStream.range(10, 5000)
        .mapToObj(
            n -> grant ? Choice.grant("" + 2 * n, purpose) : Choice.withdraw("" + 3 * n, purpose))
        .toList();
  }

  private static boolean admits(Admissions all, long key) {
    return (key >= 0 && key / Byte.SIZE < all.refusedBits().length)
        ? !BitSet.valueOf(all.refusedBits()).get((int) key)
        : (Arrays.binarySearch(all.otherExceptions(), key) < 0) == all.admitsByDefault();
  }
}
