package dev.pmesh.stores.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.protocol.internal.link.KeptRevocations;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.SignedList;
import dev.pmesh.stores.Launch;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.Principal;
import java.security.cert.X509Certificate;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps revoked certificates out of a server. PostgreSQL refuses one only by its authority's signed
 * list, and leaves open sessions alone. Once it has any list, it refuses the clients of every
 * authority that has none, so the first is put in force only when all have one.
 */
public record RevokedClients(PostgresNode node) {
  static final String SETTING = "revoked.conf";

  /** The same lists, for the connections that this node makes. libpq reads it for each. */
  static final String FOR_LIBPQ = "revoked.pem";

  private static final Pattern LISTS = Pattern.compile("(revoked-\\p{XDigit}+\\.pem)'$");

  /** A keeper may start its server just as it hears of a revocation. */
  private static final Object SETTING_LOCK = new Object();

  /**
   * Throws unless no holder of these certificates has a session or can get one. It does what it can
   * first.
   */
  public void shutOut(Revocations all) throws IOException {
    if (all.getCertificatesCount() == 0) {
      return;
    }
    Optional<Path> lists = store(all);
    Optional<ProcessHandle> server = LockFile.holder(node.data());
    if (server.isPresent()) {
      File log = new Launch(node.name(), List.of(), node.dir()).log().toFile();
      long logged = log.length();
      // By a signal, since the server may refuse this node until it has a new authority's list.
      Programs.run(List.of("sh", "-c", "kill -HUP " + server.get().pid()));
      try (Connection session = node.control()) {
        if (lists.isPresent()) {
          requireLoaded(session, lists.get());
          endHandshakes(session, server.get());
        }
        endSessions(session, all);
        if (lists.isPresent() && log.exists()) {
          requireReloaded(log, logged);
        }
      } catch (SQLException e) {
        throw new IOException("cannot end the sessions of revoked certificates", e);
      }
    }
    List<String> lacking =
        Stream.concat(
                without(all, list -> RevocationLists.isWhole(list, all)).stream(),
                outdated(all).stream())
            .distinct()
            .toList();
    if (!lacking.isEmpty()) {
      throw new IOException(
          "PostgreSQL needs a new list from each of "
              + lacking
              + ": run 'pmesh control revoke --authority DIR'");
    }
  }

  /**
   * Has a server with no keeper refuse these from its next start on, as far as their lists are
   * signed, and whatever it has refused before.
   */
  public void prepare(Revocations more) throws IOException {
    if (more.getCertificatesCount() > 0) {
      store(new KeptRevocations(node.dir()).add(more));
    }
  }

  /** Gives the file of lists that the server is to load, unless it can have none yet. */
  @CanIgnoreReturnValue
  private Optional<Path> store(Revocations all) throws IOException {
    Path conf = node.dir().resolve("conf");
    if (!without(all, list -> true).isEmpty() && conf.resolve(SETTING).toFile().length() == 0) {
      return Optional.empty();
    }
    Path lists = conf.resolve("revoked-" + Long.toHexString(RevocationLists.digest(all)) + ".pem");
    // All of them, as an authority may be about to be trusted.
    String text =
        all.getListsList().stream()
            .filter(list -> !isSuperseded(list, all))
            .map(RevokedClients::pem)
            .collect(Collectors.joining());
    write(lists, text);
    write(conf.resolve(FOR_LIBPQ), text);
    synchronized (SETTING_LOCK) {
      write(conf.resolve(SETTING), setting(lists));
    }
    return Optional.of(lists);
  }

  /** Call it before each start. The setting has a whole path, and the folder may have moved. */
  static void settleIn(Path conf) throws IOException {
    synchronized (SETTING_LOCK) {
      Path file = conf.resolve(SETTING);
      Matcher lists = LISTS.matcher(Files.exists(file) ? Files.readString(file) : "");
      write(file, lists.find() ? setting(conf.resolve(lists.group(1))) : "");
    }
  }

  private static String setting(Path lists) {
    return "ssl_crl_file = " + Settings.quote(lists.toString()) + "\n";
  }

  /**
   * Whether it lacks certificates, and this server waits for no better one of its key. That may be
   * retired, or an intermediate whose namesake has signed. With no list, all its clients are
   * refused.
   */
  private boolean isSuperseded(SignedList list, Revocations all) {
    return !RevocationLists.isWhole(list, all)
        && !outdated(all).contains(list.getIssuer())
        && authorities().allMatch(one -> RevocationLists.verified(list, one).isEmpty());
  }

  /**
   * The authorities whose lists lack certificates, and whose clients this server may admit. One
   * that it does not know could be an intermediate, unless those that it knows can have none.
   */
  private List<String> outdated(Revocations all) {
    boolean knowsAll =
        authorities().allMatch(one -> one.getBasicConstraints() == 0)
            && without(all, list -> true).isEmpty();
    List<String> known =
        authorities().map(one -> RevocationLists.name(one.getSubjectX500Principal())).toList();
    return RevocationLists.outdated(all).stream()
        .filter(issuer -> !knowsAll || known.contains(issuer))
        .toList();
  }

  /** The authorities that have signed no such list. */
  private List<String> without(Revocations all, Predicate<SignedList> such) {
    return authorities()
        .filter(
            authority ->
                all.getListsList().stream()
                    .filter(such)
                    .allMatch(list -> RevocationLists.verified(list, authority).isEmpty()))
        .map(authority -> RevocationLists.name(authority.getSubjectX500Principal()))
        .toList();
  }

  /**
   * Those that it trusts, and the intermediates of its own certificate, which its peers have too.
   */
  private Stream<X509Certificate> authorities() {
    Credentials own = node.credentials();
    var keys = own.keyManager();
    return Stream.concat(
        Stream.of(own.trustManager().getAcceptedIssuers()),
        Stream.of(keys.getCertificateChain(keys.getClientAliases("", new Principal[0])[0]))
            .skip(1));
  }

  private static String pem(SignedList list) {
    String lines =
        Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(list.getDer().toByteArray());
    return "-----BEGIN X509 CRL-----\n" + lines + "\n-----END X509 CRL-----\n";
  }

  private static void write(Path file, String text) throws IOException {
    KeptRevocations.replace(file, text.getBytes(StandardCharsets.UTF_8));
    // The server may run as another user.
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
  }

  private static void requireLoaded(Connection session, Path lists)
      throws SQLException, IOException {
    if (!column(session, "SHOW ssl_crl_file").contains(lists.toString())) {
      throw new IOException("the server has not loaded " + lists + " yet");
    }
  }

  /**
   * If any of its TLS files is bad, a server keeps its former setup, though it shows the new
   * settings. It has logged that before it takes another connection.
   */
  private static void requireReloaded(File log, long from) throws IOException {
    String news =
        com.google.common.io.Files.asByteSource(log)
            .slice(from, Long.MAX_VALUE)
            .asCharSource(StandardCharsets.UTF_8)
            .read();
    if (news.contains("SSL configuration was not reloaded")) {
      throw new IOException(
          "the server cannot load its certificate, key or authorities, and so keeps its former list. See "
              + log);
    }
  }

  /**
   * A client that connected before the list was loaded can still log in, and is in no view until
   * then.
   */
  private static void endHandshakes(Connection session, ProcessHandle server) throws SQLException {
    List<ProcessHandle> children = server.children().toList();
    Set<String> known = column(session, "SELECT pid FROM pg_stat_activity");
    children.stream()
        .filter(child -> !known.contains("" + child.pid()))
        .forEach(ProcessHandle::destroy);
  }

  /**
   * Whatever their authority, whose name the view may cut short. Another's client just connects
   * again.
   */
  private static void endSessions(Connection session, Revocations all)
      throws SQLException, IOException {
    String serials =
        all.getCertificatesList().stream()
            .map(entry -> new BigInteger(entry.getSerial(), 16).toString())
            .collect(Collectors.joining(","));
    if (column(
            session,
            "SELECT pg_terminate_backend(pid, 1000) FROM pg_stat_ssl WHERE client_serial = ANY ('{"
                + serials
                + "}')")
        .contains("f")) {
      throw new IOException("a session of a revoked certificate has not ended yet");
    }
  }

  private static Set<String> column(Connection session, String query) throws SQLException {
    Set<String> values = new HashSet<>();
    try (Statement statement = session.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
