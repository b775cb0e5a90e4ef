package dev.pmesh.grpc;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.adapter.Link;
import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Blocks and refusals as gRPC statuses. They are fixed texts, so they need no label. */
final class Outcomes {
  static final Metadata.Key<String> BLOCKED = key("pmesh-blocked");
  static final Metadata.Key<String> REFUSED = key("pmesh-refused");

  /** A negative value tells gRPC's built-in retries to stop. */
  private static final Metadata.Key<String> PUSHBACK = key("grpc-retry-pushback-ms");

  private Outcomes() {}

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  static Status status(FlowException outcome) {
    return outcome instanceof BlockedException
        ? Status.PERMISSION_DENIED.withDescription("blocked by policy").withCause(outcome)
        : Status.UNAVAILABLE.withDescription("refused; retry later").withCause(outcome);
  }

  static Metadata trailers(FlowException outcome) {
    Metadata trailers = new Metadata();
    if (outcome instanceof BlockedException) {
      trailers.put(BLOCKED, Link.token(outcome));
      trailers.put(PUSHBACK, "-1");
    } else {
      trailers.put(REFUSED, Link.token(outcome));
    }
    return trailers;
  }

  /** The outcome that a peer sent, if it did. */
  static @Nullable FlowException read(Metadata trailers) {
    return Link.outcome(trailers.get(BLOCKED), trailers.get(REFUSED));
  }

  /** The outcome that a handler's error merely passes on. An error it chose itself is its own. */
  static @Nullable FlowException passedOn(Status status) {
    FlowException outcome =
        status.getCause() == null ? null : FlowException.behind(status.getCause());
    return outcome != null
            && (status.getCode() == Status.Code.UNKNOWN
                || status.getCode() == status(outcome).getCode())
        ? outcome
        : null;
  }

  /** Removes the mesh's entries, which an application may have copied from another call. */
  static void strip(Metadata metadata) {
    metadata.discardAll(LabelHeader.KEY);
    metadata.discardAll(BLOCKED);
    metadata.discardAll(REFUSED);
  }
}
