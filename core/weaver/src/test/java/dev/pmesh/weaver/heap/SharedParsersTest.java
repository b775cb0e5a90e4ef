package dev.pmesh.weaver.heap;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two requests share a buffer on the way from a file, or to one. */
class SharedParsersTest {
  @TempDir Path dir;
  private GuardedProcess app;

  @BeforeEach
  void start() throws Exception {
    app = new GuardedProcess("file:" + dir + "/listed*", "matchmaking" + STATELESS);
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private Label ofTheSecondReader(Path file, String expected) throws Exception {
    try (JsonParser shared = new JsonFactory().createParser(Files.newBufferedReader(file))) {
      app.labelAfter(shared::nextToken);
      return app.labelAfter(() -> assertThat(shared.nextTextValue()).isEqualTo(expected));
    }
  }

  @Test
  void aParserHasTheLabelOfWhatItReadAhead() throws Exception {
    Path hobbies = dir.resolve("listed-hobbies");
    Path faiths = dir.resolve("listed-faiths");
    app.inPublic(() -> Files.writeString(hobbies, "[\"hiking\"]"));
    app.withFaith(() -> Files.writeString(faiths, "[\"" + FAITH + "\"]"));
    assertThat(ofTheSecondReader(hobbies, "hiking")).isEqualTo(Label.PUBLIC);
    assertThat(ofTheSecondReader(faiths, FAITH)).isEqualTo(app.mesh.label("religion"));
  }

  @Test
  void aBufferHasItsLabelWhoeverWritesItOut() throws Exception {
    ByteArrayOutputStream shared = new ByteArrayOutputStream();
    PrintStream lines = new PrintStream(shared, true, UTF_8);
    app.withFaith(() -> lines.print(FAITH));
    app.labelAfter(() -> Files.write(dir.resolve("listed"), shared.toByteArray()));
    assertThatThrownBy(
            () -> app.labelAfter(() -> Files.write(dir.resolve("open"), shared.toByteArray())))
        .hasRootCauseInstanceOf(BlockedException.class);
  }
}
