package dev.pmesh.cluster;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes the folder {@code etc} of each of a local cluster's Trino nodes. */
record TrinoFiles(ClusterFolder folder, TrinoPlan plan, Path home, Properties storage) {
  static final String SERVICE = "trino";

  /** Says whether any file has changed. */
  boolean write(int node, Path dir, String secret) throws IOException {
    Map<String, Map<String, String>> files = new TreeMap<>();
    files.put("config", config(node, dir, secret));
    Credentials own =
        folder.credentials(new Identity(Role.SERVICE, SERVICE), plan.door().getHost());
    files.put(
        "pmesh",
        Map.of(
            "credentials", own.dir().toString(),
            "control", String.join(",", folder.controlAddresses()),
            "listen", plan.listen(),
            "door", plan.door().toString(),
            "coordinator", coordinator(),
            "public-catalogs", plan.sampleData() ? "tpch,tpcds" : ""));
    if (node == 0) {
      files.put("access-control", Map.of("access-control.name", "pmesh"));
      files.put("header-authenticator", Map.of("header-authenticator.name", "pmesh"));
    }
    files.put("catalog/lake", lake());
    plan.databases()
        .forEach(
            (name, servers) ->
                files.put(
                    "catalog/" + name.toLowerCase(Locale.ROOT),
                    Map.of(
                        "connector.name",
                        "pmesh_postgresql",
                        "pmesh.database",
                        name,
                        "pmesh.servers",
                        servers)));
    if (plan.sampleData()) {
      files.put(
          "catalog/tpch",
          Map.of(
              "connector.name",
              "tpch",
              "tpch.column-naming",
              "STANDARD",
              "tpch.double-type-mapping",
              "DECIMAL"));
      files.put("catalog/tpcds", Map.of("connector.name", "tpcds"));
    }

    Path etc = dir.resolve("etc");
    boolean changed = false;
    try (Stream<Path> catalogs = Files.list(Files.createDirectories(etc.resolve("catalog")))) {
      for (Path old : catalogs.toList()) {
        if (!files.containsKey("catalog/" + MoreFiles.getNameWithoutExtension(old))) {
          Files.delete(old);
          changed = true;
        }
      }
    }
    for (Map.Entry<String, Map<String, String>> file : files.entrySet()) {
      changed |= store(etc.resolve(file.getKey() + ".properties"), file.getValue());
    }
    return changed;
  }

  private String coordinator() {
    return "http://127.0.0.1:" + plan.ports().get(0);
  }

  private Map<String, String> config(int node, Path dir, String secret) {
    Map<String, String> config = new HashMap<>();
    config.put("node.environment", "pmesh");
    config.put("node.id", dir.getFileName().toString());
    config.put("node.bind-ip", "127.0.0.1");
    config.put("node.internal-address", "127.0.0.1");
    config.put("coordinator", String.valueOf(node == 0));
    config.put("discovery.uri", coordinator());
    config.put("http-server.http.port", String.valueOf(plan.ports().get(node)));
    config.put("http-server.log.enabled", "false");
    // Otherwise a worker shows anybody its metrics, which count the rows of others' queries.
    config.put("http-server.authentication.allow-insecure-over-http", "false");
    config.put("internal-communication.shared-secret", secret);
    config.put(
        "plugin.dir",
        home.resolve("plugin") + (plan.sampleData() ? "," + home.resolve("samples") : ""));
    if (node == 0) {
      config.put("node-scheduler.include-coordinator", String.valueOf(plan.ports().size() == 1));
      config.put("http-server.authentication.type", "HEADER");
      config.put("http-server.process-forwarded", "true");
      config.put("web-ui.enabled", "false");
      // The plug-in reads prepared statements from their headers.
      config.put(
          "protocol.v1.prepared-statement-compression.length-threshold",
          String.valueOf(Integer.MAX_VALUE));
    }
    return config;
  }

  private Map<String, String> lake() {
    Map<String, String> lake =
        new HashMap<>(
            Map.of(
                "connector.name", "pmesh_lake", "iceberg.catalog.type", "TESTING_FILE_METASTORE"));
    String root = plan.lake().isEmpty() ? "local://" : plan.lake();
    lake.put("hive.metastore.catalog.dir", root + "/tables");
    lake.put("pmesh.labels", root + "/labels");
    if (plan.lake().isEmpty()) {
      lake.put("pmesh.folder", TrinoNodes.lakeDir(folder).toString());
    } else {
      lake.put("fs.s3.enabled", "true");
      lake.putAll(Maps.fromProperties(storage));
    }
    return lake;
  }

  private static boolean store(Path file, Map<String, String> entries) throws IOException {
    Properties wanted = new Properties();
    wanted.putAll(entries);
    if (Files.exists(file) && wanted.equals(load(file))) {
      return false;
    }
    save(wanted, file);
    return true;
  }

  static void save(Properties entries, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      entries.store(out, "'pmesh trino up' writes this file anew");
    }
  }

  static Properties load(Path file) throws IOException {
    Properties entries = new Properties();
    try (InputStream in = Files.newInputStream(file)) {
      entries.load(in);
    }
    return entries;
  }
}
