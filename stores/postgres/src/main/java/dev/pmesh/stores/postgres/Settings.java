package dev.pmesh.stores.postgres;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.collect.Iterables;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A server's configuration. It lives beside the data, so that a copy of the data has none. */
final class Settings {
  static final String FILE = "postgresql.conf";

  private static final String ACCESS =
      """
      hostssl all all all cert clientname=DN map=mesh
      hostssl replication postgres all cert clientname=DN map=mesh
      """;

  /** A field's value as PostgreSQL prints it, in which a backslash goes before a comma. */
  private static final String VALUE = "(?:[^,+\\\\]|\\\\.)*";

  private static final String OTHER_FIELD = "(?!CN=|OU=)" + VALUE;

  private static final String IDENTITIES =
      map(Role.OPERATOR, "postgres")
          + map(Role.STORE, "postgres")
          + map(Role.SERVICE, "service:\\1")
          + map(Role.PLAIN, "plain:\\1");

  private final Map<String, String> values = new LinkedHashMap<>();

  Settings() {
    set("unix_socket_directories", "");
    set("ssl", "on");
    set("ssl_min_protocol_version", "TLSv1.3");
    set("fsync", "on");
    set("synchronous_commit", "on");
    // Errors quote values. LOG ranks above ERROR here, so only the server's own events remain.
    set("log_min_messages", "log");
    set("log_min_error_statement", "panic");
    set("log_error_verbosity", "terse");
    set("log_parameter_max_length", "0");
    // Only the log tells whether a list of revoked certificates was loaded.
    set("lc_messages", "C");
    // A client that lost power would otherwise keep its row locks for two hours.
    set("tcp_keepalives_idle", "4");
    set("tcp_keepalives_interval", "1");
    set("tcp_keepalives_count", "6");
    set("max_connections", "400");
    // With max_connections, this gives the 100,000 locks that a dump of 25,000 tables can take.
    set("max_locks_per_transaction", "256");
    set("shared_buffers", "256MB");
    set("wal_keep_size", "512MB");
    set("max_wal_size", "2GB");
    set("wal_retrieve_retry_interval", "200ms");
    // A killed server would leave POSIX segments behind in /dev/shm.
    set("dynamic_shared_memory_type", "mmap");
    // Else a start after a crash syncs each table's files one by one.
    set("recovery_init_sync_method", "syncfs");
    set("jit", "off");
  }

  /** Admits subjects with one CN and that one OU, in either order and among any other fields. */
  private static String map(Role role, String user) {
    String line = "mesh \"/^(?:%1$s,)*%2$s,(?:%1$s,)*%3$s(?:,%1$s)*$\" \"%4$s\"\n";
    String name = "CN=(" + VALUE + ")";
    String unit = "OU=" + role.unit();
    return line.formatted(OTHER_FIELD, name, unit, user)
        + line.formatted(OTHER_FIELD, unit, name, user);
  }

  void set(String name, String value) {
    values.put(name, value);
  }

  /** Writes the files that the server reads, and gives the main one. */
  Path write(Path dir, Credentials credentials) throws IOException {
    Files.createDirectories(dir);
    // The server insists on owning its key.
    Files.copy(
        credentials.privateKeyFile(), dir.resolve("key.pem"), REPLACE_EXISTING, COPY_ATTRIBUTES);
    Files.copy(credentials.caFile(), dir.resolve("ca.pem"), REPLACE_EXISTING);
    Files.copy(credentials.certFile(), dir.resolve("cert.pem"), REPLACE_EXISTING);
    set("ssl_ca_file", dir.resolve("ca.pem").toString());
    set("ssl_cert_file", dir.resolve("cert.pem").toString());
    set("ssl_key_file", dir.resolve("key.pem").toString());
    set("hba_file", Files.writeString(dir.resolve("pg_hba.conf"), ACCESS).toString());
    set("ident_file", Files.writeString(dir.resolve("pg_ident.conf"), IDENTITIES).toString());
    RevokedClients.settleIn(dir);
    String revoked = "include_if_exists " + quote(RevokedClients.SETTING);
    return Files.write(dir.resolve(FILE), Iterables.concat(lines(values), List.of(revoked)));
  }

  Map<String, String> values() {
    return Collections.unmodifiableMap(values);
  }

  static List<String> lines(Map<String, String> values) {
    return values.entrySet().stream().map(e -> e.getKey() + " = " + quote(e.getValue())).toList();
  }

  /** Quotes a value for a configuration file or a connection string. */
  static String quote(String value) {
    return "'" + value.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }
}
