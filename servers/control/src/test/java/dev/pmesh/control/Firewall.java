package dev.pmesh.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.Collectors;

/**
 * Cuts processes off, by nftables in this test's own network namespace. Each runs under a group id
 * of its own, which marks the connections that it opens.
 */
final class Firewall implements AutoCloseable {
  /** Skips the test if it shares its network with others. */
  Firewall() throws IOException {
    long parent = ProcessHandle.current().parent().orElseThrow().pid();
    Path own = Path.of("/proc/self/ns/net");
    assumeTrue(
        Files.exists(own) && !Files.isSameFile(own, Path.of("/proc/" + parent + "/ns/net")),
        "it needs a network of its own, which ./test gives under root");
    nft(
        """
        table inet panels {
          chain out { type filter hook output priority 0; }
          chain cuts { type filter hook input priority 0; }
        }
        """);
  }

  String[] wrapper(int group) throws IOException {
    nft("add rule inet panels out ct state new meta skgid %d ct mark set %<d".formatted(group));
    return new String[] {"setpriv", "--regid=" + group, "--clear-groups"};
  }

  /** These groups and the ports that they listen on reach only each other. */
  void isolate(Collection<Integer> groups, Collection<Integer> ports) throws IOException {
    drop("ct mark %s ct original proto-dst != %s".formatted(set(groups), set(ports)));
    drop("ct mark != %s ct original proto-dst %s".formatted(set(groups), set(ports)));
  }

  void bar(Collection<Integer> groups, Collection<Integer> ports) throws IOException {
    drop("ct mark %s ct original proto-dst %s".formatted(set(groups), set(ports)));
  }

  void heal() throws IOException {
    nft("flush chain inet panels cuts");
  }

  @Override
  public void close() throws IOException {
    nft("delete table inet panels");
  }

  private static void drop(String match) throws IOException {
    nft("add rule inet panels cuts meta l4proto tcp " + match + " drop");
  }

  private static String set(Collection<Integer> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(", ", "{ ", " }"));
  }

  private static void nft(String script) throws IOException {
    Process nft = new ProcessBuilder("nft", "-f", "-").redirectErrorStream(true).start();
    try (OutputStream in = nft.getOutputStream()) {
      in.write((script + "\n").getBytes(UTF_8));
    }
    String said = new String(nft.getInputStream().readAllBytes(), UTF_8);
    assertThat(nft.onExit().join().exitValue()).as(said).isZero();
  }
}
