package dev.pmesh.sidecar.program;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Destination;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A sidecar that starts its program keeps that run's label to itself, and so needs no roots. It
 * marks the program's environment, in case the program outlives it and is given another.
 */
public final class Birthmark {
  private static final String VARIABLE = "PMESH_RUN";
  private static final String STARTER = "PMESH_RUN_BY";

  private Birthmark() {}

  /**
   * What to add to the program's environment.
   *
   * @throws IllegalArgumentException if the program has run under a sidecar whose label is gone
   */
  public static Map<String, String> of(Enforcer enforcer, Owner owner) {
    String mesh = meshOf(enforcer);
    String own = mesh + enforcer.service();
    if (owner.run() == null) {
      return Map.of(VARIABLE, own, STARTER, Proc.nameOf(ProcessHandle.current()));
    }
    Destination service = enforcer.boundary().policy().destination(enforcer.service());
    List<ProcessHandle> processes = owner.processes();
    Set<String> neighbours =
        processes.stream()
            .filter(process -> !process.equals(ProcessHandle.current()))
            // One that has ended has no command, though its parent has yet to collect it.
            .filter(process -> process.info().command().isPresent())
            .flatMap(process -> Stream.ofNullable(Proc.nameIfAlive(process)))
            .collect(toSet());
    for (ProcessHandle process : processes) {
      // Such as another program of the same script, whose own sidecar is still there.
      if (Proc.variable(process, STARTER).filter(neighbours::contains).isPresent()) {
        continue;
      }
      String mark = Proc.variable(process, VARIABLE).orElse("");
      Preconditions.checkArgument(
          !mark.startsWith(mesh) || (mark.equals(own) && !service.stateless()),
          "process %s was started by 'pmesh run --sidecar', and only that sidecar knew what it holds: restart it",
          process.pid());
    }
    return Map.of();
  }

  private static String meshOf(Enforcer enforcer) {
    try {
      var authority = MoreFiles.asByteSource(enforcer.credentials().caFile());
      return Long.toHexString(authority.hash(Hashing.sha256()).asLong()) + "/";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
