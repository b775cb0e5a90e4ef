package dev.pmesh.trino.lake;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.filesystem.TrinoOutputFile;
import io.trino.filesystem.local.LocalFileSystem;
import io.trino.memory.context.AggregatedMemoryContext;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A lake in a local folder. Trino's own local files are for tests: they are never synced, and a
 * crash while one is overwritten would lose a table.
 */
final class DurableFiles {
  private final Path root;
  private final LocalFileSystem stock;

  private DurableFiles(Path root) {
    this.root = root;
    this.stock = new LocalFileSystem(root);
  }

  static TrinoFileSystemFactory in(Path root) {
    DurableFiles files = new DurableFiles(root.toAbsolutePath().normalize());
    TrinoFileSystem durable = Reflection.newProxy(TrinoFileSystem.class, files::call);
    return identity -> durable;
  }

  private @Nullable Object call(Object proxy, Method method, Object[] arguments) throws Throwable {
    Object result;
    try {
      result = method.invoke(stock, arguments);
    } catch (InvocationTargetException e) {
      throw requireNonNull(e.getCause());
    }
    if (result instanceof TrinoOutputFile file) {
      return new Output(file, stock.toFilePath(file.location()));
    } else if (method.getName().startsWith("rename") || method.getName().startsWith("delete")) {
      for (Object argument : arguments) {
        for (Object place : argument instanceof Collection<?> many ? many : List.of(argument)) {
          Path file = root.resolve(((Location) place).path());
          removeEmptyPartitions(file.getParent());
          syncFoldersAbove(file);
        }
      }
    }
    return result;
  }

  /** A partition's folder has its value in its name. */
  private static void removeEmptyPartitions(@Nullable Path innermost) throws IOException {
    try {
      for (Path folder = innermost;
          folder != null && String.valueOf(folder.getFileName()).contains("=");
          folder = folder.getParent()) {
        Files.deleteIfExists(folder);
      }
    } catch (DirectoryNotEmptyException inUse) {
      // Nor are those above it empty.
    }
  }

  private void syncFoldersAbove(Path file) throws IOException {
    for (Path folder = file.getParent();
        folder != null && folder.startsWith(root);
        folder = folder.getParent()) {
      try {
        sync(folder);
      } catch (NoSuchFileException removed) {
        // The one above has that.
      }
    }
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private final class Output implements TrinoOutputFile {
    private final TrinoOutputFile file;
    private final Path path;

    Output(TrinoOutputFile file, Path path) {
      this.file = file;
      this.path = path;
    }

    @Override
    public OutputStream create(AggregatedMemoryContext memory) throws IOException {
      return new FilterOutputStream(file.create(memory)) {
        private boolean synced;

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          out.write(bytes, offset, length);
        }

        @Override
        public void close() throws IOException {
          out.close();
          if (!synced) {
            sync(path);
            syncFoldersAbove(path);
            synced = true;
          }
        }
      };
    }

    @Override
    public void createOrOverwrite(byte[] bytes) throws IOException {
      // Not beside the file, where the catalog would take it for one of its own.
      Path next =
          Files.write(
              Files.createDirectories(root.resolve("tmp")).resolve(UUID.randomUUID().toString()),
              bytes);
      sync(next);
      Files.createDirectories(requireNonNull(path.getParent()));
      Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
      syncFoldersAbove(path);
    }

    @Override
    public Location location() {
      return file.location();
    }
  }
}
