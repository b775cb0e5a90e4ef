package dev.pmesh.kafka.internal.consume;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import dev.pmesh.kafka.FetchPacing;
import dev.pmesh.kafka.internal.call.Terms;
import dev.pmesh.kafka.internal.client.ClientVersion;
import dev.pmesh.kafka.internal.client.StandIn;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A consumer's partitions and its commits. Kafka's own commits would cover all that was polled;
 * these stop at the first record that is neither handled nor audited, or whose outputs are not yet
 * stored.
 */
final class Lanes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Lanes.class);
  private static final Duration COMMIT_LIMIT = Duration.ofSeconds(10);
  private static final Duration OFFSETS_LIMIT = Duration.ofSeconds(5);

  /** Between commits of a consumer with state that cover no write. Each holds up its thread. */
  private static final Duration BARE_COMMITS_APART = Duration.ofSeconds(1);

  final @Nullable Writer transactions;
  final Guard kafka;
  final Unconfirmed unconfirmed;
  final Terms terms;
  private final Supplier<Consumer<byte[], byte[]>> members;
  private final Map<String, Object> settings;
  private final Map<TopicPartition, Lane> held = new HashMap<>();
  private Consumer<byte[], byte[]> consumer;
  private TopicIds ids;
  private @Nullable Writer stateWriter;
  private final RateLimiter plainCommits = RateLimiter.create(FetchPacing.COMMITS_A_SECOND);
  private boolean committing;
  private @Nullable Exception commitFailure;
  private long nextBareCommitNanos = System.nanoTime();

  Lanes(Guard kafka, Subscription<?, ?> wanted) {
    this.kafka = kafka;
    this.settings = new HashMap<>(wanted.settings());
    this.transactions = wanted.transactions();
    this.unconfirmed = new Unconfirmed(wanted.batching().maxCalls());
    var keys = StandIn.ForBytes.of(List.of(wanted.keys()));
    var values = StandIn.ForBytes.of(List.of(wanted.values()));
    this.members = () -> kafka.clients().member(wanted.group(), settings, keys, values);
    this.consumer = members.get();
    this.ids = new TopicIds(consumer);
    this.terms = new Terms(kafka.clients(), patience());
  }

  /** Slow work is reported before it overruns a timeout that the application has set. */
  private Duration patience() {
    return Stream.of(
            settings.get(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG),
            transactions == null ? null : transactions.chosenTransactionMillis())
        .filter(Objects::nonNull)
        .map(millis -> Duration.ofMillis(Long.parseLong(millis.toString().trim())).dividedBy(2))
        .reduce(Terms.PATIENCE, Comparators::min);
  }

  Consumer<byte[], byte[]> consumer() {
    return consumer;
  }

  /**
   * The producer that commits keyed state with its input, where the application gave none. Call it
   * before each such transaction.
   */
  Writer stateWriter() {
    awaitCommit();
    if (mustRejoin()) {
      throw Transaction.Failed.forNow(new KafkaException("an earlier commit may yet arrive"));
    }
    return ownProducer();
  }

  /**
   * Whether a plain commit, from before the consumer knew of its state, could still move the
   * offsets of writes back. The group turns it down once its sender is no member.
   */
  boolean mustRejoin() {
    return terms.expectsState() && held.values().stream().anyMatch(lane -> lane.commitMayArrive);
  }

  private Writer ownProducer() {
    try {
      if (stateWriter == null) {
        stateWriter = Writer.own(kafka, Writer.newTransactionalId(), Map.of());
      }
      return stateWriter;
    } catch (KafkaException e) {
      throw Transaction.Failed.forNow(e);
    }
  }

  /** Waits for a commit that is under way, which could else move a transaction's offsets back. */
  void awaitCommit() {
    try {
      if (committing) {
        // With offsets, Kafka's client would send again and not tell of a try that got no answer.
        consumer.commitSync(Map.of(), COMMIT_LIMIT);
      }
      if (committing) {
        throw new TimeoutException("a commit is still under way");
      }
    } catch (KafkaException e) {
      throw Transaction.Failed.forNow(e);
    }
  }

  /** May be called from any thread. */
  void beginClosing() {
    terms.beginClosing();
  }

  boolean isClosing() {
    return terms.isClosing();
  }

  /**
   * Replaces the client with a new member. That claims no instance id if the old one was fenced: it
   * would fence whoever holds it now, and two instances would take it from each other for ever.
   */
  void replaceMember(boolean fenced) {
    try {
      if (fenced) {
        ClientVersion.close(consumer, Duration.ZERO);
      } else {
        ClientVersion.leaveAndClose(consumer, OFFSETS_LIMIT);
      }
    } catch (KafkaException e) {
      LOG.debug("The former member's client did not close cleanly", e);
    }
    held.clear();
    committing = false;
    if (fenced) {
      settings.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    }
    consumer = members.get();
    ids = new TopicIds(consumer);
  }

  Lane of(TopicPartition partition) {
    return held.computeIfAbsent(partition, p -> new Lane(p, kafka.topic(p.topic())));
  }

  boolean holds(Lane lane) {
    return held.get(lane.partition) == lane;
  }

  List<Lane> stopped() {
    return held.values().stream().filter(Lane::stopped).toList();
  }

  void release(Collection<TopicPartition> partitions) {
    partitions.forEach(held::remove);
    unconfirmed.drop(partitions);
  }

  /**
   * Those whose offsets are of an earlier topic of their name, each with the present one's mark.
   *
   * @param brokers is asked before that is believed, as the client may be the one that is behind
   */
  Map<Lane, String> ofRemadeTopics(Function<String, Uuid> brokers) {
    Map<Lane, String> remade = new HashMap<>();
    Map<String, String> asked = new HashMap<>();
    for (Lane lane : held.values()) {
      String seen = ids.markOf(lane.topic.name);
      if (seen.equals(TopicIds.UNKNOWN) || seen.equals(lane.topicMark)) {
        continue;
      }
      if (!ids.isOfThisCluster(lane.topicMark)) {
        lane.topicMark = seen;
        continue;
      }
      String present =
          asked.computeIfAbsent(lane.topic.name, name -> ids.markOf(brokers.apply(name)));
      if (!present.equals(lane.topicMark) && consumer.assignment().contains(lane.partition)) {
        remade.put(lane, present);
      }
    }
    return remade;
  }

  /**
   * Forgets all of a partition's offsets, and gives the lane that reads it from its first record.
   */
  Lane startOver(Lane old, String topicMark) {
    consumer.seekToBeginning(List.of(old.partition));
    release(List.of(old.partition));
    Lane lane = of(old.partition);
    lane.topicMark = topicMark;
    lane.heldBack = old.heldBack;
    lane.commitMayArrive = old.commitMayArrive;
    resume();
    return lane;
  }

  /** Stops fetching a partition. It will start again with this record. */
  void stop(Lane lane, long offset) {
    lane.stoppedAt = offset;
    consumer.pause(List.of(lane.partition));
    consumer.seek(lane.partition, offset);
  }

  void holdBack(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> of(partition).heldBack = true);
    consumer.pause(partitions);
  }

  /**
   * Returns when no former owner of these partitions can commit any more. The group turns down its
   * new offsets, and Kafka answers only once the transactions with earlier ones have ended.
   */
  void awaitFormerOwners(Set<TopicPartition> partitions) {
    consumer
        .committed(partitions, OFFSETS_LIMIT)
        .forEach(
            (partition, committed) -> {
              if (committed != null && of(partition).done == Lane.NONE) {
                of(partition).epoch = committed.leaderEpoch();
                if (ids.isOfThisCluster(committed.metadata())) {
                  of(partition).topicMark = committed.metadata();
                }
              }
            });
  }

  void admit(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> of(partition).heldBack = false);
    resume();
  }

  /** Leaves a partition alone for a moment, while the others go on. */
  void rest(Lane lane) {
    lane.rest();
    consumer.pause(List.of(lane.partition));
  }

  void wakeRested() {
    for (Lane lane : held.values()) {
      if (lane.resting && lane.hasRested(kafka.boundary())) {
        lane.resting = false;
        if (lane.fetches()) {
          consumer.resume(List.of(lane.partition));
        }
      }
    }
  }

  /** Fetches from every partition that has no reason of its own to wait. */
  void resume() {
    consumer.resume(consumer.paused().stream().filter(p -> of(p).fetches()).toList());
  }

  void pause() {
    consumer.pause(consumer.assignment());
  }

  /**
   * Commits without waiting, unless a commit is under way: the broker takes them one flush at a
   * time, and a queue of them would hold up the heartbeats too. A busy consumer also waits for its
   * pace. The next call makes up for it.
   */
  void commit() {
    commit(false);
  }

  private void commit(boolean urgent) {
    if (committing) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = progress();
    offsets.entrySet().removeIf(next -> next.getValue().offset() == of(next.getKey()).sent);
    if (offsets.isEmpty()) {
      return;
    }
    // A partition's first position may not wait: a restart could begin further on.
    boolean mayWait = !urgent && offsets.keySet().stream().allMatch(at -> of(at).sent != Lane.NONE);
    if (countsOnce()) {
      if (mayWait && transactions == null && System.nanoTime() - nextBareCommitNanos < 0) {
        return;
      }
      commitInTransaction(offsets);
      nextBareCommitNanos = System.nanoTime() + BARE_COMMITS_APART.toNanos();
    } else if (mayWait && !plainCommits.tryAcquire()) {
      return;
    } else {
      List<Lane> covered = offsets.keySet().stream().map(this::of).toList();
      consumer.commitAsync(offsets, (committed, failure) -> answered(covered, failure));
      committing = true;
    }
    offsets.forEach((partition, next) -> of(partition).sent = next.offset());
  }

  private boolean countsOnce() {
    return transactions != null || stateWriter != null || terms.expectsState();
  }

  /**
   * A plain commit that timed out may still arrive after later transactions, and would move their
   * offsets back. Brokers turn down a late request of a transaction that has ended.
   */
  private void commitInTransaction(Map<TopicPartition, OffsetAndMetadata> offsets) {
    Transaction.commitOffsets(this, transactions == null ? ownProducer() : transactions, offsets);
  }

  /** As {@link #commitNow}, for a member that keeps its partitions. */
  void commitRewind() {
    awaitCommit();
    commitFailure = null;
    commit(true);
    awaitCommit();
    if (commitFailure != null) {
      throw commitFailure instanceof KafkaException e ? e : new KafkaException(commitFailure);
    }
  }

  private void answered(List<Lane> covered, @Nullable Exception failure) {
    committing = false;
    commitFailure = failure;
    if (failure != null) {
      held.values().forEach(lane -> lane.sent = Lane.NONE);
      covered.forEach(lane -> lane.commitMayArrive |= failure instanceof RetriableException);
    }
  }

  /**
   * Only for partitions that the member gives up, since that alone voids the commit if it arrives
   * late.
   */
  void commitNow(Collection<TopicPartition> leaving) {
    Map<TopicPartition, OffsetAndMetadata> offsets = progress();
    offsets.keySet().retainAll(leaving);
    consumer.commitSync(offsets, COMMIT_LIMIT);
    offsets.forEach((partition, next) -> of(partition).sent = next.offset());
  }

  /** Commits before partitions go to another member. A failure only repeats some records. */
  void commitIfPossible(Collection<TopicPartition> leaving) {
    try {
      unconfirmed.await(COMMIT_LIMIT);
      commitNow(leaving);
    } catch (KafkaException e) {
      LOG.warn("Could not commit, so some records will be handled again: {}", e.toString());
    }
  }

  private Map<TopicPartition, OffsetAndMetadata> progress() {
    Map<TopicPartition, Long> waiting = unconfirmed.oldest();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Lane lane : held.values()) {
      if (lane.done != Lane.NONE) {
        long safe = Math.min(lane.done, waiting.getOrDefault(lane.partition, lane.done));
        offsets.put(lane.partition, lane.at(safe));
      }
    }
    return offsets;
  }

  /** Where each partition's first record at or after a time is, if the consumer is past it. */
  Map<TopicPartition, OffsetAndMetadata> passedSince(long millis) {
    Map<TopicPartition, OffsetAndMetadata> passed = new HashMap<>();
    consumer
        .offsetsForTimes(Maps.toMap(consumer.assignment(), p -> millis))
        .forEach(
            (partition, found) -> {
              if (found != null && found.offset() < consumer.position(partition)) {
                passed.put(
                    partition, new OffsetAndMetadata(found.offset(), found.leaderEpoch(), ""));
              }
            });
    return passed;
  }

  /** The group's offsets that lie beyond what is done. Kafka waits for those in a transaction. */
  Map<TopicPartition, OffsetAndMetadata> committedAhead() {
    Map<TopicPartition, OffsetAndMetadata> ahead = new HashMap<>();
    consumer
        .committed(consumer.assignment(), COMMIT_LIMIT)
        .forEach(
            (partition, committed) -> {
              if (committed != null
                  && committed.offset() > of(partition).done
                  && (committed.metadata().equals(of(partition).topicMark)
                      || !ids.isOfThisCluster(committed.metadata()))) {
                ahead.put(partition, committed);
              }
            });
    return ahead;
  }

  void seek(TopicPartition partition, OffsetAndMetadata position) {
    Lane lane = of(partition);
    lane.doneUpTo(position);
    lane.stoppedAt = Lane.NONE;
    consumer.seek(partition, position);
  }

  /** Closing Kafka's consumer revokes its partitions, which commits. */
  @Override
  public void close() {
    try {
      consumer.close();
    } finally {
      if (stateWriter != null) {
        stateWriter.close(Duration.ZERO);
      }
    }
  }
}
