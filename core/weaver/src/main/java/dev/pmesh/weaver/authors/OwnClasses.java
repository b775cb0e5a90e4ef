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
 * Spring Boot archive has for them. What holds the mesh too is a bundle of all libraries.
 */
final class OwnClasses {
  private static final String ENDING = ".class";
  private static final String OF_THE_MESH = OwnClasses.class.getName().replace('.', '/') + ENDING;
  private static final List<String> IN_AN_ARCHIVE =
      List.of("BOOT-INF/classes/", "WEB-INF/classes/");

  private final Set<String> prefixes;
  private final Predicate<String> isListed;
  private final Set<String> found = new HashSet<>();

  private OwnClasses(Set<String> prefixes, Predicate<String> isListed) {
    this.prefixes = prefixes;
    this.isListed = isListed;
  }

  /** Gives their names. The test says which names the prefixes leave without barriers. */
  static Set<String> among(Set<String> prefixes, Predicate<String> isListed) {
    OwnClasses own = new OwnClasses(prefixes, isListed);
    for (String entry :
        Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path", ""))) {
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
    if (Files.exists(root.resolve(OF_THE_MESH))) {
      return;
    }
    for (String prefix : prefixes) {
      Path folder = root.resolve(prefix.substring(0, prefix.lastIndexOf('.')).replace('.', '/'));
      if (!isOfTheMesh(prefix) && Files.isDirectory(folder)) {
        try (Stream<Path> files = Files.walk(folder)) {
          files.forEach(file -> add(root.relativize(file).toString()));
        }
      }
    }
  }

  private void searchJar(File file) throws IOException {
    try (JarFile jar = new JarFile(file, false)) {
      List<String> roots = isOfTheMainClass(jar) ? List.of("") : IN_AN_ARCHIVE;
      for (String root : roots) {
        if (root.isEmpty() || jar.getEntry(root) != null) {
          jar.stream()
              .map(JarEntry::getName)
              .filter(name -> name.startsWith(root))
              .forEach(name -> add(name.substring(root.length())));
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
        && jar.getEntry(main.replace('.', '/') + ENDING) != null
        && jar.getEntry(OF_THE_MESH) == null;
  }

  private void add(String file) {
    if (file.endsWith(ENDING)) {
      String name = file.substring(0, file.length() - ENDING.length()).replace('/', '.');
      if (isListed.test(name) && !isOfTheMesh(name) && !Family.LAUNCHED.has(name)) {
        found.add(name);
      }
    }
  }

  private static boolean isOfTheMesh(String name) {
    return name.startsWith("dev.pmesh.");
  }
}
