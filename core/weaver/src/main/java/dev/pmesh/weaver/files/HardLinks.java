package dev.pmesh.weaver.files;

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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The other names of one file. A file system tells only how many there are, and a search for them
 * could cover a whole disk. So only those that this process has given are known.
 */
final class HardLinks {
  private static final String SCHEME = "file:";
  private static final String KEY = "fileKey";
  private static final int FIRST_SWEEP = 1024;

  /**
   * By the file system's key. Each is used only inside a {@code compute}, so no link or move of a
   * file begins or ends while its names are looked at.
   */
  private static final Map<Object, Names> GIVEN = new ConcurrentHashMap<>();

  /** The moves of folders that are under way. */
  private static final Set<Change> FOLDERS = ConcurrentHashMap.newKeySet();

  private static final AtomicInteger UNTIL_SWEEP = new AtomicInteger(FIRST_SWEEP);

  private HardLinks() {}

  /** The policy may list a name as it was given, or with its symbolic links resolved. */
  private record Name(String real, String given) {
    static Name of(String real, String path) {
      try {
        return new Name(real, Path.of(path).toAbsolutePath().normalize().toString());
      } catch (InvalidPathException renameWillFail) {
        return new Name(real, real);
      }
    }
  }

  /** A link or move that is under way, and may yet fail. */
  static final class Change {
    private final Object key;
    private final Name from;
    private final Name to;
    private final boolean moves;

    /** Whether it moves a file's only name, which a descriptor will tell. */
    private boolean needsNoRecord;

    private Change(Object key, Name from, Name to, boolean moves) {
      this.key = key;
      this.from = from;
      this.to = to;
      this.moves = moves;
    }

    /** Call it once the system has answered, whatever it said. */
    void end() {
      if (FOLDERS.remove(this)) {
        return;
      }
      GIVEN.computeIfPresent(
          key,
          (same, names) -> {
            names.pending.remove(this);
            boolean alone = names.pending.isEmpty() && List.of(from, to).containsAll(names.all);
            return needsNoRecord && alone ? null : names;
          });
      if (UNTIL_SWEEP.decrementAndGet() == 0) {
        sweep();
      }
    }
  }

  private static final class Names {
    /** A name may lead elsewhere by now, or not be there yet. */
    private final Set<Name> all = new HashSet<>(4);

    private final List<Change> pending = new ArrayList<>(1);

    /**
     * The real names that lead to the file. It forgets the others only if the file has no more, as
     * one may come back with its folder.
     *
     * @param atLeast how many names the caller has seen the file to have
     * @param own a name that leads to the file, if the caller knows one
     */
    Set<String> look(Object key, int atLeast, @Nullable String own) {
      Set<String> live = new HashSet<>();
      int count = atLeast;
      for (Name name : all) {
        Map<String, Object> found = attributes(name.real, LinkOption.NOFOLLOW_LINKS);
        if (key.equals(found.get(KEY))) {
          live.add(name.real);
          count = Math.max(count, count(found));
        }
      }
      int known = live.size() + (own == null || live.contains(own) ? 0 : 1);
      if (pending.isEmpty() && known >= count) {
        all.removeIf(name -> !live.contains(name.real));
      }
      return live;
    }

    /** The live names in both forms, and those that may appear at any moment. */
    List<String> toCheck(Object key, Set<String> live) {
      List<String> names = new ArrayList<>(live);
      for (Name name : all) {
        if (live.contains(name.real) && !live.contains(name.given) && leadsTo(name.given, key)) {
          names.add(name.given);
        }
      }
      pending.forEach(change -> names.addAll(List.of(change.to.real, change.to.given)));
      return names;
    }

    /** A name that is being moved counts once, whether the look saw both its places or neither. */
    int known(Set<String> live) {
      Set<String> names = new HashSet<>(live);
      pending.stream().filter(one -> one.moves).forEach(move -> names.add(move.from.real));
      pending.stream().filter(one -> one.moves).forEach(move -> names.remove(move.to.real));
      return names.size();
    }

    @Nullable Names unlessEmpty() {
      return all.isEmpty() ? null : this;
    }
  }

  /** The file is about to get one more name. Null if it is no regular file. */
  static @Nullable Change link(String existing, String name) {
    return begin(attributes(existing), existing, name, false);
  }

  /**
   * One name of a file is about to be replaced by another. Null if it is no regular file or folder.
   */
  static @Nullable Change move(String source, String target) {
    Map<String, Object> found = attributes(source, LinkOption.NOFOLLOW_LINKS);
    return begin(found, source, target, true);
  }

  private static @Nullable Change begin(
      Map<String, Object> file, String from, String to, boolean moves) {
    Object key = file.get(KEY);
    boolean folder = moves && Boolean.TRUE.equals(file.get("isDirectory"));
    if (key == null || (count(file) == 0 && !folder)) {
      return null;
    }
    Change change =
        new Change(
            key, Name.of(Contents.key(from), from), Name.of(Contents.keyOfNew(to), to), moves);
    if (moves) {
      FolderLinks.note(change.to.real, change.to.given);
    }
    if (folder) {
      FOLDERS.add(change);
      return change;
    }
    GIVEN.compute(
        key,
        (same, before) -> {
          Names names = before == null ? new Names() : before;
          change.needsNoRecord = moves && before == null && count(file) == 1;
          names.all.addAll(List.of(change.from, change.to));
          names.pending.add(change);
          return names;
        });
    return change;
  }

  /**
   * Forgets the names that are gone. The next sweep waits for as many changes as names are left.
   */
  static void sweep() {
    int[] left = {FolderLinks.sweep()};
    for (Object file : GIVEN.keySet()) {
      GIVEN.computeIfPresent(
          file,
          (key, names) -> {
            Set<String> unused = names.look(key, 0, null);
            left[0] += names.all.size();
            return names.unlessEmpty();
          });
    }
    UNTIL_SWEEP.set(Math.max(FIRST_SWEEP, left[0]));
  }

  /** For tests: how many names are kept in a folder. */
  static long keptIn(Path folder) {
    return GIVEN.values().stream()
        .flatMap(names -> names.all.stream())
        .filter(name -> name.real.startsWith(folder + "/"))
        .count();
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
    List<String> names = new ArrayList<>(FolderLinks.otherNames(name));
    names.removeIf(other -> !leadsTo(other, key));
    for (Change move : FOLDERS) {
      if (name.startsWith(move.from.real + "/")) {
        String inside = name.substring(move.from.real.length());
        names.addAll(List.of(move.to.real + inside, move.to.given + inside));
      }
    }
    boolean named = leadsTo(name, key);
    if (named && names.isEmpty() && !GIVEN.containsKey(key)) {
      return List.of();
    }
    GIVEN.compute(
        key,
        (same, before) -> {
          Names given = before == null ? new Names() : before;
          Set<String> live = given.look(key, count(found), named ? name : null);
          names.addAll(given.toCheck(key, live));
          // Counted again, as the last name may have gone meanwhile.
          if (!named && hasLostItsName(file) && count(attributes(file)) > given.known(live)) {
            for (String entry : policy.destinations(Kind.SINK)) {
              if (entry.startsWith(SCHEME)) {
                names.add(entry.substring(SCHEME.length()));
              }
            }
          }
          return given.unlessEmpty();
        });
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
      return Files.readAttributes(
          Path.of(file), "unix:fileKey,nlink,isRegularFile,isDirectory", options);
    } catch (IOException | UnsupportedOperationException | InvalidPathException unknown) {
      return Map.of();
    }
  }
}
