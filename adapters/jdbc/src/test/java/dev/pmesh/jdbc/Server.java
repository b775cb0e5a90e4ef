package dev.pmesh.jdbc;

import com.google.common.io.MoreFiles;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.postgresql.ds.PGSimpleDataSource;

/** Real PostgreSQL nodes under one authority, in a temporary folder. */
public final class Server implements AutoCloseable {
  public static final String PASSWORD = "p@ss:w/rd &+%";

  private static final String PASSWORDS =
      """
      hostssl all,replication postgres all cert clientname=DN map=mesh
      host all all all scram-sha-256
      """;

  private static final String OWNER =
      """
      SET synchronous_commit = local;
      DO $$ BEGIN
        CREATE ROLE shop LOGIN CREATEDB PASSWORD '%s';
        ALTER DATABASE pmesh OWNER TO shop;
      EXCEPTION WHEN duplicate_object THEN END $$"""
          .formatted(PASSWORD);

  final Path dir;
  private final Map<Identity, Credentials> issued = new ConcurrentHashMap<>();
  private final List<Child> running = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();

  /** If so, all log in by password as a role that owns its databases and has no other powers. */
  final boolean managed;

  public Server() {
    this(System.getenv("PMESH_TEST_AS_OWNER") != null);
  }

  public Server(boolean managed) {
    this.managed = managed;
    try {
      dir = Files.createTempDirectory("pmesh-jdbc");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One that is up. */
  static Server single() {
    return single(new Server());
  }

  public static Server single(Server server) {
    PostgresNode node = server.node("db");
    node.create();
    server.start(node);
    return server;
  }

  public PostgresNode node(String name) {
    Credentials store = credentials(Role.STORE, name);
    PostgresNode node = PostgresNode.of(name, dir.resolve(name), "127.0.0.1", Ports.free(), store);
    addresses.add(node.address());
    return node.set("shared_buffers", "32MB");
  }

  public Child start(PostgresNode node) {
    try {
      if (managed) {
        Path rules = Files.writeString(node.data().resolve("passwords.conf"), PASSWORDS);
        Files.writeString(
            node.data().resolve("postgresql.auto.conf"),
            "hba_file = '" + rules + "'\n",
            StandardOpenOption.APPEND);
      }
      Child child = node.start();
      running.add(child);
      if (managed && !node.isStandby()) {
        try (Connection superuser = node.admin()) {
          Fixtures.run(superuser, OWNER);
        }
      }
      return child;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Starts three servers under their keepers. */
  Map<PostgresNode, Child> startCopies(Shard shard) {
    Map<PostgresNode, Child> copies = new LinkedHashMap<>();
    for (Copy copy : shard.copies()) {
      Credentials store = credentials(Role.STORE, copy.name());
      PostgresNode node = shard.server(copy.name(), dir.resolve(copy.name()), store);
      addresses.add(node.address());
      copies.put(node, Child.start(shard.launch(node.set("shared_buffers", "32MB"))));
    }
    running.addAll(copies.values());
    return copies;
  }

  public PGSimpleDataSource plain(String database, Role role, String name) {
    return managed ? byPassword(database, "shop") : byCertificate(database, role, name);
  }

  public PGSimpleDataSource byPassword(String database, String user) {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(
        "jdbc:postgresql://%s/%s?sslmode=disable&targetServerType=primary&hostRecheckSeconds=1"
            .formatted(String.join(",", addresses), database));
    source.setUser(user);
    source.setPassword(PASSWORD);
    return source;
  }

  public PGSimpleDataSource byCertificate(String database, Role role, String name) {
    PGSimpleDataSource source = Postgres.dataSource(addresses, credentials(role, name));
    source.setDatabaseName(database);
    return source;
  }

  Credentials credentials(Role role, String name) {
    return issued.computeIfAbsent(
        new Identity(role, name),
        who -> Authority.open(dir.resolve("ca")).issue(who, dir.resolve("keys/" + role + name)));
  }

  @Override
  public void close() throws IOException {
    running.forEach(Child::stop);
    MoreFiles.deleteRecursively(dir);
  }
}
