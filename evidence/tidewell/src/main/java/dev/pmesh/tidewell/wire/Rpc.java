package dev.pmesh.tidewell.wire;

import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload.Size;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The gRPC methods of the services. Work that fails answers with a gRPC error. */
public final class Rpc {
  private static final String SERVICE = "tidewell.Service";
  private static final Metadata.Key<byte[]> REPLY =
      Metadata.Key.of("tidewell-reply-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final MethodDescriptor<byte[], byte[]> METHOD = method("Call");

  private static final int ENVELOPE_BYTES = 1 << 17;

  private Rpc() {}

  /** A channel that takes the largest reply that a workload can draw. */
  public static ManagedChannel open(ManagedChannelBuilder<?> channel) {
    return channel.maxInboundMessageSize(Size.CAP * Size.MAX_REPLY_BYTES + ENVELOPE_BYTES).build();
  }

  /** The method at which a kind of request enters. */
  public static MethodDescriptor<byte[], byte[]> entry(Flow flow) {
    return flow instanceof Flow.Request ? method("Request" + flow.id()) : METHOD;
  }

  private static MethodDescriptor<byte[], byte[]> method(String name) {
    return MethodDescriptor.newBuilder(new ByteArrays(), new ByteArrays())
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, name))
        .build();
  }

  public static ServerServiceDefinition service(
      List<MethodDescriptor<byte[], byte[]>> entries,
      ServerCalls.UnaryMethod<byte[], byte[]> handler) {
    var calls = ServerCalls.asyncUnaryCall(handler);
    var service = ServerServiceDefinition.builder(SERVICE).addMethod(METHOD, calls);
    entries.forEach(entry -> service.addMethod(entry, calls));
    return service.build();
  }

  public static void answer(StreamObserver<byte[]> caller, Reply reply, int size) {
    if (reply.outcome() == Outcome.OK) {
      caller.onNext(reply.encode(size));
      caller.onCompleted();
    } else {
      Metadata trailers = new Metadata();
      trailers.put(REPLY, reply.encode(0));
      caller.onError(Status.ABORTED.asRuntimeException(trailers));
    }
  }

  /** Fails only if the callee's own answer did not arrive. */
  public static CompletableFuture<Reply> call(Channel channel, Message message) {
    return call(channel, METHOD, message);
  }

  public static CompletableFuture<Reply> call(
      Channel channel, MethodDescriptor<byte[], byte[]> method, Message message) {
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(
            message.deadline() - message.sentAt(), TimeUnit.MICROSECONDS);
    Answer answer = new Answer();
    ClientCall<byte[], byte[]> call = channel.newCall(method, options);
    call.start(answer, new Metadata());
    call.request(2);
    call.sendMessage(message.encode(Message.CALL_BYTES));
    call.halfClose();
    return answer.reply;
  }

  private static final class Answer extends ClientCall.Listener<byte[]> {
    final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private byte[] payload = {};

    @Override
    public void onMessage(byte[] value) {
      payload = value;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      byte[] failed = trailers.get(REPLY);
      if (status.isOk()) {
        reply.complete(Reply.decode(payload));
      } else if (failed == null) {
        reply.completeExceptionally(new Failure(status, trailers));
      } else {
        reply.complete(Reply.decode(failed));
      }
    }
  }

  /** With no stack trace, which would be most of what a refusal costs. */
  private static final class Failure extends StatusRuntimeException {
    private static final long serialVersionUID = 1;

    Failure(Status status, Metadata trailers) {
      super(status, trailers);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private static final class ByteArrays implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new Drained(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream instanceof KnownLength
            ? stream.readNBytes(stream.available())
            : stream.readAllBytes();
      } catch (IOException e) {
        throw Status.INTERNAL.withCause(e).asRuntimeException();
      }
    }
  }

  /** Lets gRPC copy the bytes once, as it does those of a protobuf message. */
  private static final class Drained extends ByteArrayInputStream implements Drainable {
    Drained(byte[] bytes) {
      super(bytes);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      return (int) transferTo(target);
    }
  }
}
