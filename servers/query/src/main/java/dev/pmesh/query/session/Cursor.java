package dev.pmesh.query.session;

import com.google.common.primitives.Longs;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import java.util.stream.IntStream;

/**
 * What DECLARE or FETCH says of a cursor, which is a portal under that name and only moves forward.
 *
 * @param rows how many to fetch
 */
record Cursor(String name, long rows) {
  /** The query of a DECLARE. */
  static Tokens query(Tokens declare) {
    int at = declare.skip(declare.skip(2, "insensitive"), "no", "scroll");
    at = declare.is(at, "cursor") ? declare.skip(at + 1, "without", "hold") : 0;
    if (!declare.is(at, "for")) {
      throw UntraceableException.unsupported("a cursor with BINARY, SCROLL or WITH HOLD");
    }
    return new Tokens(IntStream.range(at + 1, declare.size()).mapToObj(declare::get).toList());
  }

  static Cursor fetched(Tokens fetch) {
    int name = fetch.size() - 1;
    int end = fetch.is(name - 1, "from") || fetch.is(name - 1, "in") ? name - 1 : name;
    String count = fetch.text(new Span(Math.min(end, fetch.skip(1, "forward")), end));
    Long rows =
        switch (count) {
          case "", "next" -> Long.valueOf(1);
          case "all" -> Long.valueOf(Long.MAX_VALUE);
          default -> Longs.tryParse(count);
        };
    if (rows == null || rows < 1) {
      throw UntraceableException.unsupported("FETCH of anything but the next rows");
    }
    return new Cursor(fetch.name(name), rows);
  }
}
