package dev.pmesh.tidewell.wire;

import dev.pmesh.checker.Provenance;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The answer to a call.
 *
 * @param audited whether the work met a block or a declassification
 * @param degraded whether it swallowed the failure of an optional step
 */
public record Reply(Provenance truth, Outcome outcome, boolean audited, boolean degraded) {
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  public byte[] encode(int size) {
    ByteBuffer out = ByteBuffer.allocate(truth.maxBytes() + 3);
    truth.writeTo(out);
    out.put((byte) OUTCOMES.indexOf(outcome)).put(flag(audited)).put(flag(degraded));
    return Payloads.withTrailer(out, size);
  }

  public static Reply decode(byte[] payload) {
    ByteBuffer in = Payloads.trailer(payload);
    return new Reply(Provenance.readFrom(in), OUTCOMES.get(in.get()), in.get() != 0, in.get() != 0);
  }

  private static byte flag(boolean set) {
    return (byte) (set ? 1 : 0);
  }
}
