package dev.pmesh.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class WholeMessagesTest {
  private static final int ONE_RECORD = 16_709;
  private static final int THREE_RECORDS = 52_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private int records;

  @Test
  void aMessageTakesAsFewRecordsAsHoldIt() throws Exception {
    SSLEngine engine = new WholeMessages(copying(() -> 16_384));
    send(engine, 900, 400, ONE_RECORD);
    assertThat(records).isEqualTo(1);
    send(engine, 40_000, 400, ONE_RECORD);
    assertThat(records).isEqualTo(1 + 3);
  }

  @Test
  void aLargeTargetTakesSeveralRecordsAtOnce() throws Exception {
    SSLEngine engine = new WholeMessages(copying(() -> 16_384));
    assertThat(send(engine, 90_000, 400, ONE_RECORD)).isEqualTo(6);
    assertThat(send(engine, 90_000, 400, THREE_RECORDS)).isEqualTo(2);
  }

  @Test
  void eachMessageIsOutWithItsLastPieceHoweverLittleTheEngineTakes() throws Exception {
    SSLEngine engine =
        new WholeMessages(copying(() -> random.nextInt(4) == 0 ? 0 : random.nextInt(16_385)));
    for (int i = 0; i < 2000; i++) {
      send(
          engine,
          4 + random.nextInt(1 << random.nextInt(17)),
          1 << random.nextInt(3, 17),
          i < 1000 ? ONE_RECORD : THREE_RECORDS);
    }
  }

  /** Hands over a message as Kafka does, and checks that all of it came out. Counts packets. */
  private int send(SSLEngine engine, int bytes, int largestPiece, int room) throws SSLException {
    byte[] message = new byte[bytes];
    random.nextBytes(message);
    ByteBuffer.wrap(message).putInt(bytes - 4);
    ByteBuffer wire = ByteBuffer.allocate(bytes);
    ByteBuffer packet = ByteBuffer.allocate(room);
    int packets = 0;
    for (int at = 0; at < bytes; ) {
      int length = Math.min(bytes - at, random.nextInt(at == 0 ? 4 : 1, largestPiece));
      ByteBuffer piece = ByteBuffer.wrap(message, at, length);
      while (piece.hasRemaining()) {
        at += engine.wrap(piece, packet.clear()).bytesConsumed();
        packets += packet.position() > 0 ? 1 : 0;
        wire.put(packet.flip());
        assertThat(piece.position()).isEqualTo(at);
      }
    }
    assertThat(wire.position()).isEqualTo(bytes);
    assertThat(Arrays.mismatch(wire.array(), message)).isEqualTo(-1);
    return packets;
  }

  /** Seals nothing, and takes at most so many bytes for each record. */
  private SSLEngine copying(IntSupplier most) throws Exception {
    return new ForwardingEngine(SSLContext.getDefault().createSSLEngine()) {
      @Override
      public SSLEngineResult wrap(ByteBuffer source, ByteBuffer target) {
        int length = Math.min(source.remaining(), most.getAsInt());
        for (int i = 0; i < length; i++) {
          target.put(source.get());
        }
        records++;
        return new SSLEngineResult(Status.OK, HandshakeStatus.NOT_HANDSHAKING, length, length);
      }
    };
  }
}
