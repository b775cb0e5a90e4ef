package dev.pmesh.tidewell.commands;

import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.WorkloadException;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A mixin for the workload file and how it is fitted to a run. */
final class WorkloadOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "The workload file.")
  Path file;

  @Option(
      names = "--rate",
      required = true,
      paramLabel = "N",
      description = "The base rate, in member requests a second.")
  double rate;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiplies instances, partitions, members and warehouse rows.")
  private double scale = 1;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "Squeezes the file's times to this length.")
  private double seconds;

  @Option(
      names = "--allow-all",
      description = "Let every category go everywhere, so that nothing is blocked.")
  private boolean allowAll;

  @Option(
      names = "--consent",
      description =
          "Make ads and training opt-out: 15%% and 10%% have withdrawn, and 100 more do each second.")
  private boolean consent;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "Seconds of unmeasured traffic first. Default: ${DEFAULT-VALUE}.")
  private double warmup = 20;

  @Option(
      names = "--drain",
      paramLabel = "S",
      description = "The most seconds that consumers get to catch up. Default: ${DEFAULT-VALUE}.")
  private double drain = 60;

  @Option(
      names = "--pin",
      description =
          "Keep each small instance on one core. For Linux machines that run nothing else.")
  private boolean pin;

  /** The options of a guarded run. */
  RunOptions options(boolean faults) {
    try {
      return new RunOptions(
          rate,
          new Shaping(scale, seconds, faults, allowAll, consent),
          false,
          false,
          warmup,
          drain,
          pin);
    } catch (WorkloadException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }
}
