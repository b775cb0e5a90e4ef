package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sql.syntax.Vocabulary;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;

/** Each setting of the driver works as it does with no guard, or is refused by its name. */
class DriverSettingsTest extends OnDatabase {
  /** These have done their work before the guard gets the connection, or act below it. */
  private static final Set<String> OF_THE_LINK =
      Vocabulary.words(
          """
          PGDBNAME PGHOST PGPORT authenticationPluginClassName cancelSignalTimeout channelBinding
          classLoaderStrategy connectExecutor connectExecutorArg connectTimeout gssEncMode
          gssResponseTimeout gssUseDefaultCreds gsslib hostRecheckSeconds jaasApplicationName
          jaasLogin kerberosServerName loadBalanceHosts localSocketAddress logUnclosedConnections
          loggerFile loggerLevel loginTimeout maxSendBufferSize password pemKeyAlgorithm
          protocolVersion receiveBufferSize requireAuth scramMaxIterations sendBufferSize service
          socketFactory socketFactoryArg ssl sslNegotiation sslResponseTimeout sslcert sslfactory
          sslfactoryarg sslhostnameverifier sslkey sslmode sslpassword sslpasswordcallback
          sslrootcert sspiServiceClass targetServerType tcpKeepAlive tcpNoDelay useSpnego user
          xmlFactoryFactory
          """);

  /** Each of these is tried with and without the guard. */
  private static final Set<String> COMPARED =
      Vocabulary.words(
          """
          ApplicationName=shop allowEncodingChanges=true assumeMinServerVersion=14
          adaptiveFetch=true&adaptiveFetchMinimum=1&adaptiveFetchMaximum=2&maxResultBuffer=9M
          autosave=always&cleanupSavepoints=true autosave=conservative binaryTransfer=false
          binaryTransferDisable=INT4 binaryTransferEnable=BOOL convertBooleanToNumeric=true
          databaseMetadataCacheFields=0 databaseMetadataCacheFieldsMiB=0 defaultRowFetchSize=1
          disableColumnSanitiser=true escapeSyntaxCallMode=call flushCacheOnDdl=false
          groupStartupParameters=true hideUnprivilegedObjects=true logServerErrorDetail=false
          preferQueryMode=simple preferQueryMode=extendedForPrepared prepareThreshold=1
          prepareThreshold=0 preparedStatementCacheQueries=0 preparedStatementCacheSizeMiB=0
          queryTimeout=77 quoteReturningIdentifiers=false readOnly=true
          readOnly=true&readOnlyMode=always readOnly=true&readOnlyMode=ignore socketTimeout=88
          reWriteBatchedInserts=true&reWriteBatchedInsertsSize=2 stringtype=unspecified
          unknownLength=99 currentSchema=public,north options=--intervalstyle=iso_8601
          options=--default_transaction_isolation=serializable
          options=--default_transaction_read_only=on options=--synchronous_commit=remote_apply
          """);

  /** Each with the name that its refusal has. */
  private static final Map<String, String> REFUSED =
      Map.of(
          "prepareThreshold=-1",
          "prepareThreshold",
          "currentSchema=north",
          "currentSchema",
          "options=--search_path=north,public",
          "search_path",
          "options=--synchronous_commit=off",
          "synchronous_commit",
          "options=--standard_conforming_strings=off",
          "standard_conforming_strings",
          "options=--array_nulls=off",
          "array_nulls",
          "options=--quote_all_identifiers=on",
          "quote_all_identifiers",
          "replication=database&assumeMinServerVersion=14",
          "replication");

  private interface Use {
    Object run() throws SQLException;
  }

  @Test
  void everyPropertyOfTheDriverIsClassified() {
    List<String> classified = new ArrayList<>(OF_THE_LINK);
    Sets.union(COMPARED, REFUSED.keySet()).forEach(each -> classified.addAll(parse(each).keySet()));
    assertThat(Arrays.stream(PGProperty.values()).map(PGProperty::getName)).isSubsetOf(classified);
  }

  @Test
  void settingsWorkAsWithNoGuard() throws SQLException {
    String table = "CREATE TABLE public.t_log (id int PRIMARY KEY, body text)";
    site.create(table);
    String twin = Site.newDatabase(server);
    try (Connection plain = server.plain(twin, Role.OPERATOR, "ops").getConnection()) {
      Site.run(plain, table);
    }
    int key = 0;
    SoftAssertions each = new SoftAssertions();
    for (String settings : new TreeSet<>(COMPARED)) {
      try (GuardedDataSource source = guard(settings);
          Connection guarded = source.getConnection();
          Connection plain =
              with(server.plain(twin, Role.OPERATOR, "ops"), settings).getConnection();
          Scope zone = site.enter("app", "clicks")) {
        key += 10;
        each.assertThat(use(guarded, key)).as(settings).isEqualTo(use(plain, key));
      }
    }
    each.assertAll();
  }

  @Test
  void aLargeBatchGivesEachEntrysCountUnderAutosave() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (7)");
    try (GuardedDataSource source = guard("autosave=always");
        Connection app = source.getConnection();
        Scope zone = site.enter("app");
        PreparedStatement insert =
            app.prepareStatement("INSERT INTO notes (id) VALUES (?) ON CONFLICT DO NOTHING")) {
      for (long id = 0; id < 250; id++) {
        insert.setLong(1, id);
        insert.addBatch();
      }
      assertThat(Arrays.stream(insert.executeBatch()).sum()).isEqualTo(249);
    }
    assertThat(site.admin("SELECT count(*) FROM notes")).containsExactly("250");
  }

  @Test
  void aBatchUnderAutosaveBlocksAWrongGuessAsItDoesTheRightOne() throws SQLException {
    site.create("CREATE TABLE t_replies (id bigint PRIMARY KEY REFERENCES notes)");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'sikh')", "religion");
    site.write("INSERT INTO notes (id, body) VALUES (2, 'open')");
    PGSimpleDataSource driver = with(site.plain(Role.SERVICE, "ads"), "autosave=always");
    for (String guess : List.of("quaker", "sikh")) {
      try (GuardedDataSource source = new GuardedDataSource(site.mesh.enforcer("ads"), driver);
          Connection ads = source.getConnection();
          Scope zone = site.enter("ads");
          PreparedStatement update =
              ads.prepareStatement("UPDATE notes SET n = 1 WHERE id = ? AND body = ?")) {
        for (long id = 1; id <= 2; id++) {
          update.setLong(1, id);
          update.setString(2, id == 1 ? guess : "open");
          update.addBatch();
        }
        assertBlocked(update::executeBatch);
      }
    }
  }

  @Test
  void othersAreRefusedByName() throws SQLException {
    for (Map.Entry<String, String> refused : REFUSED.entrySet()) {
      try (GuardedDataSource source = guard(refused.getKey())) {
        assertThatThrownBy(source::getConnection, refused.getKey())
            .hasMessageContaining(refused.getValue());
      }
    }
    PGSimpleDataSource copies =
        Postgres.dataSource(
            Collections.nCopies(
                3, "127.0.0.1:" + site.plain(Role.SERVICE, "app").getPortNumbers()[0]),
            server.credentials(Role.SERVICE, "app"));
    copies.setSocketFactory("example.Tunnel");
    assertThatThrownBy(copies::getConnection).hasMessageContaining("socketFactory cannot be set");
  }

  @Test
  void readOnlySourceCanBeTheFirstToUseADatabase() throws SQLException {
    try (GuardedDataSource source =
            guard("readOnly=true&options=--default_transaction_read_only=on");
        Connection connection = source.getConnection();
        Scope zone = site.enter("app")) {
      assertThat(Site.run(connection, "SELECT city FROM members WHERE id = 1"))
          .containsExactly("Oslo");
    }
  }

  @Test
  void databasesSettingIsOverriddenUnlessItChangesWhatSqlMeans() throws SQLException {
    site.admin("ALTER DATABASE " + site.database + " SET quote_all_identifiers = on");
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 2").rows()).isEmpty();

    site.admin("ALTER DATABASE " + site.database + " SET search_path = north, public");
    assertThatThrownBy(site.source("ads")::getConnection).hasMessageContaining("search_path");
  }

  private static List<Object> use(Connection connection, int key) throws SQLException {
    String insert = "INSERT INTO public.t_log VALUES (?, 'a')";
    Statement statement = connection.createStatement();
    List<Use> uses =
        List.of(
            () ->
                List.of(
                    statement.getFetchSize(), statement.getQueryTimeout(), connection.isReadOnly()),
            () -> connection.getClientInfo("ApplicationName"),
            connection::getTransactionIsolation,
            () -> Site.run(connection, insert, key + (connection.getAutoCommit() ? 0 : 1)),
            () -> Site.run(connection, insert, key),
            () ->
                Site.run(
                    connection,
                    "SELECT body, interval '1 day' FROM public.t_log WHERE id = ?",
                    "" + key),
            () -> {
              ResultSet rows =
                  statement.executeQuery("SELECT true, 'a', interval '1 day' AS \"Span\"");
              rows.next();
              return List.of(rows.getMetaData().getPrecision(2), rows.getString("Span"));
            },
            () -> {
              ResultSet rows = statement.executeQuery("SELECT true");
              return rows.next() ? rows.getInt(1) : -1;
            },
            () -> statement.executeQuery("SELECT 1 / (9 - g) FROM generate_series(1, 9) g").next(),
            () -> {
              statement.executeUpdate(
                  "UPDATE public.t_log SET body = 'b' WHERE id = " + key, new String[] {"ID"});
              return Site.rows(statement.getGeneratedKeys());
            },
            () -> {
              PreparedStatement batch = connection.prepareStatement(insert);
              for (int i = 0; i < 3; i++) {
                batch.setInt(1, key + i + (connection.getAutoCommit() ? 2 : 5));
                batch.addBatch();
              }
              return batch.executeBatch().length;
            },
            () -> Site.run(connection, "SELECT * FROM public.t_log WHERE id >= ? ORDER BY 1", key),
            () -> connection.getMetaData().getTables(null, null, "t_log", null).next(),
            connection::getNetworkTimeout);
    List<Object> seen = new ArrayList<>();
    for (boolean autoCommit : List.of(true, false)) {
      for (Use use : uses) {
        connection.setAutoCommit(autoCommit);
        try {
          seen.add(use.run());
          connection.setAutoCommit(true);
        } catch (SQLException e) {
          seen.add(
              e.getSQLState() + (e.getMessage().contains("already exists") ? " in detail" : ""));
          if (!autoCommit) {
            connection.rollback();
          }
        }
      }
    }
    return seen;
  }

  private GuardedDataSource guard(String settings) throws SQLException {
    return new GuardedDataSource(
        site.mesh.enforcer("app"), with(site.plain(Role.SERVICE, "app"), settings));
  }

  private static PGSimpleDataSource with(PGSimpleDataSource source, String settings)
      throws SQLException {
    // The driver takes a read-only session for a standby's.
    source.setTargetServerType("any");
    for (Map.Entry<String, String> setting : parse(settings).entrySet()) {
      source.setProperty(setting.getKey(), setting.getValue());
    }
    return source;
  }

  private static Map<String, String> parse(String settings) {
    return Splitter.on('&').withKeyValueSeparator(Splitter.on('=').limit(2)).split(settings);
  }
}
