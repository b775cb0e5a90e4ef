package dev.pmesh.stock;

import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Debian's redis-server on loopback. It saves only when it is told to. */
public final class RedisServer implements AutoCloseable {
  public static final String HOST = "127.0.0.1";

  private static final Path PROGRAM =
      Path.of(System.getProperty("pmesh.redis", "/usr/bin/redis-server"));

  private final int port = Ports.free();
  private final Child child;

  /** Whether the program is where Debian puts it, or where {@code -Dpmesh.redis} says. */
  public static boolean isInstalled() {
    return Files.isExecutable(PROGRAM);
  }

  /** Returns once it listens. It keeps its dump and its log in the folder. */
  public RedisServer(Path folder, String... options) {
    List<String> command = new ArrayList<>(List.of(PROGRAM.toString(), "--bind", HOST));
    command.addAll(List.of("--port", "" + port, "--dir", folder.toString(), "--save", ""));
    command.addAll(List.of(options));
    child = Child.start(new Launch("redis", command, folder));
    awaitPort();
  }

  public int port() {
    return port;
  }

  /** Kills it, and starts it on the last dump. */
  public void crash() {
    child.kill();
    child.start();
    awaitPort();
  }

  private void awaitPort() {
    child.await(
        "connections",
        Duration.ofMinutes(1),
        () -> child.says("Ready to accept connections").isPresent());
  }

  @Override
  public void close() {
    child.kill();
  }
}
