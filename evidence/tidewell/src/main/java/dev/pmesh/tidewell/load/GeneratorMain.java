package dev.pmesh.tidewell.load;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunFolder;
import java.nio.file.Path;

/** One machine's share of the members' traffic. Arguments: the run's folder, and credentials. */
public final class GeneratorMain {
  public static final String NAME = "generator";

  private GeneratorMain() {}

  public static void main(String[] args) {
    RunFolder folder = new RunFolder(Path.of(args[0]));
    Plan plan = folder.plan();
    Generator generator =
        new Generator(folder.workload(plan.options()), plan, Credentials.load(Path.of(args[1])));
    // Several machines start at an agreed time, and the others' services may not be up yet.
    if (plan.hosts() == 1) {
      generator.awaitService();
    }
    Json.write(folder.readyFile(NAME), ProcessHandle.current().pid());
    Json.write(folder.newFigures(NAME), generator.run(folder.awaitStart(plan.clock())));
  }
}
