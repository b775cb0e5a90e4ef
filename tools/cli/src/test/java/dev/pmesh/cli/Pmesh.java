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

  /** The same against a local cluster. It returns all that the command printed. */
  public static String run(Path cluster, int code, String... args) {
    List<String> all = new ArrayList<>(List.of(args));
    all.add(all.contains("--") ? all.indexOf("--") : all.size(), "--cluster=" + cluster);
    Run run = expect(code, all.toArray(String[]::new));
    return run.err + run.out;
  }

  /** A command's results, whatever its exit code. */
  public static String results(String... args) {
    StringWriter out = new StringWriter();
    Main.commandLine().setOut(new PrintWriter(out)).execute(args);
    return out.toString();
  }
}
