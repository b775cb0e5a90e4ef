package dev.pmesh.weaver.files;

import java.io.File;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The symbolic links that the policy lists, or through which this process has moved something. A
 * descriptor tells only a real name, and the policy may list the link. One entry serves all the
 * files below it.
 */
final class FolderLinks {
  /** By the real folder. Each set is used only inside a {@code compute}. */
  private static final Map<File, Set<File>> LINKS = new ConcurrentHashMap<>();

  private static final int FIRST_SWEEP = 1024;
  private static final AtomicInteger UNTIL_SWEEP = new AtomicInteger(FIRST_SWEEP);

  private FolderLinks() {}

  /** Takes two absolute names of one place, and keeps the highest folder that both lead through. */
  static void note(String realName, String givenName) {
    if (realName.equals(givenName)) {
      return;
    }
    File real = new File(realName);
    File given = new File(givenName);
    while (real.getName().equals(given.getName())
        && real.getParentFile() != null
        && given.getParentFile() != null
        && leadsTo(given.getParentFile(), real.getParentFile())) {
      real = real.getParentFile();
      given = given.getParentFile();
    }
    File link = given;
    LINKS.compute(
        real,
        (same, before) -> {
          Set<File> links = before == null ? new HashSet<>() : before;
          links.add(link);
          return links;
        });
    if (UNTIL_SWEEP.decrementAndGet() == 0) {
      UNTIL_SWEEP.set(Math.max(FIRST_SWEEP, sweep()));
    }
  }

  /** What a real name is also called. */
  static List<String> otherNames(String realName) {
    List<String> names = new ArrayList<>();
    File file = new File(realName);
    for (File above = file; above != null && !LINKS.isEmpty(); above = above.getParentFile()) {
      for (File link : linksTo(above)) {
        names.add(new File(link, file.getPath().substring(above.getPath().length())).getPath());
      }
    }
    return names;
  }

  /** Forgets the links that are gone, and counts the rest. */
  static int sweep() {
    return LINKS.keySet().stream().mapToInt(folder -> linksTo(folder).size()).sum();
  }

  /** It forgets those that lead there no more. */
  private static List<File> linksTo(File folder) {
    List<File> live = new ArrayList<>();
    LINKS.computeIfPresent(
        folder,
        (same, links) -> {
          links.removeIf(link -> !leadsTo(link, folder));
          live.addAll(links);
          return links.isEmpty() ? null : links;
        });
    return live;
  }

  private static boolean leadsTo(File link, File folder) {
    return Contents.key(link.getPath()).equals(folder.getPath());
  }
}
