package dev.pmesh.trino.lake;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.UnknownNameException;
import dev.pmesh.trino.query.Refusals;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The labels of the lake's tables, by Iceberg's UUID. The registry has them, so that no restore of
 * the lake lowers one. A file beside the tables has them too, so that no restore of the roots does.
 */
final class Ledger {
  private static final String PREFIX = "lake/tables/";

  /** Labels rise before each commit, so what was read after a table's metadata covers that. */
  private record Copy(String version, CompletableFuture<Optional<TableLabels>> labels) {}

  private final Boundary boundary;
  private final TrinoFileSystem files;
  private final Location folder;
  private final Cache<String, Copy> copies = CacheBuilder.newBuilder().maximumSize(100_000).build();
  private final Striped<Lock> writers = Striped.lock(64);

  Ledger(Boundary boundary, TrinoFileSystem files, Location folder) {
    this.boundary = boundary;
    this.files = files;
    this.folder = folder;
  }

  /**
   * Starts to read, so that Trino's analysis hides the wait. It gives nothing for a stranger's
   * table.
   */
  Supplier<Optional<TableLabels>> read(String id, String version) {
    Copy copy =
        copies
            .asMap()
            .compute(
                id,
                (key, known) ->
                    known != null
                            && known.version.equals(version)
                            && !known.labels.isCompletedExceptionally()
                        ? known
                        : new Copy(
                            version,
                            CompletableFuture.supplyAsync(
                                () -> load(id, stored(id)), Thread::startVirtualThread)));
    return () -> {
      try {
        return copy.labels.join();
      } catch (CompletionException e) {
        Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
        throw e;
      }
    };
  }

  /** Changes a table's labels by a step that lowers none, and gives the result. */
  @CanIgnoreReturnValue
  TableLabels raise(String id, TableLabels more) {
    Lock lock = writers.get(id);
    lock.lock();
    try {
      while (true) {
        byte[] before = stored(id);
        TableLabels raised = load(id, before).orElse(TableLabels.NONE).join(more);
        byte[] after = raised.encode(boundary.policy());
        if (Arrays.equals(before, after) && files.newInputFile(file(id)).exists()) {
          return raised;
        }
        files.newOutputFile(file(id)).createOrOverwrite(after);
        if (boundary.registry().compareAndSet(PREFIX + id, before, after)) {
          return raised;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file(id), e);
    } finally {
      copies.invalidate(id);
      lock.unlock();
    }
  }

  /**
   * Frees the registry of a table that is gone. Its file stays, in case a restore brings it back.
   */
  void retire(String id) {
    byte[] before = stored(id);
    if (before != null && inFile(id).isPresent()) {
      var unused = boundary.registry().compareAndSet(PREFIX + id, before, new byte[0]);
    }
  }

  private byte @Nullable [] stored(String id) {
    return boundary.registry().get(PREFIX + id).orElse(null);
  }

  private Optional<TableLabels> load(String id, byte @Nullable [] stored) {
    try {
      Optional<TableLabels> beside = inFile(id);
      if (stored == null || stored.length == 0) {
        if (beside.isEmpty() && (stored != null || files.newInputFile(file(id)).exists())) {
          throw Refusals.untraceable("the table's labels are lost. Restore " + file(id));
        }
        return beside;
      }
      if (beside.isEmpty() && boundary.registry().mayBeOutdated(PREFIX + id)) {
        throw Refusals.untraceable(
            "the roots were restored, and the table's later labels are lost. Restore " + file(id));
      }
      return Optional.of(
          TableLabels.decode(stored, boundary.policy()).join(beside.orElse(TableLabels.NONE)));
    } catch (UnknownNameException e) {
      throw Refusals.untraceable("the table has a label that the policy lacks: " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the labels of the table " + id, e);
    }
  }

  /** Empty if it is missing, or cut short as by a loss of power. */
  private Optional<TableLabels> inFile(String id) {
    try (InputStream in = files.newInputFile(file(id)).newStream()) {
      return Optional.of(TableLabels.decode(in.readAllBytes(), boundary.policy()));
    } catch (FileNotFoundException | EOFException | ZipException lost) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file(id), e);
    }
  }

  private Location file(String id) {
    return folder.appendPath(id + ".json.gz");
  }
}
