package dev.pmesh.promisecheck.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes one process's events, unbuffered so that a kill loses none. */
public final class Recorder implements AutoCloseable {
  private final FileOutputStream out;

  public Recorder(Path dir, String name) throws IOException {
    Files.createDirectories(dir);
    out = new FileOutputStream(dir.resolve(name + "-" + Event.now() + ".v1.events").toFile(), true);
  }

  /**
   * The judge must see forbidden deliveries too. An event names a payload, and holds none of it.
   */
  public void add(Event event) {
    try (Pass noPayload = Pass.withoutData()) {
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
