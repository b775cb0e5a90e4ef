package dev.pmesh.stores.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.stores.keeper.Request.Mandate;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.witness.Verdict;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * Who may choose a primary, and whom.
 *
 * <p>A commit is on two of the three copies. So it is on one of any two that are whole, and on one
 * of all three if a single disk has gone back. That one has the longest log of the newest term.
 */
final class Election {
  private static final Comparator<Reply> RANK =
      Comparator.<Reply>comparingLong(vote -> held(vote).logTerm())
          .thenComparingLong(vote -> held(vote).position())
          .thenComparing(vote -> !held(vote).copied())
          // If none has data, one that has lost its own wins, and makes no empty database.
          .thenComparing(vote -> !held(vote).lineage().equals(Lineage.NONE))
          .thenComparingInt(vote -> -vote.standing().copy());

  private Election() {}

  static boolean isQuorum(List<Reply> replies) {
    List<Integer> present = replies.stream().map(reply -> reply.standing().copy()).toList();
    return replies.size() == Shard.COPIES
        || replies.stream()
                .map(Reply::standing)
                .filter(Standing::whole)
                .filter(copy -> copy.needs() == Standing.NOBODY || present.contains(copy.needs()))
                .count()
            >= 2;
  }

  /** A term that no other keeper picks. The clock keeps terms rising after a restore. */
  static long nextTerm(List<Reply> replies, int proposer, long nowMillis) {
    long newest = replies.stream().mapToLong(reply -> reply.standing().term()).max().orElse(0);
    return Math.max(newest / Shard.COPIES + 1, nowMillis) * Shard.COPIES + proposer;
  }

  /** Whether the roots' answers could still put the commits in doubt, or out of it. */
  static boolean awaitsWitness(List<Reply> votes, long term) {
    return witnessedIf(Verdict.CURRENT, votes, term) != witnessedIf(Verdict.WENT_BACK, votes, term);
  }

  private static long witnessedIf(Verdict answer, List<Reply> votes, long term) {
    List<Reply> answered =
        votes.stream()
            .map(
                vote ->
                    held(vote).disk() == Verdict.PENDING
                        ? new Reply(true, vote.standing(), held(vote).judged(answer), 0, "")
                        : vote)
            .toList();
    return decide(answered, term).lineage().witnessed();
  }

  /** How many are known to lack what they may have confirmed: the empty, the copied and the old. */
  private static long lostDisks(List<Reply> votes) {
    return votes.stream().filter(vote -> !vote.standing().whole() && !isInPlace(vote)).count()
        + disks(votes, Verdict.WENT_BACK);
  }

  private static long disks(List<Reply> votes, Verdict verdict) {
    return votes.stream().filter(vote -> isInPlace(vote) && held(vote).disk() == verdict).count();
  }

  private static boolean isInPlace(Reply vote) {
    return held(vote).position() > 0 && !held(vote).copied();
  }

  /**
   * Whether the winner may lack commits that a loser has, so that only an operator can choose. A
   * folder that was put there may have a log of its own making, or one whose terms are lost.
   */
  static boolean isContested(List<Reply> votes) {
    Holding best = held(winner(votes));
    return votes.stream().filter(Election::isInPlace).count() < 2
        && votes.stream()
            .filter(vote -> held(vote).position() > 0 && held(vote).position() != best.position())
            .anyMatch(vote -> isInPlace(vote) || held(vote).logTerm() == 0);
  }

  /** Counts the votes of a quorum. */
  static Mandate decide(List<Reply> votes, long term) {
    Reply winner = winner(votes);
    long quiet = votes.stream().mapToLong(Reply::quietMillis).max().orElseThrow();
    return new Mandate(winner.standing().copy(), lineage(votes, held(winner), term), quiet);
  }

  /** Of two copies in place, one has every commit. */
  private static Reply winner(List<Reply> votes) {
    List<Reply> inPlace = votes.stream().filter(Election::isInPlace).toList();
    return Collections.max(inPlace.size() >= 2 ? inPlace : votes, RANK);
  }

  private static Lineage lineage(List<Reply> votes, Holding best, long term) {
    Lineage last = best.lineage();
    String listed = votes.stream().map(Reply::seat).sorted().toList().toString();
    String seats = UUID.nameUUIDFromBytes(listed.getBytes(UTF_8)).toString();
    if (best.copied() || votes.stream().filter(vote -> held(vote).position() > 0).count() < 2) {
      return new Lineage(term, term, term, seats);
    }
    // The third may lack what those two confirmed, however it has fared itself.
    if (lostDisks(votes) >= 2) {
      return new Lineage(last.origin(), term, term, seats);
    }
    long whole = votes.stream().filter(vote -> vote.standing().whole()).count();
    boolean clean =
        votes.stream().anyMatch(v -> held(v).clean() && held(v).logTerm() == best.logTerm());
    // Of two disks that did not go back, one has each commit. An unproved one counts for nothing.
    boolean complete = clean || whole + disks(votes, Verdict.CURRENT) >= 2;
    return complete && whole > 0
        ? last
        : new Lineage(last.origin(), complete ? last.witnessed() : term, term, seats);
  }

  private static Holding held(Reply vote) {
    return Objects.requireNonNull(vote.holding());
  }
}
