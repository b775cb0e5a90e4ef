package dev.pmesh.protocol.internal.will;

import com.google.common.base.Splitter;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reports the death of a process, and of any neighbours that die with it. Until then it is only a
 * shell that waits on a pipe from that process. The pipe's end wakes it, and the will is still the
 * proof.
 */
public final class Undertaker {
  /** A supervisor may send these to all that is left of a service. */
  private static final String SCRIPT = "trap '' HUP INT TERM; read -r line; exec \"$@\"";

  private static final String BOOT_LAUNCHER =
      "org.springframework.boot.loader.launch.PropertiesLauncher";
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private Undertaker() {}

  /** Arguments: a service's credentials, control nodes' addresses with commas, and the lineage. */
  public static void main(String[] args) throws IOException, InterruptedException {
    long end = System.nanoTime() + PATIENCE.toNanos();
    long lineage = Long.parseLong(args[2]);
    // The wait for the dead process's deadlines begins first, and covers the slow first call.
    CompletableFuture<RegistryClient> roots = new CompletableFuture<>();
    new Wills(filing -> roots.join().file(filing)).watch(lineage);
    try (Channels channels = new Channels(Credentials.load(Path.of(args[0])))) {
      List<String> nodes = Splitter.on(',').splitToList(args[1]);
      roots.complete(new RegistryClient(new Failover(channels, () -> nodes)));
      var unused = roots.thenApplyAsync(client -> client.heard(""));
      WillFolder folder = WillFolder.ofThisMachine();
      while (System.nanoTime() - end < 0
          && folder.list(lineage).stream().anyMatch(will -> folder.open(will).isPresent())) {
        Thread.sleep(200);
      }
    }
  }

  /** Starts one for this process. */
  public static Process engage(Credentials service, List<String> nodes, long lineage)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "pmesh-undertaker"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    String main = Undertaker.class.getName();
    if (isOnClassPath(main)) {
      command.add(main);
    } else if (isOnClassPath(BOOT_LAUNCHER)) {
      command.addAll(List.of("-Dloader.main=" + main, BOOT_LAUNCHER));
    } else {
      throw new IOException("no other process of the mesh is here, and none can be started");
    }
    command.addAll(List.of(service.dir().toString(), String.join(",", nodes), "" + lineage));
    ProcessBuilder shell = new ProcessBuilder(command);
    shell.environment().clear();
    shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    shell.environment().put(WillFolder.VARIABLE, WillFolder.parent());
    shell.environment().put("LC_ALL", "C.UTF-8");
    return shell.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static boolean isOnClassPath(String name) {
    return ClassLoader.getSystemResource(name.replace('.', '/') + ".class") != null;
  }
}
