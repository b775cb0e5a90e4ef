package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs commands in this process. */
public final class Pmesh {
  private Pmesh() {}

  /** What a command printed as its results, and apart from them. */
  public record Run(String out, String err) {}

  /** Runs a command, and checks its exit code. */
  public static Run expect(int code, String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int actual =
        Main.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err)).execute(args);
    assertThat(actual).as("pmesh %s%n%s%s", String.join(" ", args), err, out).isEqualTo(code);
    return new Run(out.toString(), err.toString());
  }

  /** Runs a command that prints all to one writer, and gives its exit code. */
  public static int showingOn(PrintWriter all, String... args) {
    return Main.commandLine().setOut(all).setErr(all).execute(args);
  }

  /** As {@link #expect}, against a local cluster. It returns all that the command printed. */
  public static String run(Path cluster, int code, String... args) {
    List<String> all = new ArrayList<>(List.of(args));
    all.add(all.contains("--") ? all.indexOf("--") : all.size(), "--cluster=" + cluster);
    Run run = expect(code, all.toArray(String[]::new));
    return run.err + run.out;
  }

  /** Requires {@code status} to pass. It asks again only while a node is too slow to answer. */
  public static String healthyStatus(Path cluster) {
    for (int tries = 1; ; tries++) {
      StringWriter out = new StringWriter();
      int code =
          Main.commandLine().setOut(new PrintWriter(out)).execute("status", "--cluster=" + cluster);
      String text = out.toString();
      assertThat(text).doesNotContain("acknowledged", "PostgreSQL at");
      if (code == 0) {
        return text;
      }
      assertThat(text).contains("is fenced").containsAnyOf("unreachable", "stalled");
      assertThat(tries).as(text).isLessThan(20);
    }
  }
}
