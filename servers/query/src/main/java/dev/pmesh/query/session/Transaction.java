package dev.pmesh.query.session;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.GuardedConnection;
import dev.pmesh.jdbc.internal.guard.RelayedConnection;
import dev.pmesh.policy.Label;
import dev.pmesh.query.wire.Link;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session's transaction. It holds a connection to the warehouse only while it lasts, so sessions
 * far outnumber those connections. Without BEGIN it lasts until the client is told to go on.
 */
final class Transaction {
  /** For a node that freezes. One that runs has ended a resting transaction before. */
  private static final Duration LONGEST_REST = Link.PATIENCE.plusMinutes(1);

  /** A typo in one of these undoes all before it, unless a commit stands between. */
  private static final Set<Command.Kind> OWN_KINDS =
      Set.of(Command.Kind.TRANSACTION, Command.Kind.SETTING, Command.Kind.DEALLOCATE);

  private final Warehouse warehouse;
  private final String reader;
  private final Settings settings;
  private final Activity activity;
  private final Runnable beforeEnd;
  private @Nullable Connection connection;
  private boolean explicit;
  private boolean failed;
  private boolean wrote;

  /** They are made at the commit, as a change of the schema holds up others while it is open. */
  private final List<Definition> definitions = new ArrayList<>();

  private Label ofDefinitions = Label.PUBLIC;

  /** The label of all that the client has been sent, and may end it by. */
  private Label told = Label.PUBLIC;

  Transaction(
      Warehouse warehouse,
      String reader,
      Settings settings,
      Activity activity,
      Runnable beforeEnd) {
    this.activity = activity;
    this.warehouse = warehouse;
    this.reader = reader;
    this.settings = settings;
    this.beforeEnd = beforeEnd;
  }

  /** The connection for one statement, set up for this client whoever had it before. */
  Connection connection() throws SQLException {
    return connection(false);
  }

  /** The same to run a statement. After a write that gives no rows, only its commit may be due. */
  Connection connection(Command command) throws SQLException {
    wrote |= command.kind() == Command.Kind.WRITE;
    return connection(
        !command.returnsRows()
            && command.copy() == null
            && command.kind() == Command.Kind.WRITE
            && (!explicit || command.brief()));
  }

  private Connection connection(boolean brief) throws SQLException {
    requireHealthy();
    if (!definitions.isEmpty()) {
      throw UntraceableException.unsupported(
          "a statement after CREATE or DROP in one transaction", "commit first");
    }
    Connection borrowed = borrow();
    RelayedConnection guarded = borrowed.unwrap(RelayedConnection.class);
    guarded.setLongestRest(LONGEST_REST);
    guarded.setBrief(brief);
    guarded.setPermittedRowsOnly(settings.permittedRowsOnly());
    guarded.setTimeZone(settings.get("TimeZone"));
    // Also for a single query: the driver streams only inside a transaction.
    borrowed.setAutoCommit(false);
    return borrowed;
  }

  /** For CREATE TABLE AS, which the guard commits by itself, unless a transaction has begun. */
  Connection standalone() throws SQLException {
    boolean alone = !explicit && connection == null;
    Connection borrowed = connection();
    borrowed.setAutoCommit(alone);
    return borrowed;
  }

  void define(Definition change, Label label) throws SQLException {
    requireHealthy();
    if (wrote) {
      throw UntraceableException.unsupported(
          "CREATE or DROP after a write or a savepoint", "commit first");
    }
    if (settings.isReadOnly()) {
      throw new SQLException(
          "cannot execute " + change.action() + " in a read-only transaction", "25006");
    }
    definitions.add(change);
    ofDefinitions = ofDefinitions.join(label);
  }

  private Connection borrow() throws SQLException {
    if (connection == null) {
      connection = warehouse.pool().getConnection();
      connection.unwrap(RelayedConnection.class).setMostKeyBytes(warehouse.portionBytes() / 2);
      connection.unwrap(GuardedConnection.class).setReader(reader);
      if (settings.isolation() != Connection.TRANSACTION_READ_COMMITTED) {
        connection.setTransactionIsolation(settings.isolation());
      }
    }
    return connection;
  }

  void requireHealthy() throws SQLException {
    if (failed) {
      throw new SQLException(
          "current transaction is aborted, commands ignored until end of transaction block",
          "25P02");
    }
  }

  void noteTold(Label label) {
    if (explicit) {
      told = told.join(label);
    }
  }

  /** Call if the connection was borrowed only to describe a statement. */
  void giveBackUnused() throws SQLException {
    try (Connection borrowed = connection) {
      connection = null;
      if (borrowed != null && !borrowed.getAutoCommit()) {
        borrowed.rollback();
      }
    }
  }

  /** Carries out a transaction statement, and returns its tag. */
  String control(Command command) throws SQLException {
    if (command.label() != null && command.endsTransaction()) {
      // Its enforcer has said all that the choice depends on.
      told = Label.PUBLIC;
    }
    Zone.current().join(told, reader);
    Tokens tokens = command.tokens();
    int rest = tokens.skip(tokens.skip(1, "transaction"), "work");
    switch (command.verb()) {
      case "BEGIN", "START", "SET" -> {
        requireHealthy();
        explicit |= !command.verb().equals("SET");
        if (connection != null) {
          connection.unwrap(RelayedConnection.class).setBrief(false);
        }
        if (rest < tokens.size()) {
          // The driver has begun already, and a second BEGIN sets the transaction's modes.
          run(connection(), "BEGIN " + tokens.text(new Span(rest, tokens.size())));
          settings.noteModes(tokens);
        }
        return command.verb().equals("START") ? "START TRANSACTION" : command.verb();
      }
      case "SAVEPOINT", "RELEASE" -> {
        requireExplicit();
        wrote = true;
        run(connection(), command.sql());
        if (command.verb().equals("SAVEPOINT")) {
          settings.noteSavepoint(savepoint(tokens));
        } else {
          settings.noteRelease(savepoint(tokens));
        }
        return command.verb();
      }
      default -> {
        if (tokens.is(0, "rollback") && tokens.is(rest, "to")) {
          requireExplicit();
          run(borrow(), command.sql());
          settings.noteRollbackTo(savepoint(tokens));
          failed = false;
          return "ROLLBACK";
        }
        if (tokens.is(rest, "and") || tokens.is(rest, "prepared")) {
          throw UntraceableException.unsupported(
              command.verb() + (tokens.is(rest, "and") ? " AND CHAIN" : " PREPARED"));
        }
        if (rest < tokens.size()) {
          throw tokens.errorAt(rest);
        }
        boolean commit = !failed && command.commits();
        end(commit);
        return commit ? "COMMIT" : "ROLLBACK";
      }
    }
  }

  private static String savepoint(Tokens statement) {
    return statement.name(statement.size() - 1);
  }

  /** Notes an error, whatever it was. Nothing is committed until the transaction has ended. */
  void fail() {
    failed = true;
  }

  /** Ends the transaction unless the client began it. */
  void endImplicit() throws SQLException {
    if (!explicit) {
      end(!failed);
    }
  }

  void end(boolean commit) throws SQLException {
    beforeEnd.run();
    Zone.current().join(told, reader);
    told = Label.PUBLIC;
    explicit = false;
    failed = false;
    boolean committed = false;
    try {
      release(commit);
      if (commit && !definitions.isEmpty()) {
        try (Connection alone = warehouse.pool().getConnection()) {
          alone
              .unwrap(RelayedConnection.class)
              .changeOwnTables(
                  new ObjectMapper().valueToTree(definitions).toString(), ofDefinitions);
        }
      }
      committed = commit;
    } finally {
      definitions.clear();
      ofDefinitions = Label.PUBLIC;
      wrote = false;
      settings.endTransaction(committed);
    }
  }

  private void release(boolean commit) throws SQLException {
    try (Connection borrowed = connection) {
      connection = null;
      if (borrowed == null || (!commit && borrowed.isClosed()) || borrowed.getAutoCommit()) {
        return;
      }
      if (commit) {
        commit(borrowed);
      } else {
        borrowed.rollback();
      }
    }
  }

  /** As a statement, so that a client can cancel its wait for a standby. */
  private void commit(Connection borrowed) throws SQLException {
    try (Statement statement = borrowed.createStatement()) {
      activity.begin(statement, Zone.current(), 0);
      try {
        statement.execute("COMMIT");
      } finally {
        activity.end();
      }
    }
  }

  /**
   * Has the warehouse parse statements that are yet to run, if that can be done now. A transaction
   * that has begun would get its snapshot from it, which matters until it is about to end.
   */
  boolean tryParse(List<Command> commands) throws SQLException {
    boolean alone = connection == null;
    // A connection that is lost must not keep the client from ending its transaction.
    boolean lost = failed && connection != null && connection.isClosed();
    if (lost || !(alone || commands.get(0).commits() || commands.get(0).rollsBackWholly())) {
      return false;
    }
    boolean committed = false;
    for (Command command : commands) {
      if (command.kind() == Command.Kind.READ || command.kind() == Command.Kind.WRITE) {
        (failed ? borrow() : connection())
            .unwrap(RelayedConnection.class)
            .requireSyntax(command.sql());
      } else if (committed && OWN_KINDS.contains(command.kind())) {
        borrow().unwrap(RelayedConnection.class).requireSyntax(command.sql());
      }
      committed |= command.commits();
    }
    if (alone) {
      giveBackUnused();
    }
    return true;
  }

  boolean isExplicit() {
    return explicit;
  }

  boolean holdsConnection() {
    return connection != null;
  }

  /** The letter by which {@code ReadyForQuery} tells the state. */
  char status() {
    return !explicit ? 'I' : failed ? 'E' : 'T';
  }

  private void requireExplicit() throws SQLException {
    if (!explicit) {
      throw new SQLException("savepoints can only be used in transaction blocks", "25P01");
    }
  }

  private static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
