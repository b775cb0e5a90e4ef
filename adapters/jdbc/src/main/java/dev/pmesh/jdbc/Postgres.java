package dev.pmesh.jdbc;

import com.google.common.base.CharMatcher;
import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.StoreSocketFactory;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.ds.PGSimpleDataSource;

/** Unguarded connections to a server, by a mesh certificate or by a URL. */
public final class Postgres {
  private static final String HOST = "(?:\\[[^]/?@]*]|[^:,/?@\\[]*)(?::\\d{1,5})?";

  /** The driver logs a URL with another number of slashes, and a port that is no number. */
  private static final Pattern URL =
      Pattern.compile(
          "(?:jdbc:)?postgres(?:ql)?:(?:(?<slashes>//)(?:(?<user>[^:/?@]*)(?::(?<password>[^/?@]*))?@)?"
              + "(?=%1$s(?:,%1$s)*/[^/?@]*(?:\\?|$))|(?![/]))(?<rest>.*)".formatted(HOST));

  private Postgres() {}

  /**
   * Connects to the database {@code pmesh} on whichever of the servers is the primary: as {@code
   * postgres} for an operator, and otherwise as the role named like the identity. The result's
   * setters change any of that. Given a shard's three copies, it follows their failovers.
   */
  public static PGSimpleDataSource dataSource(List<String> addresses, Credentials credentials) {
    // The driver would log a URL that stands here, with its password.
    if (addresses.stream().anyMatch(CharMatcher.anyOf("/@=")::matchesAnyOf)) {
      throw new IllegalArgumentException("a database's address is HOST:PORT, and no URL");
    }
    // The driver would take a missing address to mean this machine's default port.
    if (addresses.isEmpty() || addresses.stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("a database's address is missing in " + addresses);
    }
    Identity identity = credentials.identity();
    PGSimpleDataSource source =
        addresses.size() > 2 ? new ShardDataSource() : new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + String.join(",", addresses) + "/pmesh");
    source.setUser(identity.role() == Role.OPERATOR ? "postgres" : identity.toString());
    source.setTargetServerType("primary");
    source.setHostRecheckSeconds(1);
    // The factory checks who the server is, which its address does not say.
    source.setSslMode("require");
    source.setSslfactory(StoreSocketFactory.class.getName());
    source.setSslfactoryarg(credentials.dir().toString());
    source.setGssEncMode("disable");
    source.setTcpKeepAlive(true);
    return source;
  }

  /** Like {@link #dataSource}, to one standby. */
  public static PGSimpleDataSource standby(String address, Credentials credentials) {
    PGSimpleDataSource source = dataSource(List.of(address), credentials);
    source.setTargetServerType("secondary");
    return source;
  }

  /**
   * Sets what a URL says: the driver's {@code jdbc:postgresql:...}, or the {@code
   * postgresql://USER:PASSWORD@HOST/DATABASE} of PostgreSQL's own programs. Unlike the driver, it
   * never quotes one in an error or a log.
   */
  public static void setUrl(PGSimpleDataSource source, String url) {
    Matcher parts = URL.matcher(url.strip());
    try {
      if (parts.matches()) {
        source.setUrl(
            "jdbc:postgresql:"
                + Objects.toString(parts.group("slashes"), "")
                + parts.group("rest"));
        Optional.ofNullable(parts.group("user")).map(Postgres::decode).ifPresent(source::setUser);
        Optional.ofNullable(parts.group("password"))
            .map(Postgres::decode)
            .ifPresent(source::setPassword);
        return;
      }
    } catch (IllegalArgumentException quotesThePassword) {
      // As below.
    }
    throw new IllegalArgumentException(
        "a database's URL is like jdbc:postgresql://HOST:PORT/DATABASE?user=USER or postgresql://USER@HOST:PORT/DATABASE, with %40 for an @ in a password");
  }

  private static String decode(String part) {
    return URLDecoder.decode(part.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
