package dev.pmesh.stores.keeper;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.keeper.Campaign.Call;
import dev.pmesh.stores.keeper.Campaign.Contested;
import dev.pmesh.stores.keeper.Campaign.Decided;
import dev.pmesh.stores.keeper.Campaign.Effect;
import dev.pmesh.stores.keeper.Campaign.TooFew;
import dev.pmesh.stores.keeper.Request.Kind;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the calls of a keeper's {@link Campaign}, on a thread for each copy. */
final class Canvasser {
  private static final Logger log = LoggerFactory.getLogger(Canvasser.class);
  private static final long COMPLAIN_MILLIS = 10_000;
  private static final long LEAVE_MILLIS = 2000;

  private final long life = Lives.begin();
  private final int self;
  private final Shard shard;
  private final Allegiance allegiance;
  private final Campaign campaign;
  private final List<Line> lines = new ArrayList<>();
  private volatile long complainAt = Keeper.millis() + COMPLAIN_MILLIS;

  private record Line(Function<Request, Optional<Reply>> call, ThreadPoolExecutor thread) {}

  /** The last argument answers this keeper's calls to itself. */
  Canvasser(Shard shard, Credentials store, Allegiance allegiance, Function<Request, Reply> own) {
    this.self = allegiance.standing().copy();
    this.shard = shard;
    this.allegiance = allegiance;
    campaign = new Campaign(allegiance, this::question, Keeper::millis, System::currentTimeMillis);
    for (int copy = 0; copy < Shard.COPIES; copy++) {
      lines.add(
          new Line(
              copy == self ? own.andThen(Optional::of) : over(new Link(shard, copy, store)),
              new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>())));
    }
  }

  void tick() {
    carryOut(campaign.tick());
  }

  /** Learns the others' terms, and has the connections open for when they are needed. */
  void keepInTouch() {
    if (allegiance.standing().led()) {
      complainAt = Keeper.millis() + COMPLAIN_MILLIS;
    }
    shard.others(self).forEach(other -> send(other, question(), reply -> {}));
  }

  Request question() {
    return Request.ask(self, life, allegiance.leftBy());
  }

  /** Call once the server has stopped. A peer that has restarted lately must first hear of it. */
  Optional<Farewell> leave() throws InterruptedException {
    BlockingQueue<Optional<Reply>> replies = new LinkedBlockingQueue<>();
    for (int other : shard.others(self)) {
      Line line = lines.get(other);
      line.thread.execute(
          () -> replies.add(line.call.apply(question()).or(() -> line.call.apply(question()))));
    }
    Optional<Farewell> farewell = Optional.empty();
    for (int i = 1; i < Shard.COPIES; i++) {
      Optional<Reply> next = replies.poll(LEAVE_MILLIS, TimeUnit.MILLISECONDS);
      if (next != null && next.isPresent()) {
        Standing peer = next.get().standing();
        if (farewell.isEmpty() || peer.leads()) {
          Optional<Farewell> earlier = farewell;
          farewell = allegiance.leave(life, peer.copy()).or(() -> earlier);
        }
        // Once this copy is gone, the third can do nothing without its primary.
        if (farewell.isPresent() && (peer.leads() || !peer.led())) {
          break;
        }
      }
    }
    return farewell;
  }

  private void carryOut(List<? extends Effect> effects) {
    for (Effect effect : effects) {
      if (effect instanceof Call call) {
        send(call.to(), call.request(), reply -> carryOut(campaign.answered(call, reply)));
      } else if (effect instanceof Decided won) {
        String winner = shard.copies().get(won.winner()).name();
        log.info("Term {} goes to {}: {}", won.term(), winner, won.votes());
      } else if (Keeper.millis() >= complainAt) {
        complainAt = Keeper.millis() + COMPLAIN_MILLIS;
        complain(effect);
      }
    }
  }

  private void complain(Effect obstacle) {
    if (obstacle instanceof TooFew few) {
      log.warn(
          "No primary can be chosen by {}: start all three copies, or see docs/failover.md",
          few.willing());
    } else if (obstacle instanceof Contested rivals) {
      log.warn(
          "Two folders may each have commits that the other lacks. Choose one: stop the keepers,"
              + " and move the others' data away. They hold {}",
          rivals.votes().stream()
              .map(
                  vote -> shard.copies().get(vote.standing().copy()).name() + ": " + vote.holding())
              .toList());
    } else {
      log.warn("Copies have restarted, and wait for the roots to say that no disk went back");
    }
  }

  private void send(int to, Request request, Consumer<Optional<Reply>> then) {
    Line line = lines.get(to);
    // Questions to a peer that hangs must not pile up.
    if (request.kind() != Kind.ASK || line.thread.getQueue().isEmpty()) {
      line.thread.execute(() -> then.accept(line.call.apply(request)));
    }
  }

  private Function<Request, Optional<Reply>> over(Link link) {
    return request -> {
      try {
        Reply reply = link.call(request);
        reply.inform(allegiance);
        return Optional.of(reply);
      } catch (IOException down) {
        return Optional.empty();
      }
    };
  }
}
