package dev.pmesh.sidecar.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.Peer;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Program;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A commit is a write: each record of its transaction must have the program's label by then. */
final class Transactions {
  private static final Logger log = LoggerFactory.getLogger(Transactions.class);

  private record Write(Topic topic, Label label) {}

  /** By transactional id. One that began under an earlier sidecar is missing, and cannot commit. */
  private final Map<String, Set<Write>> open = new ConcurrentHashMap<>();

  void started(InitProducerIdRequestData request, InitProducerIdResponseData response) {
    if (request.transactionalId() != null && response.errorCode() == Errors.NONE.code()) {
      open.put(request.transactionalId(), ConcurrentHashMap.newKeySet());
    }
  }

  void wrote(@Nullable String id, Topic topic, Label label) {
    Set<Write> writes = id == null ? null : open.get(id);
    if (writes != null) {
      writes.add(new Write(topic, label));
    }
  }

  /** After false, the program is to abort, and may make the transaction again. */
  boolean mayEnd(EndTxnRequestData end, Peer program) {
    Set<Write> writes = open.get(end.transactionalId());
    if (end.committed() && (writes == null || !stand(writes, program))) {
      return false;
    }
    // So a retry of this request passes as well: the first may have taken effect.
    open.put(end.transactionalId(), ConcurrentHashMap.newKeySet());
    return true;
  }

  private static boolean stand(Set<Write> writes, Peer program) {
    Gate gate = program.gate();
    try {
      for (Write write : writes) {
        Zone zone = Program.received(program, "commit");
        Label checked = write.topic.under(gate.policy()).onCommit(zone.label());
        Denial.requireNone(write.topic.tryWrite(gate, gate.policy(), zone, checked));
        if (!write.label.covers(zone.label())) {
          log.warn(
              "A transaction must be made again: the program's label has risen since it wrote");
          return false;
        }
      }
      return true;
    } catch (BlockedException blocked) {
      log.warn("A commit was {}", blocked.getMessage());
      return false;
    }
  }
}
