package dev.pmesh.weaver.authors;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application's strays are found wherever it keeps its classes, and no library's are. */
class OwnClassesTest {
  private static final Set<String> LISTED =
      Set.of("kafka.", "com.google.common.", "org.hibernate.");

  @TempDir Path dir;

  private Set<String> found(String layout, List<String> libraries) throws IOException {
    List<String> names = new ArrayList<>(List.of("kafka.views.Last", "com.acme.Main"));
    names.addAll(libraries);
    if (layout.equals("main jar")) {
      names.add(System.getProperty("sun.java.command").replaceFirst(" .*", ""));
    }
    Path place = Files.createTempDirectory(dir, "");
    Path jar = place.resolve("app.jar");
    String root = layout.startsWith("Boot") ? "BOOT-INF/classes/" : "";
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new ZipEntry(root.isEmpty() ? "META-INF/" : root));
      for (String name : names) {
        String file = root + name.replace('.', '/') + ".class";
        out.putNextEntry(new ZipEntry(file));
        Files.createDirectories(place.resolve(file).getParent());
        Files.createFile(place.resolve(file));
      }
    }
    return OwnClasses.among(
        (layout.endsWith("jar") ? jar : place).toString(),
        LISTED,
        name -> LISTED.stream().anyMatch(name::startsWith));
  }

  @ParameterizedTest
  @ValueSource(strings = {"folder", "main jar", "Boot folder", "Boot jar"})
  void unlessItBundlesALibrary(String layout) throws IOException {
    assertThat(found(layout, List.of())).containsExactly("kafka.views.Last");
    assertThat(found(layout, List.of("com.google.common.base.Splitter"))).isEmpty();
    List<String> large = IntStream.range(0, 200).mapToObj(i -> "org.hibernate.C" + i).toList();
    assertThat(found(layout, large)).isEmpty();
    assertThat(found("library's jar", List.of())).isEmpty();
  }
}
