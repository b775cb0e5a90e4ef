package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Path ROOT = Path.of(System.getProperty("pmesh.root"));
  private static final Pattern MARK = Pattern.compile("ExpectedFailure\\.of\\(\\s*\"([^\"]+)\"");
  private static final Pattern ROW = Pattern.compile("(?m)^\\| [123] \\| ([^|]+) \\|");

  /** These are outside the promises, so docs/limits.md states them. */
  private static final List<String> LIMITS = List.of("K19", "K23", "K49");

  @Test
  void theManualNamesEachBugThatATestIsExpectedToShow() throws IOException {
    List<String> marked = new ArrayList<>();
    for (Path tests : testFolders()) {
      try (Stream<Path> files = Files.walk(tests)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          names(MARK, file).forEach(marked::add);
        }
      }
    }
    Stream<String> worst = names(ROW, ROOT.resolve("README.md"));
    Stream<String> others = names(ROW, ROOT.resolve("docs/known-issues.md"));
    Stream<String> listed =
        Stream.concat(worst, others).flatMap(Pattern.compile(", ")::splitAsStream);

    marked.removeAll(LIMITS);
    assertThat(marked).isNotEmpty().isSubsetOf(listed.toList());
  }

  /** Without a look into the folders that other modules' builds are changing. */
  private static List<Path> testFolders() throws IOException {
    Pattern module = Pattern.compile("<module>([^<]+)</module>");
    return names(module, ROOT.resolve("pom.xml"))
        .map(name -> ROOT.resolve(name).resolve("src/test/java"))
        .filter(Files::isDirectory)
        .toList();
  }

  private static Stream<String> names(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().map(found -> found.group(1));
  }
}
