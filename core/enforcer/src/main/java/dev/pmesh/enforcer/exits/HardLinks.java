package dev.pmesh.enforcer.exits;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The other names of one file. A file system tells only how many there are, so they are looked for
 * in the places that the policy forbids. No outcome is kept, as any program may move a name.
 */
final class HardLinks {
  private static final String SCHEME = "file:";

  private HardLinks() {}

  /**
   * The file's names under entries that forbid the label. None if it has only the known name.
   *
   * @param file leads to the file, maybe by way of a descriptor
   * @param name the name that the caller checks, which the file may have lost
   */
  static List<String> forbidden(String file, String name, Policy policy, Label label) {
    Map<String, Object> found = attributes(file);
    if (!Boolean.TRUE.equals(found.get("isRegularFile"))
        || !(found.get("nlink") instanceof Integer count)
        || count == 0
        || (count == 1 && found.equals(attributes(name, LinkOption.NOFOLLOW_LINKS)))) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    for (String entry : policy.destinations(Kind.SINK)) {
      if (entry.startsWith(SCHEME) && forbids(policy, entry, label)) {
        collect(entry.substring(SCHEME.length()), found.get("fileKey"), names);
      }
    }
    // A longer entry may permit a part of the place.
    names.removeIf(one -> !forbids(policy, SCHEME + one, label));
    return names;
  }

  private static boolean forbids(Policy policy, String sink, Label label) {
    return policy.destination(sink).check(label) != Verdict.ALLOW;
  }

  /** Empty if there is no such file, or the system does not count links. */
  private static Map<String, Object> attributes(String file, LinkOption... options) {
    try {
      return Files.readAttributes(Path.of(file), "unix:fileKey,nlink,isRegularFile", options);
    } catch (IOException | UnsupportedOperationException | InvalidPathException unknown) {
      return Map.of();
    }
  }

  private static void collect(String place, @Nullable Object key, List<String> names) {
    if (!place.endsWith("*")) {
      if (key != null && key.equals(attributes(place).get("fileKey"))) {
        names.add(place);
      }
      return;
    }
    String prefix = place.substring(0, place.length() - 1);
    String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    try {
      // The dot leads through a folder that is itself a symbolic link.
      Path top = Path.of(folder.isEmpty() ? "/" : folder, ".");
      Files.walkFileTree(
          top,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes kind) {
              return inner.equals(top) || inner.normalize().toString().startsWith(prefix)
                  ? FileVisitResult.CONTINUE
                  : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes kind) {
              String name = file.normalize().toString();
              if (key != null && key.equals(kind.fileKey()) && name.startsWith(prefix)) {
                names.add(name);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path goneOrClosedToUs, IOException e) {
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path inner, @Nullable IOException e) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException | InvalidPathException noSuchPlace) {
      // Nothing there can be a name of the file.
    }
  }
}
