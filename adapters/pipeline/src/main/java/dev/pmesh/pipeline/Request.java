package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.jdbc.internal.guard.Deadline;
import dev.pmesh.jdbc.internal.guard.PipedRun;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One statement on its way through a pipe.
 *
 * @param values for each of its runs, which are one transaction
 * @param commitsBy null unless it may share its commit with others of its text. Then it is the time
 *     by the server's clock after which the statement fails, and may be infinite
 * @param deadline by {@link System#nanoTime}
 * @param onAnswer runs on the loop and in no zone, and must not throw
 * @param onFailure runs in its place
 */
record Request(
    String text,
    List<Tuple> values,
    boolean writes,
    PipedRun.@Nullable Limit commitsBy,
    long deadline,
    Consumer<RowSet<io.vertx.sqlclient.Row>> onAnswer,
    Consumer<SQLException> onFailure) {

  /** The state of a statement that never reached the server, which is SQL's for a cancelled one. */
  static final String UNSENT = "57014";

  private static final Text.Cache OWN = new Text.Cache();

  /** Says that a statement was not sent, and that no other path would do better. */
  static final class Hopeless extends SQLException {
    private static final long serialVersionUID = 1;

    Hopeless(SQLException cause) {
      super(cause.getMessage(), UNSENT, cause);
    }
  }

  /** Says that a write was not sent, and should be checked again. */
  static final class Outdated extends SQLException {
    private static final long serialVersionUID = 1;

    Outdated() {
      super("its check is out of date", UNSENT);
    }
  }

  /** Says that a statement was not sent, because the question for the lease met this error. */
  static final class Unleased extends SQLException {
    private static final long serialVersionUID = 1;

    final @Nullable String causeState;

    Unleased(SQLException cause) {
      super("the primary gave no lease", UNSENT);
      this.causeState = cause.getSQLState();
    }
  }

  /** A query of the client's own. */
  static Request own(
      String sql,
      Duration patience,
      Consumer<RowSet<io.vertx.sqlclient.Row>> onAnswer,
      Consumer<SQLException> onFailure,
      Object... values) {
    List<@Nullable Object> all = Arrays.asList(values);
    return new Request(
        OWN.of(sql).typedFor(all, false),
        List.of(Values.toDriver(all)),
        false,
        null,
        System.nanoTime() + patience.toNanos(),
        onAnswer,
        onFailure);
  }

  boolean mayShareWith(Request other) {
    return commitsBy != null && other.commitsBy != null && text.equals(other.text);
  }

  Request heardBy(Consumer<RowSet<io.vertx.sqlclient.Row>> answer, Consumer<SQLException> failure) {
    return new Request(text, values, writes, commitsBy, deadline, answer, failure);
  }

  Request asking(String otherText, Tuple otherValues) {
    return new Request(
        otherText, List.of(otherValues), writes, commitsBy, deadline, onAnswer, onFailure);
  }

  Request alone() {
    return new Request(text, values, writes, null, deadline, onAnswer, onFailure);
  }

  /**
   * Appends that commit together. The last to run has the earliest limit, and so checks for all. An
   * error may be any one's, so each then tries again alone.
   */
  static Request together(List<Request> appends, BiConsumer<List<Request>, SQLException> again) {
    List<Request> all = new ArrayList<>(appends);
    all.sort(Comparator.comparingDouble(one -> -requireNonNull(one.commitsBy).wall()));
    Request last = all.get(all.size() - 1);
    return new Request(
        all.get(0).text,
        all.stream().map(one -> one.valuesBefore(last)).toList(),
        true,
        null,
        appends.get(0).deadline,
        first -> {
          RowSet<io.vertx.sqlclient.Row> rows = first;
          for (Request one : all) {
            one.onAnswer.accept(rows);
            rows = rows.next();
          }
        },
        failure -> {
          if (Deadline.isOutcomeUnknown(failure) || PipedRun.mayBeCrash(failure.getSQLState())) {
            all.forEach(one -> one.onFailure.accept(failure));
          } else {
            again.accept(all.stream().map(Request::alone).toList(), failure);
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // Two writes may be alike.
  private Tuple valuesBefore(Request last) {
    Tuple own = values.get(0);
    if (this == last) {
      return own;
    }
    Tuple sent = Tuple.tuple();
    for (int i = 0; i < own.size(); i++) {
      sent.addValue(
          requireNonNull(commitsBy).before(requireNonNull(last.commitsBy), i, own.getValue(i)));
    }
    return sent;
  }

  boolean isLate(long now) {
    return now - deadline >= 0;
  }

  void giveUp(SQLException why) {
    onFailure.accept(new Hopeless(why));
  }
}
