package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Pass;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A file that is a destination of the policy. Each write is checked against the current zone and
 * appended in one piece, without buffering. Any number of threads may write at once.
 *
 * <p>A write throws {@link FlowException} if it is blocked or refused, and {@link
 * UncheckedIOException} if the file fails.
 */
public final class FileSink implements Closeable {
  private final Gate gate;
  private final Target target;
  private final Path path;
  private volatile FileChannel channel;
  private boolean closed;

  private FileSink(Gate gate, String sink, Path path) throws IOException {
    this.gate = gate;
    this.target = gate.target(sink);
    this.path = path;
    this.channel = append(path);
  }

  /** Opens or creates a file as the named sink. A named pipe or a device will do as well. */
  public static FileSink open(Enforcer enforcer, String sink, Path path) throws IOException {
    return new FileSink(enforcer.gate(), sink, path);
  }

  /** Writes the text and a line feed in UTF-8. */
  public void writeLine(String text) {
    write((text + "\n").getBytes(UTF_8));
  }

  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  public void write(byte[] bytes, int offset, int length) {
    Denial.requireNone(tryWrite(ByteBuffer.wrap(bytes, offset, length)));
  }

  /**
   * As {@link #write(byte[])}, for code that must not wait for the audit, as on an event loop.
   *
   * @return null if the bytes are written
   */
  @CheckReturnValue
  public @Nullable Denial tryWrite(byte[] bytes) {
    return tryWrite(ByteBuffer.wrap(bytes));
  }

  private @Nullable Denial tryWrite(ByteBuffer record) {
    Zone zone = gate.zone();
    boolean interrupted = false;
    try {
      Denial denial;
      do {
        // An interrupt closes a FileChannel under every thread that shares it.
        interrupted |= Thread.interrupted();
        denial = handOver(zone, record);
      } while (denial == null && record.hasRemaining());
      return denial;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + path + ": " + e, e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Leaves bytes unwritten only if denied, or if another thread's abort or an interrupt closed the
   * channel.
   */
  private @Nullable Denial handOver(Zone zone, ByteBuffer record) throws IOException {
    FileChannel file = channel.isOpen() ? channel : reopen();
    int start = record.position();
    HandOver handOver = HandOver.begin(gate, zone, zone.label(), target, aborted -> abort(file));
    if (handOver.denial() != null) {
      return handOver.denial();
    }
    try (handOver;
        Pass pass = Pass.of(handOver)) {
      while (record.hasRemaining()) {
        file.write(record);
      }
    } catch (ClosedChannelException e) {
      if (record.hasRemaining()) {
        Denial aborted = handOver.denial();
        if (aborted == null && record.position() != start) {
          throw e;
        }
        return aborted;
      }
    }
    return null;
  }

  /** Closing is the one way to wake a thread that is stuck in a write. */
  private static void abort(FileChannel file) {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized FileChannel reopen() throws IOException {
    if (closed) {
      throw new IOException("the sink is closed");
    }
    if (!channel.isOpen()) {
      channel = append(path);
    }
    return channel;
  }

  private static FileChannel append(Path path) throws IOException {
    try (Pass opening = Pass.withoutData()) {
      return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    channel.close();
  }
}
