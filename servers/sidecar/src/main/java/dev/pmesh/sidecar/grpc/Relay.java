package dev.pmesh.sidecar.grpc;

import dev.pmesh.sidecar.program.Program;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one call on as another. Both are guarded and share a zone, so this only moves bytes, and
 * no faster than each side takes them.
 */
final class Relay extends ServerCall.Listener<byte[]> {
  /** The two ends have limits of their own. */
  static final int MAX_MESSAGE_BYTES = 64 << 20;

  static final int MAX_METADATA_BYTES = 1 << 20;

  static final Metadata.Key<String> TOKEN =
      Metadata.Key.of(Program.TOKEN, Metadata.ASCII_STRING_MARSHALLER);

  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] message) {
          return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream message) {
          try {
            return message.readAllBytes();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private final ServerCall<byte[], byte[]> caller;
  private final ClientCall<byte[], byte[]> callee;
  private final Runnable atEnd;
  private final Valve requests;
  private final Valve replies;

  /** Asks one side for a message whenever the other has taken the last and is ready. */
  private record Valve(BooleanSupplier ready, IntConsumer ask, AtomicBoolean due) {
    void passed() {
      due.set(true);
      open();
    }

    void open() {
      if (ready.getAsBoolean() && due.getAndSet(false)) {
        ask.accept(1);
      }
    }
  }

  Relay(ServerCall<byte[], byte[]> caller, Channel to, Runnable atEnd) {
    this.caller = caller;
    this.callee = to.newCall(caller.getMethodDescriptor(), CallOptions.DEFAULT);
    this.atEnd = atEnd;
    this.requests = new Valve(callee::isReady, caller::request, new AtomicBoolean());
    this.replies = new Valve(caller::isReady, callee::request, new AtomicBoolean());
  }

  /** Has every method, as one of bytes whose type is not known. */
  static HandlerRegistry allMethods(
      Function<MethodDescriptor<byte[], byte[]>, ServerMethodDefinition<?, ?>> define) {
    return new HandlerRegistry() {
      @Override
      public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
        return define.apply(
            MethodDescriptor.newBuilder(BYTES, BYTES)
                .setType(MethodDescriptor.MethodType.UNKNOWN)
                .setFullMethodName(name)
                .build());
      }
    };
  }

  /** Removes the mesh's entries, which are of one hop. */
  static void strip(Metadata metadata) {
    for (String name : metadata.keys()) {
      if (name.startsWith("pmesh-") && !name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
        metadata.discardAll(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER));
      }
    }
  }

  Relay start(Metadata headers) {
    callee.start(new Replies(), headers);
    callee.request(1);
    caller.request(1);
    return this;
  }

  @Override
  public void onMessage(byte[] message) {
    callee.sendMessage(message);
    requests.passed();
  }

  @Override
  public void onHalfClose() {
    callee.halfClose();
  }

  @Override
  public void onReady() {
    replies.open();
  }

  @Override
  public void onCancel() {
    callee.cancel("the caller has gone", null);
    atEnd.run();
  }

  @Override
  public void onComplete() {
    atEnd.run();
  }

  private final class Replies extends ClientCall.Listener<byte[]> {
    @Override
    public void onHeaders(Metadata headers) {
      strip(headers);
      caller.sendHeaders(headers);
    }

    @Override
    public void onMessage(byte[] message) {
      caller.sendMessage(message);
      replies.passed();
    }

    @Override
    public void onReady() {
      requests.open();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      strip(trailers);
      caller.close(status, trailers);
    }
  }
}
