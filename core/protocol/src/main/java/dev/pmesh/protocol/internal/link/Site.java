package dev.pmesh.protocol.internal.link;

import com.google.common.base.Preconditions;
import com.google.common.collect.ContiguousSet;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where an instance says that it runs. A wrong word can slow a fence or cost a reserve, and cannot
 * let a forbidden flow pass.
 *
 * @param zone its availability zone, or empty
 * @param host by which other instances reach it, or empty for its address towards the control nodes
 * @param ports it listens on the first that is free, where zero stands for any
 */
public record Site(String machine, String zone, String host, Set<Integer> ports) {
  public static final String MACHINE = "PMESH_MACHINE";
  public static final String ZONE = "PMESH_AVAILABILITY_ZONE";
  public static final String HOST = "PMESH_PANEL_HOST";
  public static final String PORTS = "PMESH_PANEL_PORTS";

  private static final int LONGEST_NAME = 253;
  private static final int HIGHEST_PORT = 65_535;
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,5})(?:-([0-9]{1,5}))?");

  /**
   * Empty if the environment declares nothing.
   *
   * @throws IllegalArgumentException if a variable is malformed, or is set without the machine
   */
  public static Optional<Site> declaredIn(Map<String, String> environment) {
    String machine = read(environment, MACHINE);
    if (machine.isEmpty()) {
      for (String other : List.of(ZONE, HOST, PORTS)) {
        Preconditions.checkArgument(
            read(environment, other).isEmpty(), "%s is set, so %s must be too", other, MACHINE);
      }
      return Optional.empty();
    }
    Set<Integer> ports = ports(read(environment, PORTS));
    return Optional.of(new Site(machine, read(environment, ZONE), read(environment, HOST), ports));
  }

  private static String read(Map<String, String> environment, String name) {
    String value = environment.getOrDefault(name, "").strip();
    Preconditions.checkArgument(
        value.length() <= LONGEST_NAME && value.chars().allMatch(c -> c >= ' ' && c <= '~'),
        "%s must have at most %s characters, all in ASCII",
        name,
        LONGEST_NAME);
    return value;
  }

  private static Set<Integer> ports(String text) {
    if (text.isEmpty()) {
      return Set.of(0);
    }
    Matcher range = RANGE.matcher(text);
    int first = range.matches() ? Integer.parseInt(range.group(1)) : 0;
    int last = first == 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
    Preconditions.checkArgument(
        0 < first && first <= last && last <= HIGHEST_PORT,
        "%s must be a port or a range such as 7400-7499, not '%s'",
        PORTS,
        text);
    return ContiguousSet.closed(first, last);
  }

  /** May wait for a name server. */
  InetAddress address(List<String> controlNodes) {
    if (!host.isEmpty()) {
      try {
        return InetAddress.getByName(host);
      } catch (UnknownHostException e) {
        throw new IllegalArgumentException(HOST + " names no host: " + e.getMessage(), e);
      }
    }
    IOException failure = null;
    for (String node : controlNodes) {
      HostAndPort at = HostAndPort.fromString(node);
      // This sends nothing: it only has the kernel choose a route.
      try (DatagramSocket probe = new DatagramSocket()) {
        probe.connect(new InetSocketAddress(at.getHost(), at.getPort()));
        return probe.getLocalAddress();
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IllegalStateException(
        "no route to a control node shows this machine's address; set " + HOST, failure);
  }
}
