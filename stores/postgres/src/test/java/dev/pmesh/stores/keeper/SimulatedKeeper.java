package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Campaign.Call;
import dev.pmesh.stores.keeper.Request.Kind;
import dev.pmesh.stores.keeper.Request.Reign;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.keeper.SimulatedCopy.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Drives a copy's real campaign and leadership, as a keeper's threads and sockets do. */
final class SimulatedKeeper {
  final SimulatedCopy copy;

  /** The life at the other end of each. A call fails once that has ended. */
  final Map<Object, @Nullable SimulatedKeeper> connections = new HashMap<>();

  private final SimulatedShard shard;
  private final Allegiance allegiance;
  private final Campaign campaign;
  private @Nullable Leadership leadership;
  private boolean yielding;

  /** Its server confirms that primary's commits until the keeper has told it otherwise. */
  private @Nullable Reign followed;

  SimulatedKeeper(SimulatedShard shard, int index, Disk disk) {
    this.shard = shard;
    copy = new SimulatedCopy(index, shard.now(), disk, shard::now);
    allegiance = copy.allegiance;
    campaign = new Campaign(allegiance, copy::question, shard::now, shard::now);
  }

  void step() {
    followed = allegiance.reign(2000);
    if (leadership != null && !leadership.lasts()) {
      leadership = null;
    }
    if (leadership != null && !leadership.isPromoted()) {
      copy.promote();
      leadership.promoted(
          new Reign(leadership.term, copy.index, History.NONE, Lineage.NONE, Map.of()));
    }
    if (leadership != null) {
      leadership.flushed(copy.log.size());
      if (!yielding) {
        shard.mayBeRead(leadership.term, leadership.grantMillis(shard.now() % 2000 < 1000));
      } else if (leadership.grantedMillis() == 0) {
        yielding = false;
        allegiance.setReady(false);
        allegiance.resign(leadership.term);
        shard.after(1000, this, () -> allegiance.setReady(true));
      }
    }
    carryOut(campaign.tick());
    shard.after(50, this, this::step);
  }

  /** As a primary does that finds itself sick. */
  void standAside() {
    yielding = leadership != null;
  }

  void keepInTouch() {
    for (int other : SimulatedShard.SHARD.others(copy.index)) {
      shard.call(this, other, copy.question(), this::learn);
    }
    shard.after(500, this, this::keepInTouch);
  }

  /**
   * The servers' part, which goes on while a keeper is frozen. Says whether it confirmed a write.
   */
  boolean fetchFrom(SimulatedKeeper primary) {
    Leadership theirs = primary.leadership;
    if (followed == null || theirs == null || theirs.term != followed.term()) {
      return false;
    }
    primary.copy.append(theirs.term, shard.now());
    copy.log = primary.copy.log;
    if (allegiance.isCaughtUp(theirs.term, copy.log.size())) {
      allegiance.trustDisk();
    }
    return true;
  }

  Reply answer(Request request) {
    return switch (request.kind()) {
      case ASK -> copy.answer(request);
      case BEAT -> reply(allegiance.hear(request.term(), Objects.requireNonNull(request.beat())));
      case RELEASE -> reply(allegiance.release(request.term()));
      case VOTE -> allegiance.vote(request.term()) ? vote() : reply(false);
      case LEAD -> reply(takeLead(request));
    };
  }

  private Reply reply(boolean granted) {
    return new Reply(granted, allegiance.standing(), null, 0, "");
  }

  private Reply vote() {
    followed = null;
    return leadership == null ? copy.vote() : reply(false);
  }

  private boolean takeLead(Request request) {
    if (!allegiance.lead(request.term())) {
      return false;
    }
    var mandate = Objects.requireNonNull(request.mandate());
    var own = new Leadership(request.term(), mandate, SimulatedShard.SHARD, allegiance, shard::now);
    leadership = own;
    SimulatedShard.SHARD.others(copy.index).forEach(to -> beat(own, own.new Follower(to), to));
    return true;
  }

  private void beat(Leadership own, Leadership.Follower standby, int to) {
    if (!own.lasts()) {
      own.release()
          .ifPresentOrElse(
              last -> shard.call(this, to, last, reply -> {}),
              () -> shard.hangUp(copy.index, to, own.term));
      return;
    }
    shard.call(
        this,
        to,
        standby.nextBeat(),
        reply -> {
          reply.ifPresentOrElse(standby::answered, standby::failed);
          shard.after(standby.pauseMillis(), this, () -> beat(own, standby, to));
        });
  }

  private void carryOut(List<? extends Campaign.Effect> effects) {
    for (Campaign.Effect effect : effects) {
      if (effect instanceof Call call && call.to() == copy.index) {
        shard.after(
            shard.delay(),
            this,
            () -> {
              Reply own = call.request().kind() == Kind.VOTE ? vote() : answer(call.request());
              carryOut(campaign.answered(call, Optional.of(own)));
            });
      } else if (effect instanceof Call call) {
        shard.call(
            this,
            call.to(),
            call.request(),
            reply -> {
              learn(reply);
              carryOut(campaign.answered(call, reply));
            });
      }
    }
  }

  private void learn(Optional<Reply> reply) {
    reply.ifPresent(answer -> answer.inform(allegiance));
  }
}
