package dev.pmesh.kafka;

import com.google.common.base.Throwables;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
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
record Fencing(String transactionalId, long producerId, int epoch) {
  /** Kafka's client tells its epoch nowhere else. */
  private static final Pattern MESSAGE =
      Pattern.compile("transactionalId '(.*)' and \\(producerId=(\\d+), epoch=(\\d+)\\)");

  static Optional<Fencing> behind(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(ProducerFencedException.class::isInstance)
        .map(cause -> MESSAGE.matcher(String.valueOf(cause.getMessage())))
        .filter(Matcher::find)
        .map(m -> new Fencing(m.group(1), Long.parseLong(m.group(2)), Integer.parseInt(m.group(3))))
        .findFirst();
  }

  /** Whether a new client may take the id of one that failed fatally, and unseat nobody. */
  static boolean leavesIdFree(
      Transaction.Failed failure, GuardedProducer<?, ?> producer, Clients clients) {
    if (causedBy(failure, InvalidTxnStateException.class)
        || causedBy(failure, TransactionAbortableException.class)) {
      return true;
    }
    Optional<Fencing> fencing = behind(failure).or(() -> askedAgain(producer));
    if (fencing.isEmpty() && !causedBy(failure, InvalidPidMappingException.class)) {
      return isBrokersMishap(failure);
    }
    String id = producer.transactionalId();
    try (Admin admin = clients.admin()) {
      var holder = Calls.await(admin.describeTransactions(List.of(id)).description(id));
      return fencing.isPresent() && fencing.get().isMistaken(holder, failure.overdue);
    } catch (TransactionalIdNotFoundException expiredWhileIdle) {
      return true;
    }
  }

  /**
   * A failed handshake, or an error that the client has no case for and gives no type, as when one
   * broker cannot reach another. Neither tells of a rival, or of a right that is lacking.
   */
  static boolean isBrokersMishap(Throwable failure) {
    return causedBy(failure, AuthenticationException.class)
        || Throwables.getRootCause(failure).getClass() == KafkaException.class;
  }

  private static boolean causedBy(Throwable failure, Class<? extends Throwable> kind) {
    return Throwables.getCausalChain(failure).stream().anyMatch(kind::isInstance);
  }

  /** The call that breaks a client does not name its epoch. Each later one does. */
  private static Optional<Fencing> askedAgain(GuardedProducer<?, ?> producer) {
    try {
      producer.abortTransaction();
      return Optional.empty();
    } catch (KafkaException | IllegalStateException e) {
      return behind(e);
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
