package dev.pmesh.enforcer.internal.audit;

import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import java.util.concurrent.atomic.AtomicLong;

/** A private range of audit ids, handed out without holes. */
final class Incarnation {
  private final long secret;
  private final long id;
  private final AtomicLong next = new AtomicLong();

  Incarnation(String service, long secret) {
    this.secret = secret;
    this.id = AuditId.incarnationOf(service, secret);
  }

  long id() {
    return id;
  }

  /** Gives the batch the next {@code count} ids. */
  AppendRequest number(Batch.Builder batch, int count) {
    batch.setIncarnation(id).setFirstSequence(next.getAndAdd(count)).setCount(count);
    return AppendRequest.newBuilder().setBatch(batch).setSecret(secret).build();
  }
}
