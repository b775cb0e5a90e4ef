package dev.pmesh.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A mixin that prints a command's results as text or JSON, and its progress apart from them. */
public final class Output {
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private static final int BAR_WIDTH = 40;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print results as JSON, one value a line.")
  private boolean json;

  /** Text from others, made unable to move a terminal's cursor or to forge a line. */
  public static String printable(String text) {
    return UNPRINTABLE.matcher(text).replaceAll("\uFFFD");
  }

  public boolean json() {
    return json;
  }

  /** Prints one result: the value with {@code --json}, and otherwise the text. */
  public void result(Object value, String text) {
    try {
      out().println(json ? Json.MAPPER.writeValueAsString(value) : text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints progress or a remark to standard error. */
  public void note(String text) {
    command.commandLine().getErr().println(text);
  }

  /** Draws a progress bar on standard error, over the last one. */
  public void progress(long done, long total) {
    int filled = (int) (done * BAR_WIDTH / total);
    String bar = "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled);
    PrintWriter err = command.commandLine().getErr();
    err.print("[" + bar + "] " + done + " of " + total + (done == total ? "\n" : "\r"));
    err.flush();
  }

  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  /** A holder, so that only commands that print JSON pay for loading the mapper. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }
}
