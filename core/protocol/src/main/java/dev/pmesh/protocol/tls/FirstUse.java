package dev.pmesh.protocol.tls;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/**
 * A proof that no root of a name has served under its authority. Empty disks cannot tell a first
 * start from a second, after which enforcers of the first may still be at work. Any file can be put
 * back, so the proof is never stored: only the process that has made an authority has it, once for
 * each name, and it can hand that to a root which it starts.
 */
public final class FirstUse {
  private static final String VARIABLE = "PMESH_FIRST_USE";

  private static final Set<X500Principal> NEW_AUTHORITIES = new HashSet<>();
  private static final Set<List<String>> TAKEN = new HashSet<>();

  private FirstUse() {}

  /** Notes that nothing runs under this authority yet. */
  public static synchronized void certify(X500Principal authority) {
    NEW_AUTHORITIES.add(authority);
  }

  /** Whether this process has the proof for a root, which it then has no more. */
  public static synchronized boolean take(Credentials root) {
    X500Principal authority = root.certificate().getIssuerX500Principal();
    return (NEW_AUTHORITIES.contains(authority) || isHandedDown(root))
        && TAKEN.add(List.of(authority.getName(), root.identity().name()));
  }

  /** Takes the proof, if there is one, as the environment of a single child of this process. */
  public static Map<String, String> handDown(Credentials root) {
    return take(root) ? Map.of(VARIABLE, word(ProcessHandle.current(), root)) : Map.of();
  }

  /** It names its giver, so that it is void in an environment that was saved. */
  private static boolean isHandedDown(Credentials root) {
    String given = System.getenv(VARIABLE);
    return Stream.iterate(
            ProcessHandle.current().parent(), Optional::isPresent, up -> up.orElseThrow().parent())
        .anyMatch(ancestor -> word(ancestor.orElseThrow(), root).equals(given));
  }

  private static String word(ProcessHandle giver, Credentials root) {
    return giver.pid() + " " + root.certificate().getSerialNumber();
  }
}
