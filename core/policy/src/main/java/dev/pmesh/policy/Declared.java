package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The purposes that data was collected for, as the topmost ones covered.
 *
 * <p>Each purpose is its path of stable ids from the top of its tree, one char an id. A purpose
 * covers another exactly when its path is a prefix of the other's. So a join needs no policy, and a
 * declaration also covers descendants that a later version adds.
 */
final class Declared {
  /** Sorted, and none is a prefix of another. */
  final String[] paths;

  Declared(String[] paths) {
    this.paths = paths;
  }

  static Declared topmostOf(Collection<String> paths) {
    List<String> topmost = new ArrayList<>();
    for (String path : new TreeSet<>(paths)) {
      if (topmost.isEmpty() || !path.startsWith(topmost.get(topmost.size() - 1))) {
        topmost.add(path);
      }
    }
    return new Declared(topmost.toArray(String[]::new));
  }

  /** What both cover. Null stands for no declaration, which restricts nothing. */
  static @Nullable Declared intersection(@Nullable Declared a, @Nullable Declared b) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    if (b.coversAll(a.paths)) {
      return a;
    }
    if (a.coversAll(b.paths)) {
      return b;
    }
    List<String> common = new ArrayList<>();
    a.collectCovered(b.paths, common);
    b.collectCovered(a.paths, common);
    return topmostOf(common);
  }

  boolean covers(String path) {
    int found = Arrays.binarySearch(paths, path);
    // If any member is a proper prefix of the path, it is the one that sorts just before it.
    int before = -found - 2;
    return found >= 0 || (before >= 0 && path.startsWith(paths[before]));
  }

  boolean coversAll(String[] others) {
    for (String path : others) {
      if (!covers(path)) {
        return false;
      }
    }
    return true;
  }

  private void collectCovered(String[] candidates, List<String> into) {
    for (String path : candidates) {
      if (covers(path)) {
        into.add(path);
      }
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Declared declared && Arrays.equals(paths, declared.paths);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(paths);
  }

  @Override
  public String toString() {
    return Arrays.stream(paths).map(path -> path.chars().boxed().toList()).toList().toString();
  }
}
