package dev.pmesh.pipeline;

import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** All that differs between a guarded client and an unguarded one. No method blocks. */
interface Sender {
  <T> CompletionStage<T> send(Statement<T> statement);

  <T extends @Nullable Object> CompletionStage<T> lend(SqlClient.Task<T> task, long deadline);

  void close();
}
