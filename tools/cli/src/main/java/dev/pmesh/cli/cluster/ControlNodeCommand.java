package dev.pmesh.cli.cluster;

import dev.pmesh.cli.Subcommand;
import dev.pmesh.console.ConsoleMain;
import picocli.CommandLine.Command;

/** {@code pmesh node control}. */
@Command(name = "control", description = "Run a root, a warden or both until it is stopped.")
public final class ControlNodeCommand extends ConsoleMain implements Subcommand {}
