package dev.pmesh.kafka.internal.consume;

import com.google.common.base.Throwables;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.produce.Writer;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;

/**
 * A client's word that a rival has its transactional id. It says the same after its transaction
 * timed out, or when a coordinator that was frozen answers from its old state. So the coordinator
 * in charge is asked.
 */
public record Fencing(long producerId, int epoch) {
  /** Kafka's client has no call for its epoch. */
  public static Fencing of(Producer<?, ?> client) {
    Object held = ClientFields.read(client, "transactionManager", "producerIdAndEpoch");
    return new Fencing(
        (long) ClientFields.read(held, "producerId"), (short) ClientFields.read(held, "epoch"));
  }

  /** Whether a new client may take the id of one that failed fatally, and unseat nobody. */
  static boolean leavesIdFree(Transaction.Failed failure, Writer producer, Clients clients) {
    if (causedBy(failure, InvalidTxnStateException.class)
        || causedBy(failure, TransactionAbortableException.class)) {
      return true;
    }
    boolean fenced = causedBy(failure, ProducerFencedException.class) || isFenced(producer);
    if (!fenced && !causedBy(failure, InvalidPidMappingException.class)) {
      return isBrokersMishap(failure);
    }
    String id = producer.transactionalId();
    try (Admin admin = clients.admin()) {
      var holder = Calls.await(admin.describeTransactions(List.of(id)).description(id));
      return fenced && of(producer.client()).isMistaken(holder, failure.overdue);
    } catch (TransactionalIdNotFoundException expiredWhileIdle) {
      return true;
    }
  }

  /**
   * A failed handshake, or an error that the client has no case for and gives no type, as when one
   * broker cannot reach another. Neither tells of a rival, or of a right that is lacking.
   */
  public static boolean isBrokersMishap(Throwable failure) {
    return causedBy(failure, AuthenticationException.class)
        || Throwables.getRootCause(failure).getClass() == KafkaException.class;
  }

  private static boolean causedBy(Throwable failure, Class<? extends Throwable> kind) {
    return Throwables.getCausalChain(failure).stream().anyMatch(kind::isInstance);
  }

  /** The call that breaks a client may have another error. Each later one names the fencing. */
  private static boolean isFenced(Writer producer) {
    try {
      producer.abortTransaction();
      return false;
    } catch (KafkaException | IllegalStateException e) {
      return causedBy(e, ProducerFencedException.class);
    }
  }

  /**
   * The abort of an overdue transaction raises the epoch by one. A rival raises it once more, or
   * leaves the id in another state.
   */
  private boolean isMistaken(TransactionDescription holder, boolean overdue) {
    boolean aborted =
        holder.state() == TransactionState.PREPARE_ABORT
            || holder.state() == TransactionState.COMPLETE_ABORT;
    return holder.producerId() == producerId
        && holder.producerEpoch() <= epoch + (overdue && aborted ? 1 : 0);
  }
}
