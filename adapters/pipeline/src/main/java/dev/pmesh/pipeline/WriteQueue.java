package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows that wait in a {@link BatchWriter}, and the choice of each statement's. */
final class WriteQueue {
  /** A second statement goes on while the first waits for its commit. More would cost backends. */
  private static final int STATEMENTS = 2;

  /** As many as a consumer may have unfinished. */
  private static final int MOST_BATCHES = 10_000;

  /** All writers lock rows in this order, so no two of them deadlock. */
  private static final Comparator<Entry> BY_KEY = (one, other) -> compare(one.key, other.key);

  private final int rowsAStatement;
  private final Set<Object> keysOut = new HashSet<>();
  private List<Entry> waiting = new ArrayList<>();

  /** Rows that come after all that wait, and that no statement takes before {@link #admit}. */
  private final List<Entry> gathered = new ArrayList<>();

  private int statements;
  private int groups;
  private volatile long restsUntil = System.nanoTime();

  WriteQueue(int rowsAStatement) {
    this.rowsAStatement = rowsAStatement;
  }

  /** The batches with which one may share a statement. */
  private enum Company {
    ANY,
    SAME_CATEGORIES,
    NONE
  }

  /** One row. */
  static final class Entry {
    final List<@Nullable Object> values;
    private final Comparable<?> key;
    private final Label added;
    private @Nullable Group group;

    Entry(List<@Nullable Object> values, Label added) {
      this.values = values;
      this.key = keyOf(values.isEmpty() ? null : values.get(0));
      this.added = added;
    }

    Group group() {
      return requireNonNull(group);
    }

    Label label() {
      return added.join(group().sent).join(group().categories);
    }
  }

  /** A batch that was sent. */
  static final class Group {
    private static final String ORIGIN = "a batch's outcome";

    private final List<Entry> entries;
    private final @Nullable Reply<Void> reply;
    private final CompletableFuture<Void> stage;
    private final Label sent;
    private final Label categories;
    private int unwritten;

    /** It narrows each time that a statement which it shared has failed. */
    private Company company = Company.ANY;

    private boolean over;

    /** The zone is null in a client with no guard. */
    Group(List<Entry> entries, @Nullable Zone zone) {
      this.entries = entries;
      this.unwritten = entries.size();
      this.sent = zone == null ? Label.PUBLIC : zone.label();
      Label all = sent.apartFromConsent();
      for (Entry entry : entries) {
        entry.group = this;
        all = all.join(entry.added.apartFromConsent());
      }
      this.categories = all;
      this.reply = zone == null ? null : new Reply<>(zone);
      this.stage = reply == null ? new CompletableFuture<>() : reply.stage;
    }

    Zone zone() {
      return requireNonNull(reply).zone();
    }

    Label categories() {
      return categories;
    }

    CompletableFuture<Void> stage() {
      return stage;
    }

    /** Its rows could land after those that the input's next owner has written since. */
    boolean isUnwanted() {
      return reply != null && reply.isUnwanted();
    }

    boolean isWritten() {
      return unwritten == 0;
    }

    void gain(Label label) {
      if (reply != null) {
        reply.zone().join(label.join(categories), ORIGIN);
      }
    }

    /** See {@code SharedBatch#gave}. */
    void gave(Label sources) {
      zone().joinHeld(sources, ORIGIN);
    }

    @SuppressWarnings("NullAway") // Void has no other value.
    void succeed(Label learnt) {
      gain(learnt);
      if (reply == null) {
        stage.complete(null);
      } else {
        reply.give(null);
      }
    }

    void fail(Label learnt, Throwable failure) {
      gain(learnt);
      if (reply == null) {
        stage.completeExceptionally(failure);
      } else {
        reply.fail(failure);
      }
    }

    private void narrowTo(Company fewer) {
      company = Comparators.max(company, fewer);
    }

    private boolean sharesWith(Group other) {
      return this == other
          || (company == other.company
              && (company == Company.ANY
                  || (company == Company.SAME_CATEGORIES && categories.equals(other.categories))));
    }
  }

  /** Gives false if too many wait. */
  synchronized boolean offer(Group group) {
    if (groups == MOST_BATCHES) {
      return false;
    }
    groups++;
    gathered.addAll(group.entries);
    return true;
  }

  /** For so long it admits nothing. */
  long restNanos() {
    return restsUntil - System.nanoTime();
  }

  synchronized void admit() {
    if (restNanos() <= 0) {
      waiting.addAll(gathered);
      gathered.clear();
    }
  }

  /**
   * The next statement's rows, in order of key, or none. They are the oldest row that may go, and
   * those that can share with it and have no earlier row of their key unwritten.
   */
  synchronized List<Entry> take() {
    if (statements == STATEMENTS || waiting.isEmpty()) {
      return List.of();
    }
    List<Entry> taken = new ArrayList<>();
    List<Entry> left = new ArrayList<>();
    Set<Object> earlier = new HashSet<>(keysOut);
    for (Entry entry : waiting) {
      boolean goes =
          taken.size() < rowsAStatement
              && earlier.add(entry.key)
              && (taken.isEmpty() || taken.get(0).group().sharesWith(entry.group()));
      (goes ? taken : left).add(entry);
    }
    if (!taken.isEmpty()) {
      statements++;
      waiting = left;
      taken.forEach(entry -> keysOut.add(entry.key));
      taken.sort(BY_KEY);
    }
    return taken;
  }

  /** Gives the batches that are now complete. */
  synchronized List<Group> written(List<Entry> rows) {
    release(rows);
    List<Group> complete = new ArrayList<>();
    for (Entry row : rows) {
      if (--row.group().unwritten == 0 && end(row.group())) {
        complete.add(row.group());
      }
    }
    return complete;
  }

  /**
   * Has the batches among these rows find out which was to blame: first by their categories, if
   * those differ, and then each by itself.
   */
  synchronized void retryApart(List<Entry> rows, boolean mixed) {
    release(rows);
    rows.forEach(row -> row.group().narrowTo(mixed ? Company.SAME_CATEGORIES : Company.NONE));
    waiting.addAll(0, rows.stream().filter(row -> !row.group().over).toList());
  }

  /** Gives up the batches of these rows. */
  synchronized void drop(List<Entry> rows) {
    release(rows);
    rows.forEach(row -> end(row.group()));
    waiting.removeIf(entry -> entry.group().over);
  }

  /** The same, and also gives up those that wait, which it returns. Then it rests. */
  synchronized List<Group> clear(List<Entry> rows, long restNanos) {
    drop(rows);
    waiting.addAll(gathered);
    gathered.clear();
    if (restNanos > restNanos()) {
      restsUntil = System.nanoTime() + restNanos;
    }
    List<Group> others = waiting.stream().map(Entry::group).filter(this::end).toList();
    waiting.clear();
    return others;
  }

  private boolean end(Group group) {
    boolean first = !group.over;
    group.over = true;
    groups -= first ? 1 : 0;
    return first;
  }

  private void release(List<Entry> rows) {
    statements--;
    rows.forEach(row -> keysOut.remove(row.key));
  }

  private static Comparable<?> keyOf(@Nullable Object value) {
    if (value instanceof Long || value instanceof Integer || value instanceof Short) {
      return ((Number) value).longValue();
    } else if (value instanceof String || value instanceof UUID) {
      return (Comparable<?>) value;
    } else if (value instanceof byte[] bytes) {
      return ByteBuffer.wrap(bytes);
    }
    throw new IllegalArgumentException(
        "a row's first value is its key, and must be an integer, text, a UUID or bytes");
  }

  @SuppressWarnings("unchecked") // Both are of one class there.
  private static int compare(Comparable<?> one, Comparable<?> other) {
    return one.getClass() == other.getClass()
        ? ((Comparable<Object>) one).compareTo(other)
        : one.getClass().getName().compareTo(other.getClass().getName());
  }
}
