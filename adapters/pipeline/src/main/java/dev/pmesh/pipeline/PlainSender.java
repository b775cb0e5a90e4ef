package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.jdbc.internal.guard.Deadline;
import dev.pmesh.jdbc.internal.guard.PipedRun;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/** Sends every statement that a pipe can carry, as it is. */
record PlainSender(Primary primary, Hedging hedging, Pool pool) implements Sender {
  private static final int MOST_LOSSES = 3;

  @Override
  public <T> CompletionStage<T> send(Statement<T> statement) {
    CompletableFuture<T> result = new CompletableFuture<>();
    send(statement, result, 0);
    return result;
  }

  private <T> void send(Statement<T> statement, CompletableFuture<T> result, int losses) {
    Text text = primary.texts.of(statement.sql());
    List<@Nullable Object> values = statement.values();
    Runnable toPool =
        () ->
            lend(
                connection -> statement.runOn(connection, types -> {}),
                statement.deadline(),
                result);
    if (!primary.isUsable()
        || !Values.arePlain(values)
        || !text.suitsAPipe(values.size())
        || text.mayWriteAndReturn()
        // The columns behind a star may change under a prepared text.
        || statement.sql().contains("*")) {
      toPool.run();
      return;
    }
    boolean writes = !text.isSelect();
    boolean toDescribe = !writes && !text.isDescribed();
    List<String> types = text.columnTypes();
    Request request =
        new Request(
            text.typedFor(values, toDescribe),
            List.of(Values.toDriver(values)),
            writes,
            text.isAppend() ? PipedRun.Limit.NONE : null,
            statement.deadline(),
            rows -> {
              text.noteAnswer();
              if (writes) {
                result.complete(statement.result().of(List.of(), rows.rowCount()));
              } else if (toDescribe) {
                text.describe(rows.columnDescriptors(), true);
                send(statement, result, losses);
              } else if (Text.hasTypes(rows.columnDescriptors(), types)) {
                result.complete(
                    statement.result().of(Values.rows(rows, types.size(), types), rows.size()));
              } else {
                text.forget();
                toPool.run();
              }
            },
            failure -> {
              text.heed(failure);
              primary.heed(failure);
              if (failure instanceof Request.Hopeless) {
                result.completeExceptionally(requireNonNull(failure.getCause()));
              } else if (writes && Deadline.isOutcomeUnknown(failure)) {
                result.completeExceptionally(Failures.unknown(failure.getSQLState()));
              } else if (Pipe.isEnding(failure.getSQLState()) && losses < MOST_LOSSES) {
                send(statement, result, losses + 1);
              } else {
                text.forget();
                toPool.run();
              }
            });
    String onStandby = text.onStandby();
    if (onStandby == null || toDescribe) {
      Loop.run(() -> primary.send(request));
    } else {
      Hedging.Repeat repeat = new PlainLookup(onStandby, values.get(0), text, primary.texts);
      Loop.run(() -> primary.send(hedging.cover(request, null, repeat)));
    }
  }

  @Override
  public <T extends @Nullable Object> CompletionStage<T> lend(
      SqlClient.Task<T> task, long deadline) {
    CompletableFuture<T> result = new CompletableFuture<>();
    lend(task, deadline, result);
    return result;
  }

  private <T extends @Nullable Object> void lend(
      SqlClient.Task<T> task, long deadline, CompletableFuture<T> result) {
    SqlClient.Task<T> inText =
        connection -> {
          Values.askForText(connection.unwrap(BaseConnection.class));
          return task.run(connection);
        };
    pool.run(
        () -> pool.lend(inText, deadline, result::complete, result::completeExceptionally),
        result::completeExceptionally);
  }

  @Override
  public void close() {
    Loop.run(primary::close);
    pool.close();
  }
}
