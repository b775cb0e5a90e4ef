package dev.pmesh.jdbc;

import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.StoreSocketFactory;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import org.postgresql.ds.PGSimpleDataSource;

/** Unguarded connections to a server that knows its clients by their mesh certificates. */
public final class Postgres {
  private Postgres() {}

  /**
   * Connects to the database {@code pmesh} on whichever of the servers is the primary: as {@code
   * postgres} for an operator, and otherwise as the role named like the identity. The result's
   * setters change any of that. Given a shard's three copies, it follows their failovers.
   */
  public static PGSimpleDataSource dataSource(List<String> addresses, Credentials credentials) {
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
}
