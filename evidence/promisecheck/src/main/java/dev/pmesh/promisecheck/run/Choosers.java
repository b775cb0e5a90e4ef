package dev.pmesh.promisecheck.run;

import dev.pmesh.policy.Choice;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.protocol.admin.ConsentClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** One group of members, who keep changing their minds, a few at a time. */
record Choosers(Machine machine, int group) {
  static final int GROUPS = 8;

  private static final int AT_A_TIME = 8;

  void keepChoosing(long end) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(machine.options.seed + group);
    ConsentClient consent = machine.control.consent();
    BitSet withdrawn = new BitSet();
    while (Event.now() < end) {
      List<Choice> choices = new ArrayList<>();
      for (int place :
          random.ints(0, Offer.MEMBERS / GROUPS).distinct().limit(AT_A_TIME).toArray()) {
        withdrawn.flip(place);
        var action = withdrawn.get(place) ? Choice.Action.WITHDRAW : Choice.Action.GRANT;
        choices.add(new Choice((long) place * GROUPS + group, action, Offer.PURPOSE));
      }
      long sent = Event.now();
      Chores.insist(
          "change consent",
          () -> {
            consent.apply(choices);
            return true;
          });
      for (Choice choice : choices) {
        Payload member = new Payload(choice.member(), 0, sent);
        machine.recorder.add(
            Kind.CHOSE, Hop.OFFER, Offer.SINK, member, sent, choice.action().toString());
      }
    }
  }
}
