package dev.pmesh.cli.policy;

import dev.pmesh.cli.TextFile;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Reads policy files for commands, so that each reports a problem in the same way. */
public final class PolicyFile {
  private PolicyFile() {}

  /** The file's text. */
  public static String read(Path file) throws IOException {
    return TextFile.read(file, Policy.MAX_TEXT_LENGTH);
  }

  /** The version that the file would make after {@code current}. A failure names file and line. */
  public static Policy after(Policy current, Path file) throws IOException {
    try {
      return current.next(read(file));
    } catch (PolicyException e) {
      throw new IllegalArgumentException(at(file, e.line(), e.problem()), e);
    }
  }

  /** A rejection of the file by the control plane, with the file's name before its line. */
  public static String locate(@Nullable Path file, String rejection) {
    return file == null
        ? rejection
        : rejection.replaceFirst("^line (\\d+)", Matcher.quoteReplacement(file.toString()) + ":$1");
  }

  static String at(Path file, int line, String text) {
    return file + (line > 0 ? ":" + line : "") + ": " + text;
  }
}
