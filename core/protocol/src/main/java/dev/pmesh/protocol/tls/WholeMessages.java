package dev.pmesh.protocol.tls;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * Seals a Kafka message in as few TLS records as hold it. Kafka hands over a message piece by
 * piece, two for each partition and one more, and makes each a record, a system call and a packet.
 * A message starts with its length, so pieces can be held back until its end or a full record.
 */
final class WholeMessages extends ForwardingEngine {
  /** A little under the most that one record takes. */
  private static final int RECORD_BYTES = 16_000;

  /** A little over the most that a sealed one needs. */
  private static final int SEALED_BYTES = 17_000;

  private ByteBuffer held = ByteBuffer.allocate(0);

  /** How much of the message Kafka has yet to hand over. */
  private long missing;

  WholeMessages(SSLEngine engine) {
    super(engine);
  }

  /** The only form that Kafka calls. It gives no bytes during the handshake and when closing. */
  @Override
  public SSLEngineResult wrap(ByteBuffer piece, ByteBuffer target) throws SSLException {
    if (!piece.hasRemaining()) {
      return engine.wrap(piece, target);
    }
    long needed = missing > 0 ? missing : Integer.BYTES + (long) piece.getInt(piece.position());
    int room = RECORD_BYTES * Math.max(1, target.capacity() / SEALED_BYTES);
    boolean fillsTarget = piece.remaining() >= Math.min(needed, room - held.position());
    SSLEngineResult result;
    if (!fillsTarget) {
      result = hold(piece, needed, room);
    } else if (held.position() > 0) {
      result = sealWithHeld(piece, target);
    } else {
      result = seal(piece, target);
    }
    if (result.bytesConsumed() > 0) {
      missing = needed - result.bytesConsumed();
    }
    return result;
  }

  private SSLEngineResult hold(ByteBuffer piece, long needed, int room) {
    int wanted = (int) Math.min(room, held.position() + needed);
    if (held.capacity() < wanted) {
      held = ByteBuffer.allocate(Math.min(room, 2 * wanted)).put(held.flip());
    }
    int length = piece.remaining();
    held.put(piece);
    return new SSLEngineResult(Status.OK, HandshakeStatus.NOT_HANDSHAKING, length, 0);
  }

  /** Kafka sends the target in one system call, so it gets as many records as it has room for. */
  private SSLEngineResult seal(ByteBuffer source, ByteBuffer target) throws SSLException {
    int from = source.position();
    int to = target.position();
    SSLEngineResult last = engine.wrap(source, target);
    while (last.bytesConsumed() > 0
        && source.hasRemaining()
        && target.remaining() >= SEALED_BYTES) {
      last = engine.wrap(source, target);
    }
    return new SSLEngineResult(
        last.getStatus(),
        last.getHandshakeStatus(),
        source.position() - from,
        target.position() - to);
  }

  /** The engine may take less than it is given, as when it first has a new key to announce. */
  private SSLEngineResult sealWithHeld(ByteBuffer piece, ByteBuffer target) throws SSLException {
    int earlier = held.position();
    int added = Math.min(piece.remaining(), held.remaining());
    held.put(earlier, piece, piece.position(), added).position(earlier + added).flip();
    SSLEngineResult sealed = seal(held, target);
    int taken = Math.max(0, held.position() - earlier);
    held.limit(earlier + taken).compact();
    piece.position(piece.position() + taken);
    return new SSLEngineResult(
        sealed.getStatus(), sealed.getHandshakeStatus(), taken, sealed.bytesProduced());
  }
}
