package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentFilesTest {
  private static final Pattern COMMAND = Pattern.compile("(?:COMMAND=\"|args: \\[)([^\"\\]]+)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "systemd/control.env",
        "systemd/broker.env",
        "systemd/database.env",
        "systemd/query.env",
        "kubernetes/control.yaml"
      })
  void theCommandIsOneThatPmeshTakes(String file) throws IOException {
    Matcher found =
        COMMAND.matcher(
            Files.readString(Path.of(System.getProperty("pmesh.root"), "packaging", file)));
    assertThat(found.find()).isTrue();
    String command =
        found.group(1).replace("$(NODES)", "a=host:7000")
            + (file.endsWith(".env") ? " --credentials dir" : "");
    assertThat(Main.commandLine().parseArgs(command.split(",?\\s+")).asCommandLineList())
        .hasSize(3);
  }
}
