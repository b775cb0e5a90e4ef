package dev.pmesh.audit.report;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes {@link Export#CSV}. */
final class CsvExport {
  private static final Pattern FORMULA = Pattern.compile("\\s*[=+\\-@＝＋－＠]|[\\t\\r\\n']");

  private final SequenceWriter rows;

  /** Writes the header. The writer stays open. */
  CsvExport(Writer out) throws IOException {
    rows =
        new CsvMapper()
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"))
            .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .writeValues(out);
    row(
        "id",
        "time",
        "kind",
        "service",
        "source",
        "destination",
        "categories",
        "purposes",
        "rule",
        "policy_version",
        "reference",
        "count",
        "trail");
  }

  /** Writes one row. */
  void write(RecordView view) {
    row(
        view.id(),
        view.time(),
        view.kind(),
        view.service(),
        view.source(),
        view.destination(),
        words(view.categories(), view.kind().equals("consent") ? "" : "(no valid label)"),
        words(view.purposes(), "*"),
        view.rule(),
        Long.toString(view.policyVersion()),
        view.reference(),
        Long.toString(view.count()),
        view.trail().stream()
            .map(step -> step.origin() + ": " + String.join(" ", step.categories()))
            .collect(joining("; ")));
  }

  private static String words(@Nullable List<String> names, String absent) {
    return names == null ? absent : String.join(" ", names);
  }

  /** A leading apostrophe is doubled too, so that taking one off always gives the text back. */
  private void row(String... cells) {
    try {
      rows.write(
          Stream.of(cells)
              .map(cell -> FORMULA.matcher(cell).lookingAt() ? "'" + cell : cell)
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
