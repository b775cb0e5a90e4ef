package dev.pmesh.weaver.files;

import dev.pmesh.policy.Label;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file that a child process's output goes to. It may be renamed while the child runs.
 *
 * @param path its name at the start
 * @param child null until it has started
 * @param identity the file system's key for the file that the child was given
 */
record ChildOutput(File path, @Nullable Process child, @Nullable Object identity) {
  static ChildOutput of(File path, @Nullable Process child) {
    return new ChildOutput(path.getAbsoluteFile(), child, child == null ? null : identify(path));
  }

  /** The child is about to be given data with this label. */
  void give(Label label) throws IOException {
    if (child == null) {
      boolean unused = !path.exists() && path.createNewFile();
      Contents.give(path.getPath(), label);
      return;
    }
    Optional<File> file = now();
    if (file.isEmpty()) {
      throw new IOException(
          "cannot label the child's output, as it is no longer at "
              + path
              + ". Rename or delete that file only after the child has had its input");
    }
    Contents.give(file.get().getPath(), label);
  }

  /** A descriptor stays with its file, whatever happens to the name meanwhile. */
  Optional<File> now() {
    Process started = child;
    return started == null
        ? Optional.empty()
        : find(Stream.concat(descriptors(started.toHandle()), Stream.of(path)))
            .or(() -> find(started.descendants().flatMap(ChildOutput::descriptors)));
  }

  private Optional<File> find(Stream<File> names) {
    return names.filter(name -> identity != null && identity.equals(identify(name))).findFirst();
  }

  /** Only Linux tells. */
  private static Stream<File> descriptors(ProcessHandle process) {
    File[] open = new File("/proc/" + process.pid() + "/fd").listFiles();
    return Arrays.stream(Objects.requireNonNullElse(open, new File[0])).sorted();
  }

  private static @Nullable Object identify(File file) {
    try {
      Object key = Files.readAttributes(file.toPath(), BasicFileAttributes.class).fileKey();
      return key == null ? file.getAbsolutePath() : key;
    } catch (IOException gone) {
      return null;
    }
  }
}
