package dev.pmesh.stores.keeper;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pmesh.stores.keeper.Request.Reign;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code keeper.json}, beside a copy's data.
 *
 * @param folder what tells the data folder from a copy of it
 * @param timelines those that the history accounts for, or null if that is not known
 */
record Ledger(
    int format,
    History history,
    Lineage lineage,
    String folder,
    State state,
    @Nullable Timelines timelines) {
  private static final int FORMAT = 1;
  private static final String FILE = "keeper.json";

  enum State {
    IN_USE,
    /** The data is being rewound or has yet to recover from that, and counts for nothing. */
    REBUILDING,
    /** It was the primary, and was shut down in good order. */
    CLOSED
  }

  static Ledger of(History history, Lineage lineage, String folder, State state) {
    return new Ledger(FORMAT, history, lineage, folder, state, null);
  }

  static Ledger read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    if (!Files.exists(file)) {
      return of(History.NONE, Lineage.NONE, "", State.IN_USE);
    }
    Ledger stored = Link.JSON.readValue(file.toFile(), Ledger.class);
    if (stored.format != FORMAT) {
      throw new IOException(file + " has format " + stored.format + ", which is not known here");
    }
    return stored;
  }

  Ledger at(String sameFolder) {
    return new Ledger(format, history, lineage, sameFolder, state, timelines);
  }

  Ledger in(State next) {
    return new Ledger(format, history, lineage, folder, next, timelines);
  }

  /** Of a copy that has the reign's log, or a part of it. */
  static Ledger under(Reign reign, String folder, State state) {
    return new Ledger(
        FORMAT, reign.history(), reign.lineage(), folder, state, new Timelines(reign.timelines()));
  }

  void write(Path dir) throws IOException {
    Path draft = dir.resolve(FILE + ".new");
    Files.write(draft, Link.JSON.writeValueAsBytes(this), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, dir.resolve(FILE), ATOMIC_MOVE);
    try (FileChannel folderItself = FileChannel.open(dir)) {
      folderItself.force(true);
    }
  }
}
