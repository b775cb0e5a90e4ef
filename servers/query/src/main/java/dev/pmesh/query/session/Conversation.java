package dev.pmesh.query.session;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.query.wire.Budget;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Tokens;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of a session, and what it means to describe and run a statement in it. */
final class Conversation {
  final Client client;
  final Replies replies;
  final Settings settings = new Settings();
  final Activity activity = new Activity();
  final Named named;
  final Transaction transaction;
  private Zone zone;

  interface Step {
    void run() throws SQLException;
  }

  Conversation(Client client, Replies replies, Warehouse warehouse, Budget.Share memory) {
    this.named = new Named(memory);
    this.client = client;
    this.replies = replies;
    this.transaction =
        new Transaction(
            warehouse,
            client.name(),
            settings,
            activity,
            () -> {
              named.closePortals();
              client.noteEndOfTransaction();
            });
    this.zone = client.newZone();
  }

  /** Runs a step of the protocol. If it fails, the client is told and the result is false. */
  boolean attempt(Step step) {
    zone = client.newZone();
    try (Scope scope = zone.bind()) {
      step.run();
      return true;
    } catch (SQLException | RuntimeException e) {
      Failures.report(e, zone, client, replies);
      transaction.fail();
      return false;
    }
  }

  /** Does work in a portal's zone, under whose label an error is then reported. */
  private void in(Portal portal, Step step) throws SQLException {
    Zone outer = zone;
    zone = portal.zone;
    try (Scope scope = zone.bind()) {
      step.run();
    }
    zone = outer;
  }

  /** Says what columns a portal has. A query is started to find out, which saves a round trip. */
  void describe(Portal portal) throws SQLException {
    in(
        portal,
        () -> {
          boolean query =
              portal.command.kind() == Command.Kind.READ && portal.command.returnsRows();
          describe(query ? portal.open() : portal.promise());
        });
  }

  void describe(@Nullable Columns columns) {
    if (columns == null) {
      replies.signal(Replies.Signal.NO_DATA);
    } else {
      replies.columns(columns.described());
    }
  }

  /** The columns that a statement would give, without running it. */
  @Nullable Columns columns(Command command, List<Argument> arguments, Formats formats)
      throws SQLException {
    if (!command.returnsRows()) {
      return null;
    }
    if (command.kind() == Command.Kind.SETTING) {
      return Columns.text(settings.shown(command.tokens()));
    }
    if (command.kind() == Command.Kind.FETCH) {
      return requireNonNull(fetchedBy(command).open()).in(formats);
    }
    try (PreparedStatement statement = prepare(command, arguments)) {
      ResultSetMetaData columns = ask(statement, statement::getMetaData);
      return columns == null ? null : Columns.of(columns, formats);
    }
  }

  /** A client that may not write is blocked only for a statement that would have written. */
  void requireSupported(Command command) throws SQLException {
    boolean alone = !transaction.holdsConnection();
    try (PreparedStatement statement = prepare(command, List.of())) {
      ask(statement, statement::getParameterMetaData);
    }
    if (alone) {
      transaction.giveBackUnused();
    }
  }

  interface Question<T extends @Nullable Object> {
    T ask() throws SQLException;
  }

  /** A description waits for its tables' locks, so it can be cancelled and time out as well. */
  @CanIgnoreReturnValue
  <T extends @Nullable Object> T ask(PreparedStatement about, Question<T> question)
      throws SQLException {
    activity.begin(about, zone, settings.timeoutMillis());
    try {
      return question.ask();
    } finally {
      activity.end();
    }
  }

  PreparedStatement prepare(Command command, List<Argument> arguments) throws SQLException {
    PreparedStatement statement = transaction.connection().prepareStatement(command.sql());
    Argument.bind(arguments, statement);
    return statement;
  }

  void execute(Portal portal, int limit) throws SQLException {
    Command command = portal.command;
    switch (command.kind()) {
      case EMPTY -> replies.signal(Replies.Signal.EMPTY_QUERY);
      case READ, WRITE -> tell(portal, () -> portal.send(limit));
      case FETCH -> {
        Portal cursor = fetchedBy(command);
        tell(cursor, () -> portal.fetch(cursor, limit));
      }
      case CURSOR -> cursor(portal);
      case DEFINITION -> replies.complete(define(command));
      case TRANSACTION -> {
        client.receiveChoice(command, zone);
        replies.complete(transaction.control(command));
        if (command.verb().equals("ROLLBACK") && transaction.isExplicit()) {
          named.closeQueriesSince(settings.savepoint());
        }
      }
      case SETTING -> setting(command);
      case DEALLOCATE -> deallocate(command.tokens());
    }
  }

  private void tell(Portal source, Step sending) throws SQLException {
    in(source, sending);
    if (source.command.label() != null || client.isPlain()) {
      transaction.noteTold(source.zone.label());
    }
  }

  /** A portal that Bind has made is a cursor too, and may not have run yet. */
  private Portal fetchedBy(Command fetch) throws SQLException {
    Portal cursor = named.portal(Cursor.fetched(fetch.tokens()).name());
    if (cursor.command.kind() != Command.Kind.READ || !cursor.command.returnsRows()) {
      throw UntraceableException.unsupported("FETCH from anything but a query");
    }
    in(cursor, cursor::open);
    return cursor;
  }

  private void cursor(Portal portal) throws SQLException {
    transaction.requireHealthy();
    Tokens tokens = portal.command.tokens();
    if (tokens.is(0, "declare")) {
      Command query = portal.command.declared();
      if (!transaction.isExplicit()) {
        throw new SQLException("DECLARE CURSOR can only be used in transaction blocks", "25P01");
      }
      Portal cursor =
          new Portal(this, query, portal.arguments, Formats.TEXT, new Shape(), portal.bytes);
      named.add(tokens.name(1), cursor);
      // That the query has not failed tells something of its rows.
      tell(
          cursor,
          () -> {
            cursor.open();
            client.deliver(cursor.zone, out -> {});
          });
    } else if (tokens.is(1, "all")) {
      named.closePortals();
    } else {
      named.portal(tokens.name(1));
      named.closePortal(tokens.name(1));
    }
    replies.complete(portal.command.verb() + " CURSOR");
  }

  /** For the write that ends a simple query. As in PostgreSQL, its count follows its commit. */
  void executeAndCommit(Portal portal) throws SQLException {
    portal.holdTag();
    execute(portal, 0);
    transaction.endImplicit();
    in(portal, portal::sendHeldTag);
  }

  void defineAndCommit(Command command) throws SQLException {
    String tag = define(command);
    transaction.endImplicit();
    replies.complete(tag);
  }

  private String define(Command command) throws SQLException {
    Definition change = Definition.of(command.tokens());
    change.requireOwnedBy(client.name(), zone.gate().policy());
    client.receive(command, zone);
    transaction.define(change, zone.gate().send(zone.gate().target(change.table()).asStore()));
    return change.action();
  }

  private void setting(Command command) throws SQLException {
    transaction.requireHealthy();
    if (command.returnsRows()) {
      if (!client.isPlain()) {
        replies.status(Labels.MEMBERS, "");
      }
      replies.row(
          new byte[][] {
            settings.get(settings.shown(command.tokens())).getBytes(StandardCharsets.UTF_8)
          });
    } else {
      settings.change(command.tokens());
    }
    replies.complete(command.verb());
  }

  private void deallocate(Tokens tokens) throws SQLException {
    transaction.requireHealthy();
    if (tokens.is(0, "unlisten")) {
      replies.complete("UNLISTEN");
      return;
    }
    int at = tokens.skip(1, "prepare");
    if (tokens.is(0, "discard")) {
      tokens.expect(at, "all");
      if (transaction.isExplicit()) {
        throw new SQLException("DISCARD ALL cannot run inside a transaction block", "25001");
      }
      settings.reset();
    }
    if (tokens.is(at, "all")) {
      named.forgetStatements();
      replies.complete(tokens.is(0, "discard") ? "DISCARD ALL" : "DEALLOCATE ALL");
    } else {
      named.forget(tokens.name(at));
      replies.complete("DEALLOCATE");
    }
  }
}
