package dev.pmesh.tidewell.commands;

import com.google.common.base.Preconditions;
import dev.pmesh.tidewell.plan.Side;
import picocli.CommandLine.Option;

/** A mixin for the one side that a command runs. */
final class SideOptions {
  @Option(names = "--baseline", description = "Run with no labels, checks or audit.")
  private boolean baseline;

  @Option(
      names = "--peer",
      description =
          "Run with OpenTelemetry baggage, accumulo-access and Kafka in place of the mesh.")
  private boolean peer;

  Side side() {
    Preconditions.checkArgument(!(baseline && peer), "give --baseline or --peer, and not both");
    return peer ? Side.PEER : baseline ? Side.BASELINE : Side.GUARDED;
  }
}
