package dev.pmesh.local.keeper;

import dev.pmesh.local.keeper.Request.Kind;
import dev.pmesh.local.keeper.Request.Mandate;
import dev.pmesh.local.keeper.Request.Reply;
import dev.pmesh.local.witness.Farewell;
import dev.pmesh.local.witness.Lives;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds elections. The keeper that holds one need not win it. */
final class Campaign {
  private static final Logger log = LoggerFactory.getLogger(Campaign.class);
  private static final long FIRST_ASK_MILLIS = 10;
  private static final long COMPLAIN_MILLIS = 10_000;
  private static final long LEAVE_MILLIS = 2000;

  private final long life = Lives.begin();
  private final int self;
  private final Shard shard;
  private final Allegiance allegiance;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** Short at first, as the other standby is about to notice too, and then enough for a far one. */
  private long askMillis = FIRST_ASK_MILLIS;

  private long complainAt = Keeper.millis() + COMPLAIN_MILLIS;

  private record Peer(Link link, ThreadPoolExecutor thread) {}

  Campaign(Shard shard, int self, Credentials store, Allegiance allegiance) {
    this.self = self;
    this.shard = shard;
    this.allegiance = allegiance;
    for (int other : shard.others(self)) {
      var thread = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
      peers.put(other, new Peer(new Link(shard, other, store), thread));
    }
  }

  /** Learns the others' terms, and has the connections open for when they are needed. */
  void keepInTouch() {
    if (allegiance.standing().led()) {
      askMillis = FIRST_ASK_MILLIS;
      complainAt = Keeper.millis() + COMPLAIN_MILLIS;
    }
    var unused = send(shard.others(self), question());
  }

  Request question() {
    return Request.ask(self, life, allegiance.leftBy());
  }

  /** Call once the server has stopped. A peer that has restarted lately must first hear of it. */
  Optional<Farewell> leave() throws InterruptedException {
    BlockingQueue<Optional<Reply>> replies = new LinkedBlockingQueue<>();
    for (Peer peer : peers.values()) {
      peer.thread.execute(
          () -> replies.add(call(peer.link, question()).or(() -> call(peer.link, question()))));
    }
    Optional<Farewell> farewell = Optional.empty();
    for (int i = 0; i < peers.size() && farewell.isEmpty(); i++) {
      Optional<Reply> next = replies.poll(LEAVE_MILLIS, TimeUnit.MILLISECONDS);
      if (next != null) {
        farewell = next.flatMap(reply -> allegiance.leave(life, reply.standing().copy()));
      }
    }
    return farewell;
  }

  /**
   * Tries once. It first only asks, so that a keeper that is cut off disturbs nobody.
   *
   * @param ownVote casts this keeper's vote, once it has agreed to the term
   * @param own hands this keeper a request
   */
  void run(Supplier<Reply> ownVote, Function<Request, Reply> own) throws InterruptedException {
    Predicate<Reply> willing = reply -> reply.standing().ready() && !reply.standing().led();
    List<Reply> asked =
        gather(own.apply(Request.ASK), send(shard.others(self), question()), willing, askMillis);
    if (!Election.isQuorum(asked)) {
      askMillis = Math.min(askMillis * 5 / 4, Link.PATIENCE_MILLIS / 4);
      complain(asked);
      return;
    }
    long term = Election.nextTerm(asked, self, System.currentTimeMillis());
    if (!allegiance.propose(term)) {
      return;
    }
    List<Integer> voters =
        asked.stream().map(reply -> reply.standing().copy()).filter(copy -> copy != self).toList();
    Answers answers = send(voters, new Request(Kind.VOTE, term, null, null));
    List<Reply> votes = gather(ownVote.get(), answers, Reply::granted, Link.PATIENCE_MILLIS);
    if (Election.isQuorum(votes)) {
      Mandate mandate = Election.decide(votes, term);
      if (Election.awaitsWitness(votes, mandate, term)) {
        if (mayComplain()) {
          log.warn("All copies have crashed, and wait for the roots to say that no disk went back");
        }
        return;
      }
      log.info("Term {} goes to {}: {}", term, shard.copies().get(mandate.winner()).name(), votes);
      Request lead = new Request(Kind.LEAD, term, null, mandate);
      if (mandate.winner() == self) {
        var unused = own.apply(lead);
      } else {
        var unused = send(List.of(mandate.winner()), lead);
      }
    }
  }

  private record Answers(int expected, BlockingQueue<Optional<Reply>> queue) {}

  private Answers send(List<Integer> to, Request request) {
    Answers answers = new Answers(to.size(), new LinkedBlockingQueue<>());
    peers.forEach(
        (copy, peer) -> {
          // Questions to a peer that hangs must not pile up.
          boolean needless = request.kind() == Kind.ASK && !peer.thread.getQueue().isEmpty();
          if (to.contains(copy) && !needless) {
            peer.thread.execute(() -> answers.queue.add(call(peer.link, request)));
          }
        });
    return answers;
  }

  private Optional<Reply> call(Link link, Request request) {
    try {
      Reply reply = link.call(request);
      allegiance.learn(reply.standing());
      if (reply.seat().equals(Reply.RETURNED)) {
        allegiance.confirmedBy(reply.standing().copy());
      }
      return Optional.of(reply);
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  /** Waits until the replies that count are a quorum, all are in, or the time is up. */
  private static List<Reply> gather(
      Reply own, Answers answers, Predicate<Reply> counts, long millis)
      throws InterruptedException {
    List<Reply> replies = new ArrayList<>(counts.test(own) ? List.of(own) : List.of());
    long end = Keeper.millis() + millis;
    for (int i = 0; i < answers.expected && !Election.isQuorum(replies); i++) {
      Optional<Reply> next = answers.queue.poll(end - Keeper.millis(), TimeUnit.MILLISECONDS);
      if (next != null) {
        next.filter(counts).ifPresent(replies::add);
      }
    }
    return replies;
  }

  private boolean mayComplain() {
    boolean due = Keeper.millis() >= complainAt;
    if (due) {
      complainAt = Keeper.millis() + COMPLAIN_MILLIS;
    }
    return due;
  }

  private void complain(List<Reply> willing) {
    if (mayComplain()) {
      log.warn(
          "No primary can be chosen by {}: start all three copies, or see \"Failover\" in"
              + " docs/postgres.md",
          willing.stream().map(Reply::standing).toList());
    }
  }
}
