package dev.pmesh.kafka.internal.produce;

import com.google.common.util.concurrent.ForwardingFuture;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Job;
import dev.pmesh.kafka.internal.call.Send;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A record on its way to the brokers. It tells its sender, and the handler's call it is part of.
 */
public final class Output extends ForwardingFuture<RecordMetadata> implements Callback, Send {
  private static final Logger LOG = LoggerFactory.getLogger(Output.class);

  private final Zone zone;
  private final @Nullable Callback callback;
  private @Nullable Attempt attempt;
  private @Nullable Job job;
  private boolean inTransaction;
  private boolean awaited;
  private volatile @Nullable Future<RecordMetadata> sent;
  private volatile @Nullable Exception unheard;

  Output(Zone zone, @Nullable Callback callback) {
    this.zone = zone;
    this.callback = callback;
  }

  /**
   * @param inTransaction if so, a failure fails the commit, and an abort is no loss
   */
  void send(Producer<byte[], Checked> wire, Checked record, boolean inTransaction) {
    this.inTransaction = inTransaction;
    Attempt call = Attempt.of(zone);
    if (call != null) {
      call.sendsAgain();
    }
    attempt = inTransaction && callback == null ? null : call;
    if (attempt != null) {
      attempt.sending(this);
    }
    job = Job.current();
    if (job != null) {
      job.sending(this);
    }
    awaited = attempt != null || job != null;
    try {
      sent = wire.send(record.forTheClient(), this);
    } catch (RuntimeException | Error thrownAtTheSender) {
      if (!record.turnedAway
          && (thrownAtTheSender instanceof KafkaException
              || thrownAtTheSender instanceof IllegalStateException)) {
        notTaken(call, (RuntimeException) thrownAtTheSender);
      }
      answer();
      throw thrownAtTheSender;
    }
  }

  private void notTaken(@Nullable Attempt call, RuntimeException thrown) {
    if (call != null) {
      call.notTaken(thrown);
    }
    if (job != null) {
      job.fail(thrown);
    }
  }

  @Override
  public void onCompletion(RecordMetadata metadata, @Nullable Exception failure) {
    if (failure != null && !inTransaction) {
      unheard = failure;
      Attempt call = Attempt.of(zone);
      if (call != null && callback != null) {
        call.relays(this, failure);
      }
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
    if (!awaited) {
      return;
    }
    Attempt waiting;
    synchronized (this) {
      waiting = attempt;
      attempt = null;
      if (job != null) {
        job.answered(this);
        job = null;
      }
    }
    if (waiting != null) {
      waiting.answered(this);
    }
  }

  @Override
  public boolean hasCallback() {
    return callback != null;
  }

  private void thrown(ExecutionException failure) {
    Attempt call = Attempt.of(zone);
    if (call == null) {
      dealtWith();
    } else {
      call.told(this, failure);
    }
  }

  @Override
  public void dealtWith() {
    unheard = null;
  }

  @Override
  public @Nullable Exception unheardFailure() {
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
