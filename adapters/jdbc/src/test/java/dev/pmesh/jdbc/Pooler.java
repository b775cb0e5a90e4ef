package dev.pmesh.jdbc;

import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** PgBouncer in transaction mode, which takes its sessions in turn. */
public final class Pooler implements AutoCloseable {
  public final int port = Ports.free();
  private final Process process;

  /** It runs in a folder, and the settings may name files in that. */
  public Pooler(Path dir, int serverPort, String user, String password, String settings)
      throws IOException {
    Files.writeString(dir.resolve("users"), "\"%s\" \"%s\"\n".formatted(user, password));
    Files.writeString(
        dir.resolve("pool.ini"),
        """
        [databases]
        * = host=127.0.0.1 port=%d
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_file = users
        pool_mode = transaction
        server_round_robin = 1
        %s
        """
            .formatted(serverPort, port, settings));
    List<String> command = new ArrayList<>(List.of("/usr/sbin/pgbouncer", "pool.ini"));
    if (System.getProperty("user.name").equals("root")) {
      Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
      command.add("--user=nobody");
    }
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
    Site.patiently()
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
