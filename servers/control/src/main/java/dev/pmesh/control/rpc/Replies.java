package dev.pmesh.control.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.wire.Chunk;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;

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
    many(
        out,
        () -> {
          ByteString all = answer.get();
          for (int from = 0; from < all.size(); from += CHUNK_BYTES) {
            ByteString data = all.substring(from, Math.min(all.size(), from + CHUNK_BYTES));
            out.onNext(Chunk.newBuilder().setData(data).build());
          }
        });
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
