package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Callers;
import dev.pmesh.policy.Label;
import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The label of what this process has written to one file, for code that reads it back. Open streams
 * keep it when the file is renamed or deleted.
 */
final class Contents {
  static final String ORIGIN = "a file that this process wrote";
  private static final int FIRST_SWEEP = 1024;

  /** By canonical path. Only files that have had a label are here. */
  private static final ConcurrentNavigableMap<String, Contents> ALL = new ConcurrentSkipListMap<>();

  private static int added;
  private static int sweepAfter = FIRST_SWEEP;

  private volatile Label label = Label.PUBLIC;

  private Contents() {}

  static boolean any() {
    return !ALL.isEmpty();
  }

  /** One name for a file, whichever symbolic links lead to it. */
  static String key(String path) {
    File file = new File(path);
    try {
      return file.getCanonicalPath();
    } catch (IOException unresolved) {
      return file.getAbsolutePath();
    }
  }

  static @Nullable Contents find(String key) {
    return ALL.get(key);
  }

  static synchronized Contents of(String key) {
    if (!ALL.containsKey(key) && ++added > sweepAfter) {
      ALL.keySet().forEach(Contents::forgetIfAbsent);
      added = 0;
      sweepAfter = Math.max(FIRST_SWEEP, ALL.size());
    }
    return ALL.computeIfAbsent(key, first -> new Contents());
  }

  /** A file that is made anew has nothing of an earlier one of its name. */
  static void forgetIfAbsent(String key) {
    Contents earlier = ALL.get(key);
    if (earlier != null && !new File(key).exists()) {
      ALL.remove(key, earlier);
    }
  }

  /** The label of a file, or of all in a folder. */
  static Label labelUnder(String path) {
    return under(key(path)).values().stream()
        .map(contents -> contents.label)
        .reduce(Label.PUBLIC, Label::join);
  }

  /** A file or folder is about to be moved, copied or linked. */
  static void alias(String from, String to) {
    String source = key(from);
    String target = key(to);
    under(source)
        .forEach((key, contents) -> contents.name(target + key.substring(source.length())));
  }

  private static Map<String, Contents> under(String key) {
    Map<String, Contents> found =
        new HashMap<>(ALL.subMap(key + File.separatorChar, key + (char) (File.separatorChar + 1)));
    Optional.ofNullable(ALL.get(key)).ifPresent(file -> found.put(key, file));
    return found;
  }

  private void name(String key) {
    Contents replaced = ALL.putIfAbsent(key, this);
    if (replaced != null) {
      replaced.add(label);
    }
  }

  /** Call it before the bytes are written. */
  void add(Label more) {
    if (!label.covers(more)) {
      synchronized (this) {
        label = label.join(more);
      }
    }
  }

  /** Call it once this thread has read, so that it has the label of all that it can have seen. */
  void read() {
    Label now = label;
    if (!Custody.covers(now) && !Custody.gain(now, ORIGIN) && Callers.includeTheApplication()) {
      Custody.gainOrKeep(now, ORIGIN);
    }
  }
}
