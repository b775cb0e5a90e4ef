package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Consecutive entries of one section, with the lines that they were read from.
 *
 * <p>Where a later text has the same lines, those of all but the first and last entry can be left
 * blank. If the parser then still finds these two side by side in that section, it came to the
 * blanks, and left them, in the state that it had the first time. So the entries between would read
 * the same.
 *
 * @param text from the line break before the first entry to the first character of the last
 * @param blankFrom where in that text the second entry's line starts
 * @param blankTo where the last entry's line starts
 */
record Stretch<R extends Rule>(List<Entry<R>> entries, String text, int blankFrom, int blankTo) {
  private static final int ENTRIES = 256;

  /** Cuts a section into stretches, and leaves out those that cannot be used again. */
  static <R extends Rule> List<Stretch<R>> of(List<Entry<R>> all, String text, int[] lineStarts) {
    List<Stretch<R>> stretches = new ArrayList<>();
    for (int from = 0; from + 2 < all.size(); from += ENTRIES) {
      List<Entry<R>> entries = all.subList(from, Math.min(all.size(), from + ENTRIES));
      Entry<R> first = entries.get(0);
      Entry<R> second = entries.get(1);
      Entry<R> last = entries.get(entries.size() - 1);
      if (first.line() == 1
          || !List.of(first, second, last).stream()
              .allMatch(entry -> startsItsLine(entry, text, lineStarts))
          || entries.stream().anyMatch(Stretch::needsASource)) {
        continue;
      }
      int start = lineStarts[first.line()] - 1;
      String lines = text.substring(start, lineStarts[last.line()] + last.column() + 1);
      // Anchors and aliases tie an entry to the rest of the text.
      if (lines.indexOf('&') < 0 && lines.indexOf('*') < 0) {
        stretches.add(
            new Stretch<>(
                entries,
                lines,
                lineStarts[second.line()] - start,
                lineStarts[last.line()] - start));
      }
    }
    return stretches;
  }

  /** How many line breaks the blanked part has. */
  int blankLines() {
    return last().line() - entries.get(1).line();
  }

  Entry<R> first() {
    return entries.get(0);
  }

  Entry<R> last() {
    return entries.get(entries.size() - 1);
  }

  private static boolean startsItsLine(Entry<?> entry, String text, int[] lineStarts) {
    int start = lineStarts[entry.line()];
    return IntStream.range(start, start + entry.column()).allMatch(at -> text.charAt(at) == ' ');
  }

  private static boolean needsASource(Entry<?> entry) {
    return entry.rule() instanceof Rule.Place place && place.compacted();
  }
}
