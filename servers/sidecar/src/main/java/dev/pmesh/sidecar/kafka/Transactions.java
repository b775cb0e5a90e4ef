package dev.pmesh.sidecar.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A commit is a write: each record of its transaction must have the label that its writers have by
 * then. Only the brokers say how a transaction has ended.
 */
final class Transactions {
  private static final Logger log = LoggerFactory.getLogger(Transactions.class);

  /** The first version of EndTxn whose clients know TRANSACTION_ABORTABLE. */
  private static final short KNOWS_ABORTABLE = 4;

  /**
   * The client ids of Kafka Streams, which shuts down at an abortable commit, and not if fenced.
   */
  private static final Pattern STREAMS = Pattern.compile("-StreamThread-\\d+-producer$");

  private record Write(Link writer, Store.Uncommitted sealed) {}

  private static final class Open {
    final Set<Write> writes = ConcurrentHashMap.newKeySet();

    /** What its records get, because the transaction before it failed for the lack of that. */
    final Label floor;

    volatile Label lacked = Label.PUBLIC;

    Open(@Nullable Open before) {
      this.floor = before == null ? Label.PUBLIC : before.lacked;
    }
  }

  private final Boundary boundary;

  /** By transactional id. One that began under an earlier sidecar is missing, and cannot commit. */
  private final Map<String, Open> open = new ConcurrentHashMap<>();

  Transactions(Boundary boundary) {
    this.boundary = boundary;
  }

  void started(InitProducerIdRequestData request, InitProducerIdResponseData response) {
    if (request.transactionalId() != null && response.errorCode() == Errors.NONE.code()) {
      open.compute(request.transactionalId(), (id, before) -> new Open(before));
    }
  }

  Label floor(@Nullable String id) {
    Open transaction = id == null ? null : open.get(id);
    return transaction == null ? Label.PUBLIC : transaction.floor;
  }

  void wrote(@Nullable String id, Link writer, Store.Write sealed) {
    Open transaction = id == null ? null : open.get(id);
    if (transaction != null) {
      transaction.writes.add(new Write(writer, sealed.inTransaction()));
    }
  }

  EndTxnResponseData end(RequestHeader header, EndTxnRequestData end, BrokerLine broker)
      throws IOException {
    Open transaction = open.get(end.transactionalId());
    if (end.committed() && (transaction == null || !stands(transaction))) {
      // This may be the repeat of a commit that took effect. If so, the brokers refuse to abort.
      var aborted = (EndTxnResponseData) broker.ask(header, end.duplicate().setCommitted(false));
      if (aborted.errorCode() == Errors.NONE.code()) {
        return new EndTxnResponseData().setErrorCode(tryAgain(header).code());
      }
      if (aborted.errorCode() != Errors.INVALID_TXN_STATE.code()) {
        return aborted;
      }
    }
    var answer = (EndTxnResponseData) broker.ask(header, end);
    if (answer.errorCode() == Errors.NONE.code()) {
      // A late answer must not wipe the writes of the next transaction.
      open.compute(end.transactionalId(), (id, now) -> now == transaction ? new Open(now) : now);
    }
    return answer;
  }

  /** The error after which this client makes an aborted transaction again. */
  private static Errors tryAgain(RequestHeader header) {
    if (STREAMS.matcher(header.clientId()).find()) {
      return Errors.PRODUCER_FENCED;
    }
    return header.apiVersion() >= KNOWS_ABORTABLE
        ? Errors.TRANSACTION_ABORTABLE
        : Errors.UNKNOWN_PRODUCER_ID;
  }

  private boolean stands(Open transaction) {
    Zone zone = boundary.open(Label.PUBLIC, "commit");
    try {
      for (Write write : transaction.writes) {
        write.writer.receive(zone, "commit", () -> null).orThrow();
      }
      Label label = zone.label();
      for (Write write : transaction.writes) {
        write.sealed.checkCommit(zone, label).orThrow();
      }
      if (transaction.writes.stream().allMatch(write -> write.sealed.carries(label))) {
        return true;
      }
      transaction.lacked = label;
      log.warn("A transaction must be made again: the program's label has risen since it wrote");
    } catch (BlockedException blocked) {
      log.warn("A commit was {}", blocked.getMessage());
    }
    return false;
  }
}
