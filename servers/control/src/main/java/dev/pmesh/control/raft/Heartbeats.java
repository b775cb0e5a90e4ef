package dev.pmesh.control.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's second line to each follower, which carries no entries. Ratis's own appender makes one
 * call at a time, so a long one would cost the leader its place.
 *
 * <p>The lines also prove to a reader that this root still leads. Ratis's read index cannot: it
 * asks nobody while the commit index stands still, as it does on a leader that is cut off.
 */
final class Heartbeats implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);

  /** Over Ratis's own pause of 250 ms, and well under the least election timeout. */
  private static final Duration LATE = Duration.ofMillis(300);

  /** So that no heartbeat waits for a handshake. */
  private static final Duration KEEP_OPEN = Duration.ofSeconds(10);

  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(100);
  private static final Duration WHILE_ENTRIES_TRAVEL = Duration.ofMillis(5);

  /** Sends on a connection that carries no entries. */
  interface Sender {
    AppendEntriesReplyProto send(AppendEntriesRequestProto heartbeat) throws IOException;
  }

  private final Sender sender;
  private final Map<RaftPeerId, Line> lines = new HashMap<>();
  private volatile long round;
  private volatile long news;
  private volatile boolean closed;

  Heartbeats(Sender sender) {
    this.sender = sender;
  }

  /** Opens a line that lasts as long as this appender, which has yet to start. */
  synchronized void accompany(LogAppender appender) {
    Line line = new Line(appender);
    lines.put(appender.getFollowerId(), line);
    line.thread.setDaemon(true);
    line.thread.start();
  }

  /** Tells each follower that this entry is committed, as soon as it has the entry. */
  synchronized void announce(long index) {
    if (index > news) {
      news = index;
      wakeAll();
    }
  }

  /** Returns once a majority has taken this root for the leader of this term, after the call. */
  synchronized void confirm(RaftServer.Division leader, long term, Duration patience)
      throws IOException {
    long asked = round + 1;
    round = asked;
    wakeAll();
    long end = System.nanoTime() + patience.toNanos();
    while (true) {
      RaftConfiguration voters = leader.getRaftConf();
      Collection<RaftPeer> former = voters.getPreviousPeers();
      if (agree(voters.getCurrentPeers(), leader.getId(), term, asked)
          && (former.isEmpty() || agree(former, leader.getId(), term, asked))) {
        return;
      }
      if (closed || leader.getInfo().getCurrentTerm() != term || end - System.nanoTime() <= 0) {
        throw new IOException("no majority of the roots confirms that this one leads");
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }

  /** The followers, those with most entries on their disks first. */
  synchronized List<FollowerInfo> followers() {
    // Read once, as the indexes move while they are sorted.
    Map<FollowerInfo, Long> stored = new HashMap<>();
    lines.values().forEach(line -> stored.put(line.follower, line.follower.getMatchIndex()));
    return stored.keySet().stream().sorted(Comparator.comparing(stored::get).reversed()).toList();
  }

  @Override
  public synchronized void close() {
    closed = true;
    wakeAll();
    notifyAll();
  }

  private boolean agree(Collection<RaftPeer> voters, RaftPeerId self, long term, long asked) {
    long agreeing = 0;
    for (RaftPeer voter : voters) {
      Line line = lines.get(voter.getId());
      if (voter.getId().equals(self)
          || (line != null && line.answeredTerm == term && line.answeredRound >= asked)) {
        agreeing++;
      }
    }
    return agreeing > voters.size() / 2;
  }

  private void wakeAll() {
    lines.values().forEach(line -> LockSupport.unpark(line.thread));
  }

  private final class Line {
    private final LogAppender appender;
    private final FollowerInfo follower;
    private final Thread thread = new Thread(this::run, "pmesh-heartbeats");
    private long answeredRound;
    private long answeredTerm;
    private long told;
    private long sentNanos = System.nanoTime() - KEEP_OPEN.toNanos();

    Line(LogAppender appender) {
      this.appender = appender;
      this.follower = appender.getFollower();
    }

    private void run() {
      long latestStart = System.nanoTime() + KEEP_OPEN.toNanos();
      while (!closed && !appender.isRunning() && System.nanoTime() - latestStart < 0) {
        LockSupport.parkNanos(WHILE_ENTRIES_TRAVEL.toNanos());
      }
      while (!closed && appender.isRunning()) {
        try {
          long pause = untilDue();
          if (pause > 0) {
            LockSupport.parkNanos(pause);
          } else {
            beat();
          }
        } catch (IOException | RuntimeException e) {
          LOG.debug("No heartbeat to {}: {}", follower.getId(), e.toString());
          Uninterruptibles.sleepUninterruptibly(AFTER_A_FAILURE);
        }
      }
      synchronized (Heartbeats.this) {
        lines.remove(follower.getId(), this);
        Heartbeats.this.notifyAll();
      }
    }

    private long untilDue() {
      if (appender.getServer().getRaftConf().getPeer(follower.getId()) == null) {
        // A newcomer with no vote is judged by how it takes the log.
        return AFTER_A_FAILURE.toNanos();
      }
      long known = Math.max(told, follower.getCommitIndex());
      long committed = news;
      if (round > answeredRound
          || Math.min(committed, follower.getMatchIndex()) > known
          || System.nanoTime() - sentNanos >= KEEP_OPEN.toNanos()) {
        return 0;
      }
      long silent = follower.getLastRpcResponseTime().elapsedTime().toLong(TimeUnit.NANOSECONDS);
      long untilLate = LATE.toNanos() - silent;
      return committed > known ? Math.min(untilLate, WHILE_ENTRIES_TRAVEL.toNanos()) : untilLate;
    }

    private void beat() throws IOException {
      long asked = round;
      long matched = follower.getMatchIndex();
      long committed = Math.min(news, matched);
      // A follower commits no further than the entry that a heartbeat names.
      AppendEntriesRequestProto heartbeat =
          appender
              .getLeaderState()
              .newAppendEntriesRequestProto(
                  follower,
                  List.of(),
                  matched > 0 ? appender.getPrevious(matched + 1) : null,
                  CallId.getAndIncrement());
      sentNanos = System.nanoTime();
      AppendEntriesReplyProto reply = sender.send(heartbeat);
      if (reply.getResult() == AppendResult.NOT_LEADER
          || reply.getTerm() > heartbeat.getLeaderTerm()) {
        appender.onFollowerTerm(reply.getTerm());
        throw new IOException("it follows another leader");
      }
      follower.updateLastRpcResponseTime();
      told = Math.max(told, committed);
      synchronized (Heartbeats.this) {
        answeredRound = asked;
        answeredTerm = heartbeat.getLeaderTerm();
        Heartbeats.this.notifyAll();
      }
    }
  }
}
