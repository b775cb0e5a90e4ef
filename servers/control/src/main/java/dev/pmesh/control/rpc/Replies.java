package dev.pmesh.control.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.wire.Chunk;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Turns blocking handlers into gRPC replies. An I/O failure tells the caller to try elsewhere. */
public final class Replies {
  private static final int CHUNK_BYTES = 1 << 20;

  /** Work that yields a reply. */
  public interface Answer<T> {
    T get() throws IOException;
  }

  /** Work that sends its own replies, or has none. */
  public interface Work {
    void run() throws IOException;
  }

  private Replies() {}

  public static <T> void one(StreamObserver<T> out, Answer<T> answer) {
    many(out, () -> out.onNext(answer.get()));
  }

  public static void none(StreamObserver<Empty> out, Work work) {
    one(
        out,
        () -> {
          work.run();
          return Empty.getDefaultInstance();
        });
  }

  public static void chunks(StreamObserver<Chunk> out, Answer<ByteString> answer) {
    buffers(out, () -> answer.get().asReadOnlyByteBufferList());
  }

  public static void buffers(StreamObserver<Chunk> out, Answer<List<ByteBuffer>> answer) {
    many(
        out,
        () -> {
          ByteString data = ByteString.EMPTY;
          for (ByteBuffer shared : answer.get()) {
            ByteBuffer some = shared.duplicate();
            while (some.hasRemaining()) {
              data =
                  data.concat(
                      ByteString.copyFrom(
                          some, Math.min(some.remaining(), CHUNK_BYTES - data.size())));
              if (data.size() == CHUNK_BYTES) {
                awaitRoom(out);
                out.onNext(Chunk.newBuilder().setData(data).build());
                data = ByteString.EMPTY;
              }
            }
          }
          if (!data.isEmpty()) {
            out.onNext(Chunk.newBuilder().setData(data).build());
          }
        });
  }

  /** Otherwise all of a large answer would be copied into the connection's buffers at once. */
  private static void awaitRoom(StreamObserver<?> out) {
    while (out instanceof CallStreamObserver<?> call && !call.isReady()) {
      if (Context.current().isCancelled()) {
        throw Status.CANCELLED.asRuntimeException();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  public static void many(StreamObserver<?> out, Work work) {
    try {
      work.run();
      out.onCompleted();
    } catch (StatusRuntimeException e) {
      out.onError(e.getStatus().asRuntimeException());
    } catch (IOException e) {
      out.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
    }
  }
}
