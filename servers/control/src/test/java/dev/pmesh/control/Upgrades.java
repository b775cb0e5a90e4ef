package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.wire.FormatStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import javax.tools.ToolProvider;

/** Trials of two builds that differ in a format. */
abstract class Upgrades extends Restores {
  static void assertHeldBack(Plane plane, Format format, String... by) {
    await()
        .atMost(Plane.LONG)
        .untilAsserted(
            () -> assertThat(status(plane, format).getHeldBackByList()).containsExactly(by));
    assertThatThrownBy(() -> plane.admin.upgrade(Set.of(), step -> {}))
        .hasMessageContaining("nothing is changed")
        .hasMessageContaining("held back by " + String.join(", ", by));
    assertThat(status(plane, format).getRequired()).isEqualTo(format.newest());
  }

  static FormatStatus status(Plane plane, Format format) {
    return plane.admin.status().getFormatsList().stream()
        .filter(status -> status.getName().equals(format.id()))
        .findAny()
        .orElseThrow();
  }

  /** The table of formats with one number raised, as a later release would have it. */
  Path buildThatReadsOneMore(Format format) throws IOException {
    Path table =
        Path.of(
            System.getProperty("pmesh.root"),
            "core/protocol/src/main/java/dev/pmesh/protocol/Format.java");
    String row = "\"%s\", %d, ".formatted(format.id(), format.baseline());
    String source = Files.readString(table);
    assertThat(source).contains(row + format.newest());
    Path classes = Files.createDirectories(dir.resolve("later-build"));
    Path changed =
        Files.writeString(
            classes.resolve("Format.java"),
            source.replace(row + format.newest(), row + (format.newest() + 1)));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-d", classes.toString(), changed.toString()))
        .isZero();
    return classes;
  }
}
