package dev.pmesh.stores.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The last thing that a node writes when it stops in good order. Its heirs are peers without one of
 * which no later life can take part. So if none of them has {@linkplain Lives met} another since, a
 * disk with this file is the one that left, and its node may go on as after a pause. See
 * journal/rejoining.md.
 *
 * @param term a keeper's newest
 * @param bound whether a keeper has promised to hold no election without its heir
 */
public record Farewell(int format, long life, List<Integer> heirs, long term, boolean bound) {
  private static final int FORMAT = 1;

  public static Farewell of(long life, List<Integer> heirs, long term, boolean bound) {
    return new Farewell(FORMAT, life, heirs, term, bound);
  }

  /** One that cannot be understood counts as none. */
  public static Optional<Farewell> read(Path file) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      return Optional.ofNullable(new ObjectMapper().readValue(bytes, Farewell.class))
          .filter(found -> found.format == FORMAT);
    } catch (NoSuchFileException | JacksonException none) {
      return Optional.empty();
    }
  }

  /** Call once all else is durable. */
  public void write(Path file) throws IOException {
    Files.write(
        file, new ObjectMapper().writeValueAsBytes(this), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
  }
}
