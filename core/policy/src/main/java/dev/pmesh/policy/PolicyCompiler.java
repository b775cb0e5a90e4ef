package dev.pmesh.policy;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one version after another, and parses again only those categories, destinations and
 * sources whose lines have changed since the last text. A section that is as in the current version
 * is shared with it, so that no later step has to compare the two. The results and errors are those
 * of {@link Policy#next}. Safe to share by threads.
 */
public final class PolicyCompiler {
  /** Looking for a stretch that is gone reads the rest of the text. */
  private static final int MOST_MISSES = 8;

  private record Memory(
      Rules rules,
      List<Stretch<Rule.Category>> categories,
      List<Stretch<Rule.Place>> destinations,
      List<Stretch<Rule.Source>> sources) {}

  private volatile @Nullable Memory memory;
  private volatile int parsedLength;

  /** As {@link Policy#next}. */
  public Policy next(Policy current, String text) {
    return current.successor(new Succession(current.rules(), parse(text, current)).forward());
  }

  /** As {@link Policy#rollBack}. */
  public Policy rollBack(Policy current, String earlierText) {
    return current.successor(new Succession(current.rules(), parse(earlierText, current)).back());
  }

  /**
   * The text that says what {@link #rollBack} gives: the earlier one, with the sources that are
   * kept and the names that they need.
   */
  public String rollBackText(Policy current, String earlierText) {
    Rules earlier = parse(earlierText, current);
    return new Amendment(earlier, new Succession(current.rules(), earlier).back()).of(earlierText);
  }

  /** How many characters the YAML parser was last given. */
  int parsedLength() {
    return parsedLength;
  }

  private Rules parse(String text, Policy current) {
    Memory last = memory;
    boolean usable = text.length() <= Policy.MAX_TEXT_LENGTH && !hasBareReturn(text);
    PolicyParser parsed = last != null && usable ? parseChanges(text, last, current.rules()) : null;
    if (parsed == null) {
      parsedLength = text.length();
      parsed = PolicyParser.whole(text, current.rules());
    }
    if (usable) {
      int[] lineStarts = lineStarts(text);
      memory =
          new Memory(
              parsed.rules(),
              Stretch.of(parsed.categoryEntries(), text, lineStarts),
              Stretch.of(parsed.destinationEntries(), text, lineStarts),
              Stretch.of(parsed.sourceEntries(), text, lineStarts));
    }
    return parsed.rules();
  }

  /** Null if it takes the whole text to tell, as it does for the wording of any error. */
  private @Nullable PolicyParser parseChanges(String text, Memory last, Rules current) {
    var categories = new Omissions<Rule.Category>();
    var destinations = new Omissions<Rule.Place>();
    var sources = new Omissions<Rule.Source>();
    String shorter = omit(text, last.destinations, destinations);
    shorter = omit(omit(shorter, last.sources, sources), last.categories, categories);
    parsedLength = shorter.length();
    try {
      var parsed = new PolicyParser(shorter, categories, destinations, sources, current);
      boolean namesKept =
          declaresAll(parsed.rules().purposes(), last.rules.purposes())
              && declaresAll(parsed.rules().categories(), last.rules.categories());
      return namesKept ? parsed : null;
    } catch (PolicyException e) {
      return null;
    }
  }

  /** The text with the stretches that it still has left blank. Every line keeps its number. */
  private static <R extends Rule> String omit(
      String text, List<Stretch<R>> stretches, Omissions<R> omissions) {
    var shorter = new StringBuilder();
    int copied = 0;
    int line = 1;
    int misses = 0;
    for (int i = 0; i < stretches.size() && misses < MOST_MISSES; i++) {
      Stretch<R> stretch = stretches.get(i);
      int at = text.indexOf(stretch.text().substring(0, stretch.blankFrom()), copied);
      if (at < 0 || !text.startsWith(stretch.text(), at)) {
        misses++;
        continue;
      }
      line += lineBreaks(text, copied, at + 1);
      omissions.add(line, stretch);
      line += stretch.last().line() - stretch.first().line();
      shorter
          .append(text, copied, at + stretch.blankFrom())
          .append("\n".repeat(stretch.blankLines()));
      copied = at + stretch.blankTo();
    }
    return shorter.append(text, copied, text.length()).toString();
  }

  private static boolean declaresAll(Section<?> now, Section<?> before) {
    return before.names().stream().allMatch(name -> now.position(name) >= 0);
  }

  private static int lineBreaks(String text, int from, int to) {
    int breaks = 0;
    for (int at = text.indexOf('\n', from); at >= 0 && at < to; at = text.indexOf('\n', at + 1)) {
      breaks++;
    }
    return breaks;
  }

  /** By line number, which counts from 1. */
  private static int[] lineStarts(String text) {
    IntStream.Builder starts = IntStream.builder().add(0).add(0);
    for (int at = text.indexOf('\n'); at >= 0; at = text.indexOf('\n', at + 1)) {
      starts.add(at + 1);
    }
    return starts.build().toArray();
  }

  /** YAML counts such a return as a line break, and this class does not. */
  private static boolean hasBareReturn(String text) {
    for (int at = text.indexOf('\r'); at >= 0; at = text.indexOf('\r', at + 1)) {
      if (!text.startsWith("\n", at + 1)) {
        return true;
      }
    }
    return false;
  }
}
