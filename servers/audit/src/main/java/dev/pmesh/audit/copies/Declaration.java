package dev.pmesh.audit.copies;

import com.google.common.base.Splitter;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads the audit's record of a write past the guard. Nothing traces what such a write has read, so
 * each table that it was declared for may hold a copy of any source.
 *
 * @param tables those that the record names
 * @param more whether it had too many to name
 */
record Declaration(List<String> tables, boolean more) {
  private static final String START = "declared that ";
  private static final Pattern MORE = Pattern.compile("and \\d+ more");

  /** Any other record names no table. */
  static Declaration of(AuditEvent event) {
    if (event.kind() != AuditEvent.Kind.DECISION || !event.rule().startsWith(START)) {
      return new Declaration(List.of(), false);
    }
    List<String> parts =
        Splitter.on("; ").omitEmptyStrings().splitToList(after(": ", event.rule()));
    List<String> tables =
        parts.stream()
            .filter(MORE.asMatchPredicate().negate())
            .map(part -> after(" in ", part))
            .toList();
    return new Declaration(tables, tables.size() < parts.size());
  }

  private static String after(String mark, String text) {
    int at = text.indexOf(mark);
    return at < 0 ? text : text.substring(at + mark.length());
  }
}
