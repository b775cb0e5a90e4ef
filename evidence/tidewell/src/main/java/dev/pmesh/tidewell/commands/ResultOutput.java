package dev.pmesh.tidewell.commands;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Summary;
import dev.pmesh.tidewell.study.SideBySide;
import dev.pmesh.tidewell.study.TurnsShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A mixin that prints progress and a run's outcome, and writes that as JSON if asked to. */
final class ResultOutput {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  private @Nullable Path json;

  @Option(names = "--json", paramLabel = "OUT", description = "Also write the result to this file.")
  void json(Path file) {
    json = writable(file);
  }

  /** Refuses a file that cannot be written before the run, and not after it. */
  Path writable(Path file) {
    Path folder = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file) || folder == null || !Files.isDirectory(folder)) {
      throw new ParameterException(command.commandLine(), "cannot write a file at " + file);
    }
    return file;
  }

  void progress(String line) {
    command.commandLine().getErr().println(line);
  }

  /** Tells of what went wrong in a run. */
  void findings(Result result) {
    result.problems().forEach(this::progress);
    if (!result.sound() || !result.run().options().baseline()) {
      result.examples().forEach(this::progress);
    }
  }

  void line(String text) {
    command.commandLine().getOut().println(text);
  }

  void print(Object value, String text) throws IOException {
    command.commandLine().getOut().print(text);
    command.commandLine().getOut().flush();
    if (json != null) {
      Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(json.toFile(), value);
    }
  }

  /** Compares the sides that took turns on some machines, and gives the exit code. */
  int print(List<TurnsShare> machines) throws IOException {
    SideBySide found = SideBySide.of(machines);
    found.sides().forEach(side -> findings(side.result()));
    print(found, found.describe(machines.get(0).schedule()));
    return found.sound() ? Subcommand.OK : Subcommand.FAILED;
  }

  /** Gives the exit code. A baseline is expected to break the promises. */
  int print(Result result) throws IOException {
    return print(result, result, "");
  }

  /** The same, with more to write and to print. */
  int print(Result result, Object whole, String more) throws IOException {
    print(whole, Summary.of(result) + more);
    return result.sound() ? Subcommand.OK : Subcommand.FAILED;
  }
}
