package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.condition.OS;

/** A named pipe whose reader can stall, so that a large write sticks halfway. */
final class Pipe implements Closeable {
  /** Far more than a pipe holds. */
  static final String PADDING = " ".repeat(1 << 20);

  /** Ends a record, so that one which was cut short is not taken for whole. */
  static final String END = "|end";

  final Path path;
  private final FileChannel channel;
  private final Semaphore reading = new Semaphore(1);

  Pipe(Path path, Consumer<String> records) throws Exception {
    this.path = path;
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    // Open for writing too, so that the pipe never reports its end.
    channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    new Thread(() -> read(records)).start();
  }

  private void read(Consumer<String> records) {
    StringBuilder line = new StringBuilder();
    ByteBuffer buffer = ByteBuffer.allocate(8192);
    try {
      while (channel.read(buffer.clear()) > 0) {
        reading.acquireUninterruptibly();
        reading.release();
        line.append(new String(buffer.array(), 0, buffer.position(), UTF_8));
        for (int end = line.indexOf(END); end >= 0; end = line.indexOf(END)) {
          records.accept(line.substring(0, end).strip());
          line.delete(0, end + END.length());
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  /** Writes the padding and then a line, in pieces that a pipe takes whole. */
  static void writePadded(FileSink sink, String line) {
    Splitter.fixedLength(4096).split(PADDING).forEach(piece -> sink.write(piece.getBytes(UTF_8)));
    sink.writeLine(line + END);
  }

  /** Starts a write, runs a step while that is stuck, and waits for the write to end. */
  void stallDuring(Runnable write, Runnable step) {
    reading.acquireUninterruptibly();
    Future<?> writing;
    try {
      writing = CompletableFuture.runAsync(write, task -> new Thread(task).start());
      await().atMost(Duration.ofMinutes(1)).until(() -> reading.hasQueuedThreads() && isFull());
      step.run();
    } finally {
      reading.release();
    }
    try {
      Uninterruptibles.getUninterruptibly(writing);
    } catch (ExecutionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  private boolean isFull() throws IOException {
    try (FileInputStream unread = new FileInputStream(path.toFile())) {
      return unread.available() >= (OS.LINUX.isCurrentOs() ? 64 << 10 : 16 << 10);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
