package dev.pmesh.tidewell.platform;

import dev.pmesh.pipeline.Row;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** What a side adds to Tidewell's statements by hand. Only the peer adds anything. */
public interface RowLabels {
  RowLabels NONE = new RowLabels() {};

  /** The text to prepare in place of a statement. */
  default String sql(String statement) {
    return statement;
  }

  /** Null if a row's values may be used, and otherwise the block, once that may be known. */
  default @Nullable CompletionStage<RuntimeException> checkRead(Unit reader, Row row) {
    return null;
  }

  /** The same for a write by the current unit of work. It may add values for each row. */
  default @Nullable CompletionStage<RuntimeException> checkWrite(String table, List<Object> more) {
    return null;
  }
}
