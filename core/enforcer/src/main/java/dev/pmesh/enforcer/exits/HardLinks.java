package dev.pmesh.enforcer.exits;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The other names of one file. A file system tells only how many there are, and a search for them
 * could cover a whole disk. So only those that this process has given are known.
 */
final class HardLinks {
  private static final String SCHEME = "file:";
  private static final String KEY = "fileKey";

  /** By the file system's key. A name may lead elsewhere by now, or not be there yet. */
  private static final Map<Object, Set<String>> GIVEN = new ConcurrentHashMap<>();

  private HardLinks() {}

  /** The file is about to get one more name. */
  static void link(String existing, String name) {
    remember(attributes(existing), Contents.key(existing), Contents.key(name));
  }

  /** One name of a file is about to be replaced by another. */
  static void move(String source, String target) {
    Map<String, Object> found = attributes(source, LinkOption.NOFOLLOW_LINKS);
    if (count(found) > 1 || (found.get(KEY) != null && GIVEN.containsKey(found.get(KEY)))) {
      remember(found, Contents.keyOfNew(target));
    }
  }

  private static void remember(Map<String, Object> file, String... names) {
    Object key = file.get(KEY);
    if (key != null && count(file) > 0) {
      GIVEN.computeIfAbsent(key, first -> ConcurrentHashMap.newKeySet()).addAll(List.of(names));
    }
  }

  /**
   * The file's known names under entries that forbid the label. An open file that has lost its name
   * and has an unknown one may be anywhere, so for that one it gives each such entry's place.
   *
   * @param file leads to the file, maybe by way of a descriptor
   * @param name the name that the caller checks, which the file may have lost
   */
  static List<String> forbidden(String file, String name, Policy policy, Label label) {
    Map<String, Object> found = attributes(file);
    Object key = found.get(KEY);
    if (key == null || count(found) == 0) {
      return List.of();
    }
    boolean named = leadsTo(name, key);
    if (named && count(found) == 1) {
      return List.of();
    }
    List<String> names = new ArrayList<>(GIVEN.getOrDefault(key, Set.of()));
    names.removeIf(one -> !leadsTo(one, key));
    // Counted again, as the last name may have gone meanwhile.
    if (!named && hasLostItsName(file) && count(attributes(file)) > names.size()) {
      for (String entry : policy.destinations(Kind.SINK)) {
        if (entry.startsWith(SCHEME)) {
          names.add(entry.substring(SCHEME.length()));
        }
      }
    }
    names.removeIf(one -> !forbids(policy, SCHEME + one, label));
    return names;
  }

  /** The number of names of a regular file, and 0 for any other. */
  private static int count(Map<String, Object> file) {
    return Boolean.TRUE.equals(file.get("isRegularFile")) && file.get("nlink") instanceof Integer n
        ? n
        : 0;
  }

  private static boolean leadsTo(String name, Object key) {
    return key.equals(attributes(name, LinkOption.NOFOLLOW_LINKS).get(KEY));
  }

  /** A rename is no loss, as a descriptor follows it. */
  private static boolean hasLostItsName(String descriptor) {
    try {
      return Files.readSymbolicLink(Path.of(descriptor)).toString().endsWith(Contents.DELETED);
    } catch (IOException noDescriptor) {
      return false;
    }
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
}
