package dev.pmesh.sidecar.program;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Destination;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * A sidecar that starts its program keeps that run's label to itself, and so needs no roots. It
 * marks the program's environment, in case the program outlives it and is given another.
 */
public final class Birthmark {
  private static final String VARIABLE = "PMESH_RUN";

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
      return Map.of(VARIABLE, own);
    }
    Destination service = enforcer.gate().self().under(enforcer.gate().policy());
    for (ProcessHandle process : owner.processes()) {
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
