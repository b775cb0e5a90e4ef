package dev.pmesh.trino;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import io.trino.jdbc.TrinoDriver;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.Plugin;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Trino with Iceberg's own plug-in and no mesh, on the same files and with the same JVM options.
 */
final class StockTrino implements AutoCloseable {
  private static final Path HOME = Mesh.ROOT.resolve("trino/target/home");

  private final List<Child> nodes = new ArrayList<>();
  private final int port = Ports.free();

  StockTrino(Mesh mesh, Path dir) throws IOException {
    if (Files.exists(dir)) {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Path plugin = Files.createDirectories(dir.resolve("plugin/iceberg"));
    try (Stream<Path> jars = Files.list(HOME.resolve("plugin/pmesh"))) {
      for (Path jar :
          jars.filter(it -> !it.getFileName().toString().startsWith("pmesh-")).toList()) {
        Files.createSymbolicLink(plugin.resolve(jar.getFileName()), jar);
      }
    }
    Files.writeString(
        Files.createDirectories(plugin.resolve("own/META-INF/services"))
            .resolve(Plugin.class.getName()),
        IcebergPlugin.class.getName());
    for (JsonNode process : Mesh.JSON.readTree(mesh.cluster().resolve("processes.json").toFile())) {
      String name = process.get("name").asText();
      if (name.startsWith("trino-")) {
        Path guarded = mesh.cluster().resolve("trino").resolve(name).resolve("etc");
        Path etc = Files.createDirectories(dir.resolve(name).resolve("etc/catalog")).getParent();
        copy(
            guarded,
            etc,
            "config.properties",
            Set.of(
                "http-server.authentication.type",
                "http-server.authentication.allow-insecure-over-http",
                "http-server.process-forwarded"),
            Map.of(
                "plugin.dir",
                plugin.getParent().toString(),
                "discovery.uri",
                "http://127.0.0.1:" + port,
                "http-server.http.port",
                String.valueOf(nodes.isEmpty() ? port : Ports.free())));
        copy(
            guarded,
            etc,
            "catalog/lake.properties",
            Set.of("pmesh.labels", "pmesh.folder"),
            Map.of(
                "connector.name",
                "iceberg",
                "fs.local.enabled",
                "true",
                "local.location",
                mesh.cluster().resolve("lake").toString()));
        String command = Files.readString(Path.of("/proc", process.get("pid").asText(), "cmdline"));
        nodes.add(
            Child.start(
                new Launch(
                    name,
                    Splitter.on('\0').omitEmptyStrings().splitToList(command),
                    etc.getParent())));
      }
    }
    nodes.forEach(
        node ->
            node.await(
                "its start",
                Duration.ofMinutes(5),
                () -> node.logTail().contains("SERVER STARTED")));
  }

  private static void copy(
      Path from, Path to, String file, Set<String> without, Map<String, String> with)
      throws IOException {
    Properties settings = new Properties();
    try (InputStream in = Files.newInputStream(from.resolve(file));
        OutputStream out = Files.newOutputStream(to.resolve(file))) {
      settings.load(in);
      settings.keySet().removeAll(without);
      settings.putAll(with);
      settings.store(out, null);
    }
  }

  Connection connect(String schema) throws SQLException {
    return new TrinoDriver()
        .connect("jdbc:trino://127.0.0.1:" + port + "/" + schema + "?user=stock", new Properties());
  }

  @Override
  public void close() {
    nodes.forEach(Child::kill);
  }
}
