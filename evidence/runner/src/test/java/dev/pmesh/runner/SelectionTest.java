package dev.pmesh.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SelectionTest {
  private final Tree tree;

  SelectionTest() throws IOException {
    tree = Tree.read(Path.of(System.getProperty("pmesh.root")));
  }

  @Test
  void aChangeReachesWhatIsBuiltOnItAndNothingElse() {
    assertThat(tree.reachedBy(List.of("adapters/sql/pom.xml")))
        .contains("adapters/sql", "adapters/jdbc", "servers/query", Tree.COMMAND, Tree.WORKLOADS)
        .doesNotContain("core/policy", "adapters/kafka", Tree.MODELS);
  }

  @Test
  void aFileOfNoPartReachesAllUnlessItIsOnlyForReaders() {
    assertThat(tree.reachedBy(List.of("pom.xml"))).isEqualTo(tree.parts().keySet());
    assertThat(tree.reachedBy(List.of("journal/fence.md"))).isEmpty();
  }

  @Test
  void aClassNeedsOnlyItsModuleAndAMisspeltOneIsAnError() throws IOException {
    Selection selection = new Selection(tree);
    selection.add("runner.SelectionTest#any");

    assertThat(selection.modules()).containsExactly("evidence/runner");
    assertThatThrownBy(() -> selection.add("electionTest"))
        .hasMessageStartingWith("electionTest is no test class");
  }

  @Test
  void everyClassWithTestsHasANameThatTheRunnerFinds() throws IOException {
    Pattern test =
        Pattern.compile(
            "(?m)^ *@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate)\\b");
    for (String part : tree.parts().keySet()) {
      Path sources = tree.root().resolve(part).resolve("src/test/java");
      try (Stream<Path> files = Files.exists(sources) ? Files.walk(sources) : Stream.empty()) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String source = Files.readString(file);
          if (test.matcher(source).find() && !source.contains("abstract class")) {
            assertThat(file.toString()).endsWith("Test.java");
          }
        }
      }
    }
  }
}
