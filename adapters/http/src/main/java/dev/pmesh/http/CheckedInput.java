package dev.pmesh.http;

import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import java.io.IOException;
import java.util.Arrays;

/** A body without frames. The check follows each read, which may have waited for the caller. */
final class CheckedInput extends ServletInputStream {
  private final ServletInputStream in;
  private final Runnable check;

  CheckedInput(ServletInputStream in, Runnable check) {
    this.in = in;
    this.check = check;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    check.run();
    return value;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    try {
      check.run();
    } catch (RuntimeException denied) {
      Arrays.fill(into, offset, offset + Math.max(0, count), (byte) 0);
      throw denied;
    }
    return count;
  }

  @Override
  public boolean isFinished() {
    return in.isFinished();
  }

  @Override
  public boolean isReady() {
    return in.isReady();
  }

  @Override
  public void setReadListener(ReadListener listener) {
    throw GuardedRequest.unsupported("non-blocking input");
  }
}
