package dev.pmesh.kafka;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ForwardingFuture;
import com.google.common.util.concurrent.Futures;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record on its way to the brokers. It tells its sender, and the handler's call it is part of.
 */
final class Output extends ForwardingFuture<RecordMetadata> implements Callback {
  private static final Logger LOG = LoggerFactory.getLogger(Output.class);

  private final Zone zone;
  private final @Nullable Callback callback;
  private @Nullable Attempt attempt;
  private Outbox.@Nullable Job job;
  private boolean inTransaction;
  private volatile @Nullable Future<RecordMetadata> sent;
  private volatile @Nullable Exception unheard;
  private volatile boolean turnedAway;

  /** A handler returned, but something that it sent was not stored. */
  static final class Lost extends RuntimeException {
    Lost(Exception cause) {
      super("an output of the handler was not stored: " + cause, cause);
    }
  }

  Output(Zone zone, @Nullable Callback callback) {
    this.zone = zone;
    this.callback = callback;
  }

  /** Whether a failure says that Kafka will never take a record as it is. */
  static boolean isUnsendable(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException
                    || cause instanceof InvalidRecordException
                    || cause instanceof InvalidTimestampException);
  }

  /**
   * @param inTransaction if so, a failure fails the commit, and an abort is no loss
   */
  void send(
      Producer<byte[], byte[]> wire, ProducerRecord<byte[], byte[]> record, boolean inTransaction) {
    this.inTransaction = inTransaction;
    Attempt call = Attempt.of(zone);
    if (call != null) {
      call.sendsAgain();
    }
    attempt = inTransaction && callback == null ? null : call;
    if (attempt != null) {
      attempt.sending(hasCallback());
    }
    job = Outbox.Job.current();
    if (job != null) {
      job.unanswered.incrementAndGet();
    }
    try {
      sent = wire.send(record, this);
    } catch (RuntimeException | Error thrownAtTheSender) {
      turnedAway = isThePartitioners(thrownAtTheSender);
      sent = Futures.immediateFailedFuture(thrownAtTheSender);
      if (call != null
          && !turnedAway
          && (thrownAtTheSender instanceof KafkaException
              || thrownAtTheSender instanceof IllegalStateException)) {
        call.notTaken((RuntimeException) thrownAtTheSender);
      }
      answer();
      throw thrownAtTheSender;
    }
  }

  /** What the application's partitioner throws for a record, it would throw at each try. */
  private static boolean isThePartitioners(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace())
        .takeWhile(frame -> !frame.getClassName().equals(Output.class.getName()))
        .anyMatch(frame -> frame.getMethodName().equals("partition"));
  }

  /** Whether the partitioner threw at the sender, so that the record is in no transaction. */
  boolean wasTurnedAway() {
    return turnedAway;
  }

  @Override
  public void onCompletion(RecordMetadata metadata, @Nullable Exception failure) {
    if (failure != null && !inTransaction) {
      unheard = failure;
    }
    try {
      if (callback != null) {
        call(callback, metadata, failure);
      }
    } finally {
      answer();
    }
  }

  /** Kafka would log the callback's exception in no zone, and its message may quote the record. */
  private void call(Callback callback, RecordMetadata metadata, @Nullable Exception failure) {
    try (Scope scope = zone.bind()) {
      try {
        callback.onCompletion(metadata, failure);
      } catch (RuntimeException e) {
        LOG.error("The callback of a send failed", e);
      }
    }
  }

  /** Once only: Kafka can throw from a send whose callback it calls as well. */
  private void answer() {
    Attempt waiting;
    synchronized (this) {
      waiting = attempt;
      attempt = null;
      if (job != null) {
        job.unanswered.decrementAndGet();
        job = null;
      }
    }
    if (waiting != null) {
      waiting.answered(this);
    }
  }

  boolean hasCallback() {
    return callback != null;
  }

  /** A task's exception reaches nobody, so a failure that it takes still fails its call. */
  private void thrown(ExecutionException failure) {
    Attempt call = Attempt.of(zone);
    if (call == null || !call.mayBeInTask()) {
      dealtWith();
    } else if (isUnsendable(failure)) {
      call.toldUnsendable(this);
    }
  }

  void dealtWith() {
    unheard = null;
  }

  /** Its transaction was made again, so the record has another offset. */
  void sentAgain(Future<RecordMetadata> again) {
    sent = again;
  }

  /** Whether the brokers have answered. False also while the record is yet to be sent. */
  boolean isAnswered() {
    Future<RecordMetadata> answer = sent;
    return answer != null && answer.isDone();
  }

  /** A failure that {@code get} has thrown is the handler's to deal with. A callback only hears. */
  @Nullable Exception unheardFailure() {
    return unheard;
  }

  @Override
  protected Future<RecordMetadata> delegate() {
    return Objects.requireNonNull(sent, "the record was not sent");
  }

  @Override
  public RecordMetadata get() throws InterruptedException, ExecutionException {
    try {
      return delegate().get();
    } catch (ExecutionException e) {
      thrown(e);
      throw e;
    }
  }

  @Override
  public RecordMetadata get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return delegate().get(timeout, unit);
    } catch (ExecutionException e) {
      thrown(e);
      throw e;
    }
  }
}
