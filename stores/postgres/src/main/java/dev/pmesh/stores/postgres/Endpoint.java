package dev.pmesh.stores.postgres;

import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A server, and the credentials with which a store reaches it as its superuser.
 *
 * @param revoked for another node's server, the file in which libpq finds the signed lists, if any
 */
record Endpoint(HostAndPort address, Credentials credentials, @Nullable Path revoked) {
  static final String OWN_DATABASE = "postgres";

  Endpoint(HostAndPort address, Credentials credentials) {
    this(address, credentials, null);
  }

  /** Connects to the server's own database, which is there also while the mesh's is dropped. */
  Connection connect() throws SQLException {
    return connect(OWN_DATABASE);
  }

  /** The driver reads the key and the certificate apart, so a renewal can fail a handshake. */
  Connection connect(String database) throws SQLException {
    while (true) {
      List<Long> before = keysWritten();
      try {
        return connectOnce(database);
      } catch (SQLException e) {
        if (keysWritten().equals(before)) {
          throw e;
        }
      }
    }
  }

  private List<Long> keysWritten() {
    return List.of(
        credentials.keyFile().toFile().lastModified(),
        credentials.certFile().toFile().lastModified());
  }

  private Connection connectOnce(String database) throws SQLException {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + address + "/" + database);
    source.setUser("postgres");
    source.setSslMode(revoked == null ? "verify-ca" : "verify-full");
    source.setSslHostnameVerifier(UnlessRevoked.class.getName());
    source.setSslRootCert(credentials.caFile().toString());
    source.setSslCert(credentials.certFile().toString());
    source.setSslKey(credentials.privateKeyFile().toString());
    source.setProperty(
        PGProperty.PEM_KEY_ALGORITHM, credentials.keyManager().getPrivateKey("").getAlgorithm());
    source.setTcpKeepAlive(true);
    return source.getConnection();
  }

  boolean answers() {
    try (Connection connection = connect()) {
      return true;
    } catch (SQLException notYet) {
      return false;
    }
  }

  /** Fails unless those programs could run a copy of this server's data. */
  void requireVersionOf(Binaries binaries) {
    String own = Programs.run(List.of(binaries.path("postgres"), "--version"));
    Matcher major = Pattern.compile("\\(PostgreSQL\\) (\\d+)").matcher(own);
    try (Connection server = connect()) {
      int wanted = server.getMetaData().getDatabaseMajorVersion();
      if (major.find() && Integer.parseInt(major.group(1)) != wanted) {
        throw new IllegalStateException(
            "%s runs PostgreSQL %d, and %s has %s: set PMESH_POSTGRES_BIN to the same major version"
                .formatted(address, wanted, binaries.bin(), major.group(1)));
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot copy " + address + ": " + e.getMessage(), e);
    }
  }

  void baseBackup(Binaries binaries, Path to) {
    if (binaries.has("pg_basebackup")) {
      String program = binaries.path("pg_basebackup");
      // The caller syncs the files, which it would do one by one.
      Programs.run(List.of(program, "-cfast", "--no-sync", "-D" + to, "-d" + this));
      return;
    }
    try (Connection server = connect()) {
      OnlineCopy.take(server, to);
    } catch (SQLException | IOException e) {
      throw new IllegalStateException("cannot copy " + address + ": " + e.getMessage(), e);
    }
  }

  /** The connection string for libpq, with the credentials as copied to a folder. */
  String withKeysIn(Path dir, String database) {
    return with(dir.resolve("ca.pem"), dir.resolve("cert.pem"), dir.resolve("key.pem"), database);
  }

  private String with(Path authorities, Path certificate, Path key, String database) {
    return ("host=%s port=%d user=postgres dbname=%s sslmode=verify-ca sslrootcert=%s sslcert=%s"
                + " sslkey=%s keepalives_idle=4 keepalives_interval=1 keepalives_count=6")
            .formatted(
                address.getHost(),
                address.getPort(),
                database,
                Settings.quote(authorities.toString()),
                Settings.quote(certificate.toString()),
                Settings.quote(key.toString()))
        + (revoked == null ? "" : " sslcrl=" + Settings.quote(revoked.toString()));
  }

  /** The connection string for libpq. */
  @Override
  public String toString() {
    return with(
        credentials.caFile(),
        credentials.certFile(),
        credentials.privateKeyFile(),
        PostgresNode.DATABASE);
  }
}
