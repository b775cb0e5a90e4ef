package dev.pmesh.query.session;

import dev.pmesh.query.session.Named.Prepared;
import dev.pmesh.query.types.PgType;
import dev.pmesh.query.wire.Budget;
import dev.pmesh.query.wire.Message;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.query.wire.Replies.Signal;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The messages of the simple and the extended query protocol. */
final class Protocol {
  /** What a token takes as an object, and in its statement's analysis. */
  private static final long TOKEN_BYTES = 256;

  private final Budget.Share memory;
  private final Conversation with;
  private final Named named;
  private final Replies replies;

  Protocol(Conversation with, Budget.Share memory) {
    this.memory = memory;
    this.with = with;
    this.named = with.named;
    this.replies = with.replies;
  }

  void query(Message message) throws SQLException {
    String text = message.string();
    withRoomFor(text, () -> query(Command.parse(text)));
  }

  private void withRoomFor(String text, Conversation.Step step) throws SQLException {
    long bytes = TOKEN_BYTES * Script.countNative(text);
    memory.take(bytes);
    try {
      step.run();
    } finally {
      memory.giveBack(bytes);
    }
  }

  private void query(List<Command> commands) throws SQLException {
    // The guard commits it by itself, where PostgreSQL would undo it if a later one failed.
    if (commands.size() > 1
        && commands.stream()
            .anyMatch(c -> c.kind() == Command.Kind.WRITE && c.verb().equals("CREATE"))) {
      throw UntraceableException.unsupported("CREATE beside other statements in one message");
    }
    if (commands.isEmpty()) {
      run(Command.EMPTY, true);
    }
    // PostgreSQL parses a whole message before it runs any of it.
    boolean parsed = commands.size() == 1;
    for (int i = 0; i < commands.size(); i++) {
      parsed = parsed || with.transaction.tryParse(commands.subList(i, commands.size()));
      run(commands.get(i), i == commands.size() - 1);
    }
  }

  private void run(Command command, boolean last) throws SQLException {
    Portal portal = new Portal(with, command, List.of(), Formats.TEXT, new Shape(), 0);
    named.add("", portal);
    if (command.returnsRows()) {
      with.describe(portal);
    }
    if (command.kind() == Command.Kind.DEFINITION && last && !with.transaction.isExplicit()) {
      with.defineAndCommit(command);
    } else if (last && command.kind() == Command.Kind.WRITE && !with.transaction.isExplicit()) {
      with.executeAndCommit(portal);
    } else {
      with.execute(portal, 0);
    }
  }

  void parse(Message message) throws SQLException {
    String name = message.string();
    String text = message.string();
    withRoomFor(text, () -> prepare(name, Command.parse(text), message));
  }

  private void prepare(String name, List<Command> commands, Message message) throws SQLException {
    if (commands.size() > 1) {
      throw new SQLException("cannot insert multiple commands into a prepared statement", "42601");
    }
    Command command = commands.isEmpty() ? Command.EMPTY : commands.get(0);
    List<PgType> types = new ArrayList<>();
    for (int left = message.int16(); left > 0; left--) {
      types.add(PgType.withOid(message.int32()));
    }
    while (types.size() < command.parameters()) {
      types.add(PgType.UNSPECIFIED);
    }
    named.add(
        name,
        new Prepared(command, types, new Shape(), message.size() + Integer.BYTES * types.size()));
    replies.signal(Signal.PARSED);
  }

  void bind(Message message) throws SQLException {
    String name = message.string();
    Prepared statement = named.statement(message.string());
    Formats formats = Formats.read(message);
    int count = message.int16();
    if (count != statement.types().size()) {
      throw new SQLException(
          count + " parameters were given, but the statement has " + statement.types().size(),
          "08P01");
    }
    if (formats.codes().contains(true)) {
      inferTypes(statement, false);
    }
    List<Argument> arguments = new ArrayList<>();
    for (PgType type : statement.types()) {
      byte[] value = message.value();
      arguments.add(
          new Argument(
              type,
              value == null
                  ? null
                  : type.decode(value, formats.isBinary(arguments.size(), count))));
    }
    named.add(
        name,
        new Portal(
            with,
            statement.command(),
            arguments,
            Formats.read(message),
            statement.shape(),
            message.size() + statement.bytes()));
    replies.signal(Signal.BOUND);
  }

  void describe(Message message) throws SQLException {
    if (message.character() == 'P') {
      with.describe(named.portal(message.string()));
      return;
    }
    Prepared statement = named.statement(message.string());
    inferTypes(statement, true);
    Columns columns = with.columns(statement.command(), nulls(statement), Formats.TEXT);
    if (columns != null) {
      statement.shape().require(columns);
    }
    // A type that the engine does not know takes text, and stays for the warehouse to infer.
    replies.parameters(
        statement.types().stream()
            .map(type -> (type == PgType.UNSPECIFIED ? PgType.TEXT : type).oid())
            .toList());
    with.describe(columns);
  }

  void execute(Message message) throws SQLException {
    with.execute(named.portal(message.string()), message.int32());
  }

  void close(Message message) throws SQLException {
    if (message.character() == 'P') {
      named.closePortal(message.string());
    } else {
      named.forget(message.string());
    }
    replies.signal(Signal.CLOSED);
  }

  /** Only a client that is {@code told} knows that the bytes of an unknown type are to be text. */
  private void inferTypes(Prepared statement, boolean told) throws SQLException {
    List<PgType> types = statement.types();
    if (!types.contains(PgType.UNSPECIFIED) || statement.command().parameters() == 0) {
      return;
    }
    try (PreparedStatement asked = with.prepare(statement.command().declared(), nulls(statement))) {
      ParameterMetaData inferred = with.ask(asked, asked::getParameterMetaData);
      for (int i = 0; i < inferred.getParameterCount(); i++) {
        if (types.get(i) == PgType.UNSPECIFIED) {
          PgType type =
              PgType.described(
                  inferred.getParameterTypeName(i + 1), inferred.getParameterType(i + 1));
          types.set(i, told || !type.isInferred() ? type : PgType.UNSPECIFIED);
        }
      }
    }
  }

  private static List<Argument> nulls(Prepared statement) {
    return statement.types().stream().map(type -> new Argument(type, null)).toList();
  }
}
