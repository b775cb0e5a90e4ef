package dev.pmesh.trino.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trino.filesystem.FileIterator;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * The folders of tables that are being made or dropped, or were when that broke off. They may have
 * members' rows, and no table leads to them, so each has a note meanwhile.
 */
record Unfinished(TrinoFileSystem files, Location notes) {
  void begin(String folder) {
    try {
      files.newOutputFile(note(folder)).createOrOverwrite(folder.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + note(folder), e);
    }
  }

  void finish(String folder) {
    try {
      files.deleteFile(note(folder));
    } catch (IOException e) {
      // The work is done, and the next sweep drops its note.
    }
  }

  /** Call it only while no write can commit, with the folders of all tables. */
  void sweep(Set<String> inUse) throws IOException {
    for (FileIterator all = files.listFiles(notes); all.hasNext(); ) {
      Location note = all.next().location();
      try (InputStream in = files.newInputFile(note).newStream()) {
        String folder = new String(in.readAllBytes(), UTF_8);
        if (!inUse.contains(folder)) {
          files.deleteDirectory(Location.of(folder));
        }
      }
      files.deleteFile(note);
    }
  }

  private Location note(String folder) {
    return notes.appendPath(Hashing.sha256().hashString(folder, UTF_8).toString());
  }
}
