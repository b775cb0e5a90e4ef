package dev.pmesh.query.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.query.wire.Link;
import dev.pmesh.query.wire.Message;
import java.nio.ByteBuffer;
import java.sql.SQLException;

/** The bytes that a client sends for a COPY. */
final class CopyData {
  private final Link link;
  private ByteBuffer piece = ByteBuffer.allocate(0);
  private boolean done;

  CopyData(Link link) {
    this.link = link;
  }

  /** The next byte, or -1 once the client has said that there are no more. */
  int peek() throws SQLException {
    while (!done && !piece.hasRemaining()) {
      Message message = next();
      switch (message.type()) {
        case 'd' -> piece = message.rest();
        case 'c' -> done = true;
        case 'H', 'S' -> {}
        case 'f' -> throw new SQLException("COPY from stdin failed: " + message.string(), "57014");
        default -> throw cutOff();
      }
    }
    return done ? -1 : Byte.toUnsignedInt(piece.get(piece.position()));
  }

  @CanIgnoreReturnValue
  int read() throws SQLException {
    return peek() < 0 ? -1 : Byte.toUnsignedInt(piece.get());
  }

  private Message next() throws SQLException {
    try {
      Message message = link.next();
      if (message != null) {
        return message;
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
    throw cutOff();
  }

  private SQLException cutOff() {
    link.close();
    return new SQLException("the client did not end its COPY", "08P01");
  }
}
