package dev.pmesh.grpc;

import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.List;

/**
 * The last look at an attempt's metadata, for a call with credentials or tracers of its own. Those
 * run after the call's first check, and can read data and write it into the headers.
 */
final class LateMetadata extends ClientStreamTracer.Factory {
  private final Attempts attempts;
  private final Runnable cancel;

  LateMetadata(Attempts attempts, Runnable cancel) {
    this.attempts = attempts;
    this.cancel = cancel;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata early) {
    return new ClientStreamTracer() {
      /** A tracer cannot stop its stream, so it sends nothing of the metadata and cancels. */
      @Override
      public void streamCreated(Attributes transport, Metadata headers) {
        if (!attempts.coverLateMetadata(headers)) {
          List.copyOf(headers.keys()).forEach(name -> discard(headers, name));
          cancel.run();
        }
      }
    };
  }

  private static void discard(Metadata headers, String name) {
    if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
      headers.discardAll(Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER));
    } else {
      headers.discardAll(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER));
    }
  }
}
