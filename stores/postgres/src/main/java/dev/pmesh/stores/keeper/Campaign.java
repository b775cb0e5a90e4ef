package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Kind;
import dev.pmesh.stores.keeper.Request.Mandate;
import dev.pmesh.stores.keeper.Request.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Holds elections, as a state machine that takes ticks and answers, and does no I/O. It first only
 * asks, so that a keeper that is cut off disturbs nobody. The one that holds it need not win it.
 */
final class Campaign {
  private static final long FIRST_ASK_MILLIS = 10;

  private final int self;
  private final Allegiance allegiance;
  private final Supplier<Request> question;
  private final LongSupplier clockMillis;
  private final LongSupplier wallMillis;

  /** Short at first, as the other standby is about to notice too, and then enough for a far one. */
  private long askMillis = FIRST_ASK_MILLIS;

  private Phase phase = Phase.IDLE;
  private long round;
  private long term;
  private long deadline;
  private int unanswered;
  private List<Reply> counted = new ArrayList<>();

  private enum Phase {
    IDLE,
    ASKING,
    VOTING
  }

  /** What its keeper is to do, or to log. */
  sealed interface Effect {}

  /** Its answer goes to {@link #answered}. This keeper has agreed to the term of its own vote. */
  record Call(long round, int to, Request request) implements Effect {}

  record TooFew(List<Standing> willing) implements Effect {}

  record AwaitsWitness() implements Effect {}

  record Contested(List<Reply> votes) implements Effect {}

  record Decided(long term, int winner, List<Reply> votes) implements Effect {}

  Campaign(
      Allegiance allegiance,
      Supplier<Request> question,
      LongSupplier clockMillis,
      LongSupplier wallMillis) {
    this.self = allegiance.standing().copy();
    this.allegiance = allegiance;
    this.question = question;
    this.clockMillis = clockMillis;
    this.wallMillis = wallMillis;
  }

  synchronized List<? extends Effect> tick() {
    if (phase != Phase.IDLE) {
      return clockMillis.getAsLong() < deadline ? List.of() : endRound();
    }
    if (allegiance.standing().led()) {
      askMillis = FIRST_ASK_MILLIS;
    }
    return allegiance.wantsElection()
        ? begin(Phase.ASKING, IntStream.range(0, Shard.COPIES), question.get(), askMillis)
        : List.of();
  }

  /** There is no reply if the call failed. */
  synchronized List<? extends Effect> answered(Call call, Optional<Reply> reply) {
    if (phase == Phase.IDLE || call.round != round) {
      return List.of();
    }
    reply.filter(this::counts).ifPresent(counted::add);
    return --unanswered == 0 || Election.isQuorum(counted) ? endRound() : List.of();
  }

  private boolean counts(Reply reply) {
    return phase == Phase.VOTING
        ? reply.granted()
        : reply.standing().ready() && !reply.standing().led();
  }

  private List<Call> begin(Phase next, IntStream copies, Request request, long millis) {
    phase = next;
    round++;
    deadline = clockMillis.getAsLong() + millis;
    counted = new ArrayList<>();
    Request own = next == Phase.ASKING ? Request.ASK : request;
    List<Call> calls =
        copies.mapToObj(copy -> new Call(round, copy, copy == self ? own : request)).toList();
    unanswered = calls.size();
    return calls;
  }

  private List<? extends Effect> endRound() {
    Phase ended = phase;
    phase = Phase.IDLE;
    return ended == Phase.ASKING ? propose() : decide();
  }

  private List<? extends Effect> propose() {
    List<Standing> willing = counted.stream().map(Reply::standing).toList();
    if (!Election.isQuorum(counted)) {
      askMillis = Math.min(askMillis * 5 / 4, Link.PATIENCE_MILLIS / 4);
      return List.of(new TooFew(willing));
    }
    term = Election.nextTerm(counted, self, wallMillis.getAsLong());
    Request ballot = new Request(Kind.VOTE, term, null, null);
    IntStream voters =
        IntStream.concat(IntStream.of(self), willing.stream().mapToInt(Standing::copy)).distinct();
    return allegiance.propose(term)
        ? begin(Phase.VOTING, voters, ballot, Link.PATIENCE_MILLIS)
        : List.of();
  }

  private List<Effect> decide() {
    if (!Election.isQuorum(counted)) {
      return List.of();
    }
    if (Election.isContested(counted)) {
      return List.of(new Contested(counted));
    }
    Mandate mandate = Election.decide(counted, term);
    return Election.awaitsWitness(counted, term)
        ? List.of(new AwaitsWitness())
        : List.of(
            new Call(round, mandate.winner(), new Request(Kind.LEAD, term, null, mandate)),
            new Decided(term, mandate.winner(), counted));
  }
}
