package dev.pmesh.kafka;

import com.google.common.base.Throwables;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * A client's word that a rival has its transactional id. A coordinator that was frozen can say so
 * from its old state, so the one in charge is asked. A rival would have raised the epoch.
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

  boolean isMistaken(Admin admin) {
    TransactionDescription holder =
        Calls.await(
            admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
    return holder.producerId() == producerId && holder.producerEpoch() <= epoch;
  }
}
