package dev.pmesh.protocol.internal.link;

import dev.pmesh.protocol.internal.lease.FormatsRead;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says with each call to a control node which formats this build reads, and logs a refusal. */
public final class FormatsHeader implements ClientInterceptor {
  private static final Logger LOG = LoggerFactory.getLogger(FormatsHeader.class);
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("pmesh-formats", Metadata.ASCII_STRING_MARSHALLER);
  private static final String OWN = FormatsRead.THIS_BUILD.text();

  private final AtomicReference<String> logged = new AtomicReference<>("");

  FormatsHeader() {}

  /** What a caller says that it reads. */
  public static FormatsRead told(Metadata headers) {
    String text = Objects.requireNonNullElse(headers.get(HEADER), "");
    return text.equals(OWN) ? FormatsRead.THIS_BUILD : FormatsRead.parse(text);
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        headers.put(HEADER, OWN);
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                logIfRefused(status);
                super.onClose(status, trailers);
              }
            },
            headers);
      }
    };
  }

  /** Many callers retry in silence, as they must through an outage. */
  private void logIfRefused(Status status) {
    String why = status.getDescription();
    if (why != null && why.startsWith(FormatsRead.REFUSAL) && !why.equals(logged.getAndSet(why))) {
      LOG.error("The control plane refuses this process, as {}", why);
    }
  }
}
