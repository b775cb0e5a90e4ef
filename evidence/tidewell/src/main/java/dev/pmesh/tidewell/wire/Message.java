package dev.pmesh.tidewell.wire;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.traffic.Cause;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A call or an event. It can only name a step of the workload that the receiver itself has read.
 *
 * @param truth what the payload really came from, for the checker; the mesh never looks at it
 * @param second when in the run its request was due
 * @param sentAt the run's clock before the mesh saw it
 * @param deadline the run's clock at which its request is late
 */
public record Message(
    Provenance truth,
    Cause cause,
    int step,
    long seed,
    int attempt,
    double second,
    long sentAt,
    long deadline) {
  public static final int CALL_BYTES = 200;
  private static final int FIXED_BYTES = 72;

  public byte[] encode(int size) {
    ByteBuffer out =
        ByteBuffer.allocate(FIXED_BYTES + truth.maxBytes() + Integer.BYTES * cause.batch().size());
    truth.writeTo(out);
    out.putInt(cause.batch().size());
    cause.batch().forEach(out::putInt);
    out.putInt(cause.flow()).putLong(cause.origin()).putInt(cause.actor()).putInt(cause.target());
    out.putInt(step).putLong(seed).putInt(attempt).putDouble(second);
    return Payloads.withTrailer(out.putLong(sentAt).putLong(deadline), size);
  }

  public static Message decode(byte[] payload) {
    ByteBuffer in = Payloads.trailer(payload);
    Provenance truth = Provenance.readFrom(in);
    List<Integer> batch = new ArrayList<>(0);
    for (int left = in.getInt(); left > 0; left--) {
      batch.add(in.getInt());
    }
    Cause cause = new Cause(in.getInt(), in.getLong(), in.getInt(), in.getInt(), batch);
    return new Message(
        truth,
        cause,
        in.getInt(),
        in.getLong(),
        in.getInt(),
        in.getDouble(),
        in.getLong(),
        in.getLong());
  }
}
