package dev.pmesh.benchmarks.policy;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/** Prints what the choices of 60 million members take of an enforcer: memory, and time a check. */
public final class ConsentFootprint {
  private static final int MEMBERS = 60_000_000;
  private static final int CHECKS = 2_000_000;
  private static final Policy RULES =
      Policy.EMPTY.next(
          """
          purposes: [ads, training]
          categories: {profile: {owner: product, allow: ["*"]}}
          destinations: {ads: {kind: service, purposes: [ads]}}
          consent: {ads: opt_out, training: opt_in}
          """);

  private ConsentFootprint() {}

  public static void main(String[] args) {
    measure("integers", 100, Members::key);
    measure("integers", 2, Members::key);
    measure("texts", 100, id -> Members.key("member " + id));
    measure("texts", 20, id -> Members.key("member " + id));
  }

  /** One member in {@code every} has withdrawn from ads, and allows training. */
  private static void measure(String ids, int every, LongUnaryOperator key) {
    long before = Footprint.liveBytes();
    Policy policy = RULES.inForce(1, choices(every, key));
    long bytes = Footprint.liveBytes() - before;
    long[] drawn = new SplittableRandom(1).longs(CHECKS, 0, MEMBERS).toArray();
    long[] keys = Arrays.stream(drawn).map(key).toArray();
    Label profile = policy.label(List.of("profile"));
    Destination ads = policy.destination("ads");
    long[] nanos = new long[5];
    for (int run = 0; run < nanos.length; run++) {
      long start = System.nanoTime();
      for (int i = 0; i < CHECKS; i++) {
        Verdict verdict = ads.check(profile.about(policy.consent().of(keys[i])));
        Scenario.require((verdict == Verdict.BLOCK) == (drawn[i] % every == 0));
      }
      nanos[run] = (System.nanoTime() - start) / CHECKS;
    }
    System.out.printf(
        "%s, 1 in %d has chosen twice: %.1f MB; to label and check a random member: %s ns%n",
        ids, every, bytes / 1e6, Arrays.toString(nanos));
  }

  private static Choices choices(int every, LongUnaryOperator key) {
    Choices choices = Choices.NONE;
    List<Choice> batch = new ArrayList<>();
    for (long id = 0; id < MEMBERS; id += every) {
      batch.add(new Choice(key.applyAsLong(id), Choice.Action.WITHDRAW, "ads"));
      batch.add(new Choice(key.applyAsLong(id), Choice.Action.GRANT, "training"));
      if (batch.size() == 200_000) {
        choices = choices.with(batch);
        batch.clear();
      }
    }
    return choices.with(batch);
  }
}
