package dev.pmesh.control.rpc;

import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.RegistryGrpc;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.Semaphore;

/** Admits registry calls, which a root answers and a warden passes on to one. */
public final class RegistryService extends RegistryGrpc.RegistryImplBase {
  private static final int MAX_KEY_CHARS = 1024;
  private static final int MAX_REQUEST_BYTES = 256 << 10;
  private static final int MAX_CALLS = 256;

  /** Decisions to skip or adopt records are an admin's, and enforcers only read them. */
  private static final String ADMINS_PREFIX = "kafka/";

  /** Where admitted calls go. */
  public interface Backend {
    RegistryReply call(RegistryRequest request) throws IOException;
  }

  private final Backend backend;
  private final Semaphore calls = new Semaphore(MAX_CALLS);

  public RegistryService(Backend backend) {
    this.backend = new RecentReads(backend, HolderClock::nanos);
  }

  @Override
  public void call(RegistryRequest request, StreamObserver<RegistryReply> out) {
    Replies.one(
        out,
        () -> {
          check(request);
          if (request.hasFiling() && Access.caller().role() == Role.CONTROL) {
            // Fences wait for these, and a warden has only a few under way.
            return backend.call(request);
          }
          if (!calls.tryAcquire()) {
            throw new IOException("too many registry calls at once");
          }
          try {
            return backend.call(request);
          } finally {
            calls.release();
          }
        });
  }

  private static void check(RegistryRequest request) {
    if (request.getKey().length() > MAX_KEY_CHARS
        || request.getSerializedSize() > MAX_REQUEST_BYTES) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "a registry key has at most %d characters, and a request at most %d KB"
                  .formatted(MAX_KEY_CHARS, MAX_REQUEST_BYTES >> 10))
          .asRuntimeException();
    }
    if (request.getFiling().getReportsCount() > 0 && Access.caller().role() != Role.CONTROL) {
      throw Status.PERMISSION_DENIED
          .withDescription("only a warden may report for enforcers")
          .asRuntimeException();
    }
    if (request.hasSwap()
        && request.getKey().startsWith(ADMINS_PREFIX)
        && Access.caller().role() == Role.SERVICE) {
      throw Status.PERMISSION_DENIED
          .withDescription("a service may not write keys that start with " + ADMINS_PREFIX)
          .asRuntimeException();
    }
  }
}
