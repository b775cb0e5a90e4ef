package dev.pmesh.promisecheck.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Writes one process's events, unbuffered so that a kill loses none. */
public final class Recorder implements AutoCloseable {
  private final FileOutputStream out;
  private final Executor writer;

  public Recorder(Path dir, String name) throws IOException {
    this(dir, name, Runnable::run);
  }

  /** As above, with each write run by {@code writer} on the calling thread. */
  public Recorder(Path dir, String name, Executor writer) throws IOException {
    Files.createDirectories(dir);
    out = new FileOutputStream(dir.resolve(name + "-" + Event.now() + ".v1.events").toFile(), true);
    this.writer = writer;
  }

  public void add(Event event) {
    writer.execute(() -> write(event));
  }

  private void write(Event event) {
    try {
      out.write(event.line().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records something that began at {@code from}, ends now, and shows no label. */
  public void add(Kind kind, Hop hop, String subject, Payload data, long from, String note) {
    add(
        new Event(
            kind, hop, subject, data.id(), data.truth(), Event.NO_LABEL, from, Event.now(), note));
  }

  /** Records something that is not a transfer. */
  public void note(Kind kind, String subject, long from, String note) {
    add(kind, Hop.NONE, subject, new Payload(0, 0, from), from, note);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
