package dev.pmesh.console;

import dev.pmesh.control.ControlMain;
import dev.pmesh.control.ControlNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The control node as a program, with its console. */
public class ConsoleMain extends ControlMain {
  @Option(
      names = "--web-port",
      paramLabel = "PORT",
      description = "Serve the console, JSON API, metrics and health on this port.")
  private @Nullable Integer webPort;

  public static void main(String[] args) {
    System.exit(new ConsoleMain().execute(args));
  }

  @Override
  protected final void started(ControlNode node) throws IOException {
    if (webPort != null) {
      // It holds nothing to flush, so it simply ends with the process.
      var unused = Console.start(node, webPort);
    }
  }
}
