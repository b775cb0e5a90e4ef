package dev.pmesh.audit.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.function.Consumer;

/** The forms in which records leave the audit. */
public enum Export {
  /** One JSON object a line. */
  JSONL,
  /** RFC 4180 with a header, in which no cell can be taken for a spreadsheet formula. */
  CSV;

  /** Starts an export. The writer stays open. */
  public Consumer<RecordView> to(Writer out) throws IOException {
    if (this == CSV) {
      return new CsvExport(out)::write;
    }
    ObjectMapper json = new ObjectMapper();
    return view -> {
      try {
        out.write(json.writeValueAsString(view) + "\n");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
