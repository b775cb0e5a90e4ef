package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Pass;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A file that is a destination of the policy. Each write is checked against the current zone,
 * appended in one piece, and on the disk when it returns. Any number of threads may write at once.
 *
 * <p>A write throws {@link FlowException} if it is blocked or refused, and {@link
 * UncheckedIOException} if the file fails.
 */
public final class FileSink implements Closeable {
  /** PIPE_BUF: a pipe takes so much whole or not at all, and so an abort cannot tear a record. */
  private static final int MAX_PIPE_BYTES = 4096;

  private final Boundary boundary;
  private final Exit exit;
  private final Path path;
  private final Executor syncs =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-file-sync").build());
  private volatile SyncedFile file;
  private boolean closed;

  private FileSink(Boundary boundary, String sink, Path path) throws IOException {
    this.boundary = boundary;
    this.exit = boundary.exit(sink);
    this.path = path;
    this.file = new SyncedFile(path);
  }

  /**
   * Opens or creates a file as the named sink. A device will do as well, or a named pipe for
   * records of up to 4,096 bytes.
   */
  public static FileSink open(Enforcer enforcer, String sink, Path path) throws IOException {
    return new FileSink(enforcer.boundary(), sink, path);
  }

  /** Writes the text and a line feed in UTF-8. */
  public void writeLine(String text) {
    write((text + "\n").getBytes(UTF_8));
  }

  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  public void write(byte[] bytes, int offset, int length) {
    Denial.requireNone(append(ByteBuffer.wrap(bytes, offset, length)));
    syncOfAllSoFar().run();
  }

  /**
   * As {@link #write(byte[])}, but does not wait for the audit of a block.
   *
   * @return null if the bytes are on the disk
   */
  @CheckReturnValue
  public @Nullable Denial tryWrite(byte[] bytes) {
    Denial denial = tryAppend(bytes);
    if (denial == null) {
      syncOfAllSoFar().run();
    }
    return denial;
  }

  /**
   * As {@link #tryWrite}, but does not wait for the disk either: for a batch, or an event loop. A
   * power cut can lose the record until {@link #synced} completes or the sink is closed.
   */
  @CheckReturnValue
  public @Nullable Denial tryAppend(byte[] bytes) {
    return append(ByteBuffer.wrap(bytes));
  }

  /** Completes once all that has been appended by now is on the disk. */
  public CompletableFuture<Void> synced() {
    return CompletableFuture.runAsync(syncOfAllSoFar(), syncs);
  }

  /** An earlier opening of the file was synced as it was replaced. */
  private Runnable syncOfAllSoFar() {
    SyncedFile written = file;
    long mark = written.mark();
    return () -> {
      try {
        written.sync(mark);
      } catch (IOException e) {
        throw failure(e);
      }
    };
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException("cannot write to " + path + ": " + cause, cause);
  }

  private @Nullable Denial append(ByteBuffer record) {
    Preconditions.checkArgument(
        record.remaining() <= MAX_PIPE_BYTES || !file.isPipe(),
        "%s is a pipe, which takes a record whole only up to %s bytes",
        path,
        MAX_PIPE_BYTES);
    Zone zone = boundary.zone();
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
      throw failure(e);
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
    FileChannel open = file.channel();
    FileChannel channel = open.isOpen() ? open : reopen();
    int start = record.position();
    Decision<HandOver> begun = exit.begin(zone, zone.label(), aborted -> abort(channel));
    if (!(begun instanceof Decision.Allowed<HandOver> allowed)) {
      return begun.denial();
    }
    HandOver handOver = allowed.value();
    try (handOver;
        Pass pass = Pass.of(handOver)) {
      while (record.hasRemaining()) {
        channel.write(record);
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
    if (!file.channel().isOpen()) {
      file.close();
      file = new SyncedFile(path);
    }
    return file.channel();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    file.close();
  }
}
