package dev.pmesh.query.session;

import dev.pmesh.query.wire.Link;
import dev.pmesh.query.wire.Message;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Serves one connection, from its startup message to its end. */
final class Session {
  private static final int UNSENT_BYTES = 64 << 10;

  final int processId;
  final int secret;
  private final Link link;
  private final ServerVersion version;
  private final Conversation with;
  private final Protocol protocol;
  private boolean skipping;

  Session(
      Link link,
      dev.pmesh.enforcer.adapter.Link peer,
      Warehouse warehouse,
      ServerVersion version,
      int processId,
      int secret) {
    this.link = link;
    this.version = version;
    this.processId = processId;
    this.secret = secret;
    this.with = new Conversation(new Client(link, peer), link.replies(), warehouse, link.memory());
    this.protocol = new Protocol(with, link.memory());
  }

  void serve() throws InterruptedException {
    try {
      while (link.isOpen()) {
        Message message = link.next();
        if (message == null && with.transaction.holdsConnection()) {
          throw new SQLException(
              "terminating connection due to idle-in-transaction timeout", "25P03");
        } else if (message != null && message.type() == Link.TERMINATE) {
          return;
        } else if (message != null) {
          handle(message);
        }
      }
    } catch (SQLException fatal) {
      with.replies.error(
          "FATAL", fatal.getSQLState(), String.valueOf(fatal.getMessage()), Map.of());
      link.flush();
    } finally {
      link.close();
      with.attempt(() -> with.transaction.end(false));
    }
  }

  private void handle(Message message) throws SQLException {
    switch (message.type()) {
      case Message.STARTUP -> start(message);
      case 'P' -> extended(() -> protocol.parse(message));
      case 'B' -> extended(() -> protocol.bind(message));
      case 'D' -> extended(() -> protocol.describe(message));
      case 'E' -> extended(() -> protocol.execute(message));
      case 'C' -> extended(() -> protocol.close(message));
      case 'H' -> link.flush();
      case 'S' -> ready();
      case 'd', 'c', 'f' -> {} // The rest of a COPY that has failed.

      case 'Q' -> {
        if (!skipping) {
          with.attempt(() -> protocol.query(message));
          ready();
        }
      }
      default ->
          throw new SQLException(
              "messages of type " + (int) message.type() + " are not supported", "08P01");
    }
  }

  /** After an error, everything up to the next Sync is passed over. */
  private void extended(Conversation.Step step) {
    if (!skipping) {
      skipping = !with.attempt(step);
      if (skipping || with.replies.size() > UNSENT_BYTES) {
        link.flush();
      }
    }
  }

  private void ready() {
    skipping = false;
    if (!with.attempt(with.transaction::endImplicit)) {
      with.attempt(() -> with.transaction.end(false));
    }
    with.settings.report(with.replies);
    with.replies.ready(with.transaction.status());
    link.flush();
  }

  private void start(Message message) throws SQLException {
    int major = message.int16();
    int minor = message.int16();
    if (major != 3) {
      throw new SQLException("only protocol version 3 is supported", "0A000");
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> extensions = new ArrayList<>();
    for (String name = message.string(); !name.isEmpty(); name = message.string()) {
      String value = message.string();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    if (minor > 0 || !extensions.isEmpty()) {
      with.replies.onlyVersion30(extensions);
    }
    with.settings.start(version, parameters);
    with.replies.authenticated(processId, secret);
    ready();
  }

  void cancel() {
    with.activity.cancel();
  }

  /**
   * Stops a statement that has timed out, whose client has left, or that the policy now forbids.
   */
  void supervise() {
    with.activity.supervise(zone -> !link.isOpen() || with.client.isForbidden(zone));
  }

  void abort() {
    link.abort();
  }
}
