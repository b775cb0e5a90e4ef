package dev.pmesh.sql.trace;

import dev.pmesh.sql.Scan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the scans that are not {@linkplain Scan#omissible omissible}. Tables and references to WITH
 * queries are listed as they are bound, so all that feeds one part of a statement is one stretch of
 * that list.
 */
final class Omissions {
  private final List<Feed> feeds = new ArrayList<>();
  private final Set<Feed> whole = new HashSet<>();
  private int summaries;

  /** The rows of one scan, or of a WITH query. */
  static final class Feed {
    private List<Feed> parts = List.of();
  }

  void add(Feed feed) {
    feeds.add(feed);
  }

  /** The place in the list of what is bound next. */
  int next() {
    return feeds.size();
  }

  /** Call once a WITH query, whose binding began at some place, has been bound. */
  void define(Feed query, int from) {
    query.parts = List.copyOf(feeds.subList(from, next()));
  }

  /** No row may be left out of what has been bound from some place on. */
  void forbid(int from) {
    forbid(from, next());
  }

  void forbid(int from, int to) {
    whole.addAll(feeds.subList(from, to));
  }

  /** Call for each aggregate, window function and limit. */
  void countSummary() {
    summaries++;
  }

  int summaries() {
    return summaries;
  }

  /** All that must be read whole. Call once the statement is bound. */
  Set<Feed> settle() {
    Deque<Feed> pending = new ArrayDeque<>(whole);
    while (!pending.isEmpty()) {
      pending.pop().parts.stream().filter(whole::add).forEach(pending::push);
    }
    return whole;
  }
}
