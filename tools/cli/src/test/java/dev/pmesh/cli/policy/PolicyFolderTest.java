package dev.pmesh.cli.policy;

import static dev.pmesh.cli.Pmesh.expect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Diff;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PolicyFolderTest {
  @TempDir Path folder;

  private void save(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  @BeforeEach
  void twoTeams() throws IOException {
    save(
        "privacy.yaml",
        "\uFEFF---\r\npurposes: [match, ads]\r\ncategories:\r\n  faith:\r\n    owner: privacy\r\n"
            + "    allow: [match]\r\nnever:\r\n  - {category: faith, reaches: [ads]}");
    save(
        "teams/ranking.YML",
        """
        purposes:
        - match
        sources: {}
        destinations:
            ranker: &ours {kind: service, purposes: [match]}
            'it''s "ß" \\ #1: 😀*': *ours
            "null": *ours
        """);
  }

  @Test
  void aFolderSaysWhatOneFileWithAllItsRulesSays() throws IOException {
    save(
        "ads.json",
        "{\"destinations\": {\"bidder\": {\"kind\": \"sink\", \"purposes\": [\"ads\"]}}}");
    save("README.md", "No policy");
    save(".ads.json", "an editor's copy");
    save("..data/ads.json", "Kubernetes's copy");
    Policy one =
        Policy.EMPTY.next(
            """
            purposes: [match, ads]
            categories: {faith: {owner: privacy, allow: [match]}}
            never: [{category: faith, reaches: [ads]}]
            destinations:
              bidder: {kind: sink, purposes: [ads]}
              ranker: {kind: service, purposes: [match]}
              'it''s "ß" \\ #1: 😀*': {kind: service, purposes: [match]}
              "null": {kind: service, purposes: [match]}
            """);

    assertThat(Diff.between(one, PolicyFile.after(one, folder)).edits()).isEmpty();
    assertThat(expect(0, "policy", "where", "faith", "--policy", "" + folder).out())
        .contains("ranker");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          categories:/  faith: {owner: ads}                                 | 2: 'faith' is also in privacy.yaml:4
          destinations:/  x:/    kind: sink/    purposes:/    - ads/    - ad | 6: unknown purpose 'ad'
          destinations:/  x:/    kind: sink/    kind: sink                  | 4: duplicate key 'kind', first on line 3
          /destinatons: {}                                                  | 2: unknown key 'destinatons'
          purposes: {a: b}                                                  | 1: 'purposes' is a list in privacy.yaml, but not here
          //sources: [                                                      | 3: not valid YAML
          destinations: {x: *ours}                                          | 1: not valid YAML: no anchor 'ours'
          /categories: {faith.sect: {allow: [match]}}                       | 2: 'faith.sect' needs 'owner'
          ``                                                                | 1: the policy is empty
          """)
  void aMistakeNamesItsOwnFileAndLine(String text, String error) throws IOException {
    save("zoo.yaml", text.replace('/', '\n'));

    assertThat(expect(1, "policy", "lint", "" + folder).err())
        .startsWith(folder.resolve("zoo.yaml") + ":" + error);
    assertThat(expect(1, "policy", "lint", "--json", "" + folder).out())
        .contains("zoo.yaml\",\"line\":" + error.charAt(0));
  }

  @Test
  void theRootsLinesAreTracedBackToo() throws IOException {
    PolicyFile read = PolicyFile.read(folder);
    long line = read.text().lines().takeWhile(it -> !it.contains("ranker")).count() + 1;

    assertThat(PolicyFile.locate(read, "line %d: one\nline %d: two".formatted(line, line + 2)))
        .isEqualTo("%1$s:5: one\n%1$s:7: two".formatted(folder.resolve("teams/ranking.YML")));
  }

  @Test
  void noTeamsFileIsLeftOutInSilence() throws IOException {
    Files.createSymbolicLink(folder.resolve("geo.yaml"), folder.resolve("gone"));
    assertThat(expect(1, "policy", "lint", "" + folder).err()).contains("geo.yaml: no such file");

    Path empty = Files.createDirectory(folder.resolve("empty"));
    assertThat(expect(1, "policy", "lint", "" + empty).err()).contains("no .yaml");
  }

  @Test
  void norIsAFolderBehindABrokenLink() throws IOException {
    Files.createSymbolicLink(folder.resolve("teams/geo"), folder.resolve("gone"));
    assertThat(expect(1, "policy", "lint", "" + folder).err()).contains("geo: is a broken link");
  }

  /** Java reads both names as the same, as it does with any two accents under LC_ALL=C. */
  @ParameterizedTest
  @CsvSource({"350, 351", "351, 350"})
  void norIsAFileWhoseNameTheLocaleCannotSpell(String good, String bad) throws Exception {
    String write =
        "echo 'sources: {}' > $(printf '\\%s.yaml'); echo 'oops: 1' > $(printf '\\%s.yaml')";
    var shell = new ProcessBuilder("sh", "-c", write.formatted(good, bad));
    assertThat(shell.directory(folder.toFile()).start().waitFor()).isZero();

    assertThat(expect(1, "policy", "lint", "" + folder).err()).contains(":1: unknown key 'oops'");
  }

  @Test
  void aLoopOfLinksIsNamedUnlessItIsHidden() throws IOException {
    Files.createSymbolicLink(Files.createDirectory(folder.resolve(".venv")).resolve("up"), folder);
    expect(0, "policy", "lint", "" + folder);

    Files.createSymbolicLink(folder.resolve("teams/up"), folder);
    assertThat(expect(1, "policy", "lint", "" + folder).err())
        .contains("up: is a link to a folder that it is in");
  }
}
