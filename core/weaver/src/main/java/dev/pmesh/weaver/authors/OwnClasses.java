package dev.pmesh.weaver.authors;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/**
 * Finds the application's classes that only share a package with a listed library. They are told by
 * where they lie: in a folder of the class path, in the main class's jar, or in the folder that a
 * Spring Boot archive has for them. One that bundles libraries is passed over, as nothing tells
 * their classes from its own.
 */
final class OwnClasses {
  private static final String ENDING = ".class";
  private static final List<String> IN_AN_ARCHIVE =
      List.of("BOOT-INF/classes/", "WEB-INF/classes/");

  /** A place with more classes of such names holds a library. */
  private static final int MOST_STRAYS = 100;

  private final Set<String> prefixes;
  private final Predicate<String> isListed;
  private final Set<String> found = new HashSet<>();

  private OwnClasses(Set<String> prefixes, Predicate<String> isListed) {
    this.prefixes = prefixes;
    this.isListed = isListed;
  }

  /** Gives their names. The test says which names the prefixes leave without barriers. */
  static Set<String> among(String classPath, Set<String> prefixes, Predicate<String> isListed) {
    OwnClasses own = new OwnClasses(prefixes, isListed);
    for (String entry : Splitter.on(File.pathSeparator).split(classPath)) {
      File root = new File(entry);
      try {
        if (root.isDirectory()) {
          own.searchFolder(root.toPath());
          for (String inner : IN_AN_ARCHIVE) {
            own.searchFolder(root.toPath().resolve(inner));
          }
        } else if (root.isFile()) {
          own.searchJar(root);
        }
      } catch (IOException | UncheckedIOException unreadable) {
        // The class loader passes over it too.
      }
    }
    return Set.copyOf(own.found);
  }

  /** A folder may be a whole working directory, so only the listed packages are searched. */
  private void searchFolder(Path root) throws IOException {
    Set<String> files = new HashSet<>();
    for (String prefix : prefixes) {
      Path folder = root.resolve(prefix.substring(0, prefix.lastIndexOf('.')).replace('.', '/'));
      if (!isOfTheMesh(prefix) && Files.isDirectory(folder)) {
        try (Stream<Path> all = Files.walk(folder)) {
          all.forEach(file -> files.add(root.relativize(file).toString()));
        }
      }
    }
    addUnlessBundled(files.stream());
  }

  private void searchJar(File file) throws IOException {
    try (JarFile jar = new JarFile(file, false)) {
      List<String> roots = isOfTheMainClass(jar) ? List.of("") : IN_AN_ARCHIVE;
      for (String root : roots) {
        if (root.isEmpty() || jar.getEntry(root) != null) {
          addUnlessBundled(
              jar.stream()
                  .map(JarEntry::getName)
                  .filter(name -> name.startsWith(root))
                  .map(name -> name.substring(root.length())));
        }
      }
    }
  }

  private boolean isOfTheMainClass(JarFile jar) throws IOException {
    String command = System.getProperty("sun.java.command", "") + " ";
    Manifest manifest = command.startsWith(jar.getName() + " ") ? jar.getManifest() : null;
    String main =
        manifest == null
            ? command.substring(0, command.indexOf(' '))
            : manifest.getMainAttributes().getValue(Attributes.Name.MAIN_CLASS);
    return main != null
        && !isListed.test(main)
        && jar.getEntry(main.replace('.', '/') + ENDING) != null;
  }

  private void addUnlessBundled(Stream<String> files) {
    List<String> names =
        files
            .filter(file -> file.endsWith(ENDING))
            .map(file -> file.substring(0, file.length() - ENDING.length()).replace('/', '.'))
            .filter(name -> isListed.test(name) && !isOfTheMesh(name) && !Family.LAUNCHED.has(name))
            .toList();
    if (names.size() <= MOST_STRAYS && names.stream().noneMatch(Family.UNDER_THE_AGENT::has)) {
      found.addAll(names);
    }
  }

  private static boolean isOfTheMesh(String name) {
    return name.startsWith("dev.pmesh.");
  }
}
