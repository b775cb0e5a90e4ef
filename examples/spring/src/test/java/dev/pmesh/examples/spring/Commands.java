package dev.pmesh.examples.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.cli.Main;
import dev.pmesh.cluster.ClusterFolder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** Runs {@code pmesh} on a cluster, and gives what it printed. */
record Commands(ClusterFolder cluster) {
  @CanIgnoreReturnValue
  String run(String... args) {
    return run(0, args);
  }

  String run(int code, String... args) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    String[] all =
        Stream.concat(Stream.of(args), Stream.of("--cluster=" + cluster.dir()))
            .toArray(String[]::new);
    assertThat(Main.commandLine().setOut(out).setErr(out).execute(all))
        .as("%s", said)
        .isEqualTo(code);
    return said.toString();
  }
}
