package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Path ROOT = Path.of(System.getProperty("pmesh.root"));
  private static final Path PAGE = ROOT.resolve("docs/known-issues.md");
  private static final String THE_MARKS_OWN_MODULE = "evidence/expected";
  private static final Pattern MARK = Pattern.compile("ExpectedFailure\\.of\\(\\s*\"?([^\",]+)");
  private static final Pattern LINK = Pattern.compile("\\[([^]]+)]\\([^)]*\\)");

  @Test
  void theManualNamesEachBugThatATestIsExpectedToShow() throws IOException {
    assertThat(marked()).isNotEmpty().isSubsetOf(bugs("[123]"));
  }

  /** The bugs of one row have one cause. */
  @Test
  void aTestShowsEachRowOfLeaksLossesAndWrongAnswers() throws IOException {
    List<String> marked = marked();
    String page = Files.readString(PAGE);

    assertThat(rows(page.substring(0, page.indexOf("## Outages")), "[123]"))
        .isNotEmpty()
        .filteredOn(row -> Collections.disjoint(row, marked))
        .isEmpty();
  }

  @Test
  void theReadmeCountsTheOpenBugsByRank() throws IOException {
    assertThat(bugs("[123]")).doesNotHaveDuplicates();
    assertThat(Files.readString(ROOT.resolve("README.md")))
        .containsPattern(
            "%d bugs are open\\D+%d\\D+%d\\D+%d\\D"
                .formatted(
                    bugs("[123]").size(), bugs("1").size(), bugs("2").size(), bugs("3").size()));
  }

  private static List<String> bugs(String ranks) throws IOException {
    return rows(Files.readString(PAGE), ranks).stream().flatMap(List::stream).toList();
  }

  private static List<List<String>> rows(String text, String ranks) {
    return Pattern.compile("(?m)^\\| " + ranks + " \\| ([^|]+) \\|")
        .matcher(text)
        .results()
        .map(row -> row.group(1))
        .map(cell -> Splitter.on(", ").splitToList(LINK.matcher(cell).replaceAll("$1")))
        .toList();
  }

  /** A name that is no literal counts as it is written, and so is in no list. */
  private static List<String> marked() throws IOException {
    List<String> marked = new ArrayList<>();
    for (Path tests : testFolders()) {
      try (Stream<Path> files = Files.walk(tests)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          names(MARK, file).forEach(marked::add);
        }
      }
    }
    return marked;
  }

  /** Without a look into the folders that other modules' builds are changing. */
  private static List<Path> testFolders() throws IOException {
    Pattern module = Pattern.compile("<module>([^<]+)</module>");
    return names(module, ROOT.resolve("pom.xml"))
        .filter(name -> !name.equals(THE_MARKS_OWN_MODULE))
        .map(name -> ROOT.resolve(name).resolve("src/test/java"))
        .filter(Files::isDirectory)
        .toList();
  }

  private static Stream<String> names(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().map(found -> found.group(1));
  }
}
