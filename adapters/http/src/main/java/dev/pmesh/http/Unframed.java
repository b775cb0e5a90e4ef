package dev.pmesh.http;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A request's body in frames. A read throws a {@link FlowException} at the first frame that may not
 * come in.
 */
final class Unframed extends ServletInputStream {
  private final HttpServletRequest container;
  private final Reply reply;
  private final Frame.Reader frames = new Frame.Reader();
  private final ByteBuffer raw = ByteBuffer.allocate(16 * 1024).limit(0);
  private ByteBuffer data = ByteBuffer.allocate(0);
  private @Nullable FlowException outcome;
  private boolean complete;
  private boolean begun;

  Unframed(HttpServletRequest container, Reply reply) {
    this.container = container;
    this.reply = reply;
  }

  /** A parser stops at the last part, so the frames after that are checked here. */
  void afterParsing() throws IOException {
    if (!begun) {
      throw GuardedRequest.unsupported("the parts of a streamed body on this container");
    }
    transferTo(OutputStream.nullOutputStream());
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(data.get()) : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length == 0 || !fill()) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, data.remaining());
    data.get(into, offset, count);
    return count;
  }

  private boolean fill() throws IOException {
    begun = true;
    while (outcome == null && !complete && !data.hasRemaining()) {
      Frame frame = nextFrame();
      Denial denial =
          reply.caller().receive(reply.zone(), container.getMethod(), frame::label).denial();
      outcome = denial != null ? denial.await() : frame.outcome();
      complete = frame.last();
      data = ByteBuffer.wrap(frame.payload());
    }
    if (outcome != null) {
      throw outcome;
    }
    // The reader may be in a sub-zone, which does not rise with the request's.
    Zone.current().join(reply.zone().label(), reply.caller().name());
    return !complete;
  }

  private Frame nextFrame() throws IOException {
    Frame frame;
    while ((frame = frames.next(raw)) == null) {
      int count = container.getInputStream().read(raw.array());
      if (count < 0) {
        throw new EOFException("the body ended before its last frame");
      }
      raw.position(0).limit(count);
    }
    return frame;
  }

  @Override
  public boolean isFinished() {
    return complete;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void setReadListener(ReadListener listener) {
    throw GuardedRequest.unsupported("non-blocking input");
  }
}
