package dev.pmesh.enforcer.exits;

import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The symbolic links through which this process has moved something. A descriptor tells only a real
 * name, and the policy may list the link. One entry serves all the files below it.
 */
final class FolderLinks {
  /** By the real folder. */
  private static final Map<File, Set<File>> LINKS = new ConcurrentHashMap<>();

  private FolderLinks() {}

  /** Takes two absolute names of one place, and keeps the beginnings in which they differ. */
  static void note(String realName, String givenName) {
    File real = new File(realName);
    File given = new File(givenName);
    while (real.getName().equals(given.getName())
        && real.getParentFile() != null
        && given.getParentFile() != null) {
      real = real.getParentFile();
      given = given.getParentFile();
    }
    if (!real.equals(given)) {
      LINKS.computeIfAbsent(real, folder -> ConcurrentHashMap.newKeySet()).add(given);
    }
  }

  /** What a real name may also be called. A link can have changed since, so check each. */
  static List<String> otherNames(String realName) {
    List<String> names = new ArrayList<>();
    File file = new File(realName);
    for (File above = file.getParentFile(); above != null; above = above.getParentFile()) {
      for (File link : LINKS.getOrDefault(above, Set.of())) {
        names.add(new File(link, file.getPath().substring(above.getPath().length())).getPath());
      }
    }
    return names;
  }
}
