package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.LastCommit;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.Write.OnConflict;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A write, rewritten to keep labels and tombstones in the same statement. After the caller's
 * columns it gives each row's label, and then its key or the commit's position. A {@linkplain
 * #isSummed summed} one gives one row: the count, the distinct labels with semicolons between, and
 * the keys or the position.
 *
 * <p>The guard's parameters are, from -1 down: the label, the member whose rows are {@linkplain
 * Form#spared spared}, a {@link Ceiling}, a deadline by the wall clock and as an uptime, the number
 * of entries, and their {@link BatchArrays}.
 */
public final class WriteSql {
  public static final Sql LABEL = Sql.of("?::text", -1);

  /** The parameter with the deadline as an uptime, which is not checked if it is infinite. */
  public static final int UPTIME = -5;

  /** The longest label that a pipelined result has room for. */
  public static final int PIPELINED_LABEL_LENGTH = 62;

  /** For a lock, in milliseconds. Long enough for another write of that row to be committed. */
  public static final String PATIENCE = "50";

  /**
   * A batch waits its turn behind other batches. Giving way would throw its work away, and have it
   * hold its rows over a round trip, just when they are in demand. This is still less than the time
   * after which the server looks for a deadlock.
   */
  private static final String BATCH_PATIENCE = "600";

  private static final String LIMIT_WAITS = "set_config('lock_timeout', '%s', true) IS NOT NULL";
  private static final String IMPATIENT = LIMIT_WAITS.formatted(PATIENCE);
  private static final Sql LABEL_AS_SET = Sql.of("nullif(current_setting('pmesh.label'), '')");

  /** See {@code pmesh.on_last_step}. */
  private static final Sql LAST_STEP =
      Sql.of(
          "), last AS (DELETE FROM pmesh.tombstones WHERE false) SELECT * FROM w"
              + " WHERE set_config('pmesh.deadline', ARRAY[?::float8, ?::float8]::text, true) IS NOT NULL",
          -4,
          UPTIME);

  private static final int COUNT = -6;
  private static final int MOST_FORMS = 32;

  private final WritePlan plan;
  private final Write write;
  private final String alias;
  private final Tombstones tombstones;
  private final Map<Form, Sql> rendered = new ConcurrentHashMap<>();

  /** How it is sent. */
  public enum Sent {
    IN_TRANSACTION,
    /** For each entry, without waiting. The driver does so only if results have a fixed size. */
    PIPELINED,
    /** As a {@code SelfCommit}. */
    ALONE,
    /** The same, and it gives its {@linkplain LastCommit#POSITION position}. */
    WITNESSED
  }

  /**
   * What a write can be rendered with.
   *
   * @param keyBytes the room for its {@link WrittenKeys}: 0 for any, and -1 if none are wanted
   * @param spared if it marks the updated rows of all members but one, the column that names them
   * @param arrays if it runs for a whole batch, the shape of that
   * @param piped whether its session has the {@link #PATIENCE} of a write that commits by itself
   */
  public record Form(
      Sent sent,
      long keyBytes,
      @Nullable Whose spared,
      BatchArrays.@Nullable Shape arrays,
      boolean piped) {
    static final Form PLAIN = new Form(Sent.IN_TRANSACTION, -1, null, null, false);
    static final Form PIPED = new Form(Sent.IN_TRANSACTION, -1, null, null, true);

    Form withKeys(long bytes) {
      return new Form(sent, bytes, spared, arrays, piped);
    }

    Form sparing(Whose whose) {
      return new Form(sent, keyBytes, whose, arrays, piped);
    }

    public Form as(Sent way, @Nullable BatchArrays batch) {
      return new Form(way, keyBytes, spared, batch == null ? null : batch.shape(), piped);
    }

    public boolean hasKeys() {
      return keyBytes >= 0;
    }

    public boolean commits() {
      return sent == Sent.ALONE || sent == Sent.WITNESSED;
    }
  }

  WriteSql(WritePlan plan) {
    this.plan = plan;
    this.write = plan.write();
    this.alias = write.alias();
    this.tombstones = new Tombstones(plan.table());
  }

  /** If it lacks {@link #LABEL}, for which the caller's parameters leave no room, set that. */
  public Sql in(Form form) {
    Sql sql = rendered.get(form);
    if (sql == null) {
      sql = render(form, form.arrays == null ? LABEL : form.arrays.label());
      sql = sql.parameters().size() <= Limits.PARAMETERS ? sql : render(form, LABEL_AS_SET);
      if (rendered.size() < MOST_FORMS) {
        rendered.put(form, sql);
      }
    }
    return sql;
  }

  public boolean isSummed(Form form) {
    return form.arrays != null || !(write.returning() || plan.isShort());
  }

  /** Whether its result has the labels of its rows. If not, a probe finds them. */
  public boolean listsLabels() {
    return plan.isSelfLabelled() || write.returning() || plan.target() < 0;
  }

  /** Whether it sees to its rows' tombstones all at once, as it sums them up. */
  private boolean isInBulk() {
    return !plan.isSelfLabelled()
        && !write.returning()
        && (plan.deletes() || (plan.inserts() && write.onConflict() == OnConflict.FAIL))
        && !write.table().primaryKey().isEmpty()
        && plan.hasRoom();
  }

  private Sql render(Form form, Sql label) {
    Sql statement = statement(form, label);
    if (!isSummed(form)) {
      return form.commits() && !plan.table().neighbours().isEmpty()
          ? Sql.concat("WITH w AS (", statement, LAST_STEP)
          : statement;
    }
    String position = form.sent == Sent.WITNESSED ? LastCommit.POSITION : "keys";
    Sql labels = Sql.of("label");
    if (form.arrays != null) {
      // No entry can write two rows, so each has written one of its own, as it would by itself.
      labels =
          Sql.concat(
              Sql.of("CASE WHEN n <> ?::int THEN pmesh.fail('21000') WHEN ", COUNT),
              form.commits() ? settled(Sql.of("replace(label, ';', ',')")) : "label",
              " IS NOT NULL THEN label END");
    }
    return Sql.concat(
        Sql.concat("WITH w (label) AS (", statement, ") SELECT n, ", labels, ", " + position),
        Sql.concat(" FROM (SELECT count(*) n, " + allKeys(form) + " keys, ", allLabels()),
        // The server tests this once, before the write begins.
        " AS label FROM w",
        form.commits() ? " WHERE (SELECT " + LIMIT_WAITS.formatted(BATCH_PATIENCE) + ")" : "",
        ") written");
  }

  private static String allKeys(Form form) {
    String all = "string_agg(" + WrittenKeys.COLUMN + ", ',')";
    return form.keyBytes <= 0
        ? form.hasKeys() ? all : "NULL"
        : "CASE WHEN sum(octet_length(%s) + 1) <= %d THEN (SELECT %s FROM w) END"
            .formatted(WrittenKeys.COLUMN, form.keyBytes, all);
  }

  private Sql allLabels() {
    String distinct = "string_agg(DISTINCT label COLLATE \"C\", ';')";
    if (!isInBulk()) {
      return Sql.of(listsLabels() ? distinct : "NULL");
    } else if (plan.deletes()) {
      return tombstones.buryAll(LABEL);
    }
    String others =
        " FILTER (WHERE label <> ?::text), CASE WHEN pmesh.outranks(%1$d, ?::text) THEN pmesh.still_outranks(%1$d, ?::text) END)";
    return Sql.of(
        "concat_ws(';', ?::text, " + distinct + others.formatted(plan.table().id()),
        -1,
        -1,
        -1,
        -1);
  }

  /** The last checks of a write that commits by itself, as an expression that gives the label. */
  private static Sql settled(Sql label) {
    return Sql.concat(
        "pmesh.settled(", label, Sql.of(", ?::text, ?::float8, ?::float8)", -3, -4, UPTIME));
  }

  private Sql statement(Form form, Sql label) {
    BatchArrays.Shape arrays = form.arrays;
    boolean impatient = form.commits() && arrays == null && !form.piped;
    Sql unchecked =
        impatient && plan.inserts()
            ? Sql.concat("CASE WHEN " + IMPATIENT + " THEN ", label, " END")
            : label;
    // A trigger that has been replaced could skip the row, and with it the check in RETURNING.
    Sql incoming = plan.isTriggered() ? checked(unchecked) : unchecked;
    Sql given = plan.inserts() ? Sql.of("excluded." + StoredLabel.COLUMN) : incoming;
    return plan.analysis()
        .render(
            new Rewrite() {
              @Override
              public Sql parameter(int number) {
                return arrays == null ? Sql.of("?", number) : arrays.element(number);
              }

              @Override
              public @Nullable Sql entries() {
                return arrays == null ? null : arrays.from(plan, COUNT);
              }

              @Override
              public @Nullable Sql rowFilter(Scan scan) {
                return impatient && !plan.inserts() ? Sql.of(IMPATIENT) : null;
              }

              @Override
              public List<Assignment> inserted() {
                return List.of(new Assignment(StoredLabel.COLUMN, incoming));
              }

              @Override
              public List<Assignment> updated() {
                return List.of(new Assignment(StoredLabel.COLUMN, raised(form, given)));
              }

              @Override
              public List<Sql> appended() {
                return List.of(returned(form, given));
              }
            });
  }

  /** The label in a SET clause. */
  private Sql raised(Form form, Sql given) {
    String join = plan.inserts() ? "pmesh.upserted(" : "pmesh.joined(";
    Sql label =
        write.changesKey()
            ? tombstones.move(alias, given)
            : Sql.concat(join + own() + ", ", given, ")");
    if (form.arrays != null && plan.inserts() && !write.changesKey()) {
      // It saves a quarter of what the guard adds to each row. For one row it would only add.
      label =
          Sql.concat("CASE " + own() + " WHEN ", given, " THEN " + own() + " ELSE ", label, " END");
    }
    if (form.hasKeys() && renamesRows()) {
      label = new WrittenKeys(plan.table()).noteFormer(alias, label);
    }
    Whose whose = form.spared;
    if (whose == null) {
      return label;
    }
    String id = alias + "." + Sql.quote(whose.column());
    Sql member = form.arrays == null ? Sql.of("?::int8", -2) : form.arrays.member();
    Sql isSpared =
        plan.inserts()
            ? Sql.of(id + " = excluded." + Sql.quote(whose.column()))
            : Sql.concat(member, " IS NULL OR " + whose.key(id, true) + " = ", member);
    // A row with no member may be given one.
    String ownerless = Strangers.assigns(plan, whose) ? id + " IS NULL" : "false";
    return Sql.concat(
        Sql.concat("CASE WHEN coalesce(", isSpared, ", " + ownerless + ") THEN ", label),
        Sql.concat(" ELSE ", Strangers.withMark(plan.table(), label), " END"));
  }

  private boolean renamesRows() {
    return write.changesKey() || (plan.updates() && write.table().primaryKey().isEmpty());
  }

  /** The guard's items in the RETURNING list. */
  private Sql returned(Form form, Sql given) {
    boolean buriesLater = plan.deletes() && isInBulk();
    Sql label =
        buriesLater ? Sql.of(own()) : plan.deletes() ? tombstones.bury(alias, given) : revived();
    if (plan.isSelfLabelled() && !plan.isBlind()) {
      // No probe follows, so this is all that a read of the row would find.
      label = Sql.concat(label, " || ',' || ", tombstones.beyondNow(alias));
    }
    if (form.commits() && form.arrays == null) {
      String position = form.sent == Sent.WITNESSED ? LastCommit.POSITION : "NULL";
      return Sql.concat(settled(checked(label)), ", (" + position + ")::text");
    }
    boolean fixed = form.sent == Sent.PIPELINED;
    String keys = new WrittenKeys(plan.table()).returned(alias, renamesRows(), fixed);
    return Sql.concat(
        checked(label),
        buriesLater ? tombstones.toBury(alias) : fixed ? "::name" : "",
        form.hasKeys() ? ", " + keys : "");
  }

  /** The row's label, after it has taken in the tombstone of a key that is new to it. */
  private Sql revived() {
    boolean mayMove = write.changesKey() && (write.newKey() == null || !write.newKey().isEmpty());
    if (write.table().primaryKey().isEmpty() || (!plan.inserts() && !mayMove)) {
      return Sql.of(own());
    }
    Sql revived = tombstones.revive(alias);
    KeyRange range = plan.range();
    Sql needless;
    if (isInBulk()) {
      needless = Sql.concat("(SELECT pmesh.outranks(" + plan.table().id() + ", ", LABEL, "))");
    } else if (!plan.inserts() && range != null && range.isSingleRow(write.table())) {
      // A row that still has the one key that was asked for has not moved.
      needless = range.predicate(alias);
    } else if (write.onConflict() == OnConflict.DO_UPDATE && !mayMove) {
      // An upsert leaves its lock on the rows that it updates, and those have no tombstone to take.
      return Sql.concat(
          "CASE WHEN " + alias + ".xmax = 0 THEN ", revived, " ELSE " + own() + " END");
    } else {
      return revived;
    }
    return Sql.concat("CASE WHEN ", needless, " THEN " + own() + " ELSE ", revived, " END");
  }

  private Sql checked(Sql label) {
    return Sql.concat("coalesce(" + plan.footprint().check() + ", ", label, ")");
  }

  private String own() {
    return alias + "." + StoredLabel.COLUMN;
  }
}
