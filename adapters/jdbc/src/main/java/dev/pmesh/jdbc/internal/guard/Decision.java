package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.check.GivenValues;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Whether a transaction's writes stand is its caller's decision, and can tell of all that the
 * caller has read by then. This keeps track of the written rows, and of the label that they lack.
 */
final class Decision {
  private final GivenValues given;
  private final List<Written> written = new ArrayList<>();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Zone> users = new ArrayList<>();

  /** What was known when the last statement began that found the transaction in order. */
  private Label beforeFailure = Label.PUBLIC;

  /** That statement's zone. */
  private @Nullable Zone lastUser;

  Decision(GivenValues given) {
    this.given = given;
  }

  /**
   * Rows whose fate tells of more than their labels say.
   *
   * @param keys a JSON array of {@code WrittenKeys}, or null if some are not known
   * @param undone whether a rollback to a savepoint has already taken the writes back
   */
  record Debt(Input table, Label label, @Nullable String keys, boolean undone, Extent extent) {
    /**
     * What a write left alone has its label, unless that was undone. No savepoint undoes a table's.
     */
    boolean isDueAtCommit() {
      return extent == Extent.WRITTEN
          || extent == Extent.ANY_ROW
          || (undone && extent == Extent.LEFT_ALONE);
    }
  }

  /** Whom a debt is owed. */
  enum Extent {
    WRITTEN,
    LEFT_ALONE,
    TABLE,
    /** The table, for rows that an {@link Untraced} statement wrote. */
    ANY_ROW
  }

  private record Savepoint(Object name, int writes) {}

  /** Rows of one table that one zone wrote under one label. */
  private static final class Written {
    final Input table;
    final Label covered;
    final Author author;

    /** The sources of the values that their own statements gave them. */
    final Label given;

    final StringBuilder keys = new StringBuilder();
    boolean unknown;
    boolean anyRow;

    /** The keys that these writes left alone, by the label of what chose so. */
    final Map<Label, StringJoiner> leftAlone = new LinkedHashMap<>();

    /** The same where that could be any row. */
    Label ofTable = Label.PUBLIC;

    /** The label under which a rollback to a savepoint undid them. */
    @Nullable Label undone;

    Written(Input table, Label covered, Author author, Label given) {
      this.table = table;
      this.covered = covered;
      this.author = author;
      this.given = given;
    }

    /**
     * What their fate can tell of a zone's label. That leaves out what the writer has from these
     * very writes, or setting one column would close the others.
     */
    Label tell(@Nullable Zone zone, Label label) {
      if (zone != author.zone() || covered.covers(given)) {
        return label;
      }
      Label learnt = author.zone().learnt();
      return label.covers(learnt)
              && learnt.join(covered).join(given).covers(label.apartFromConsent())
          ? learnt.join(author.label())
          : label;
    }
  }

  /** Call before each statement of a transaction that has not failed. */
  void noteStatement() {
    Zone zone = Zone.find().orElse(null);
    if (zone != null && (users.isEmpty() || users.get(users.size() - 1) != zone)) {
      users.add(zone);
    }
    beforeFailure = zone != null ? zone.label() : known();
    lastUser = zone;
  }

  /**
   * Call once a write's result has joined its zone.
   *
   * @param held what each of these rows holds at least
   * @param keys with commas between, or null if they are not known
   */
  void wrote(Gate gate, Input table, Label held, @Nullable String keys) {
    if (keys == null || !keys.isEmpty()) {
      Written last = latest(table, table.held(gate.policy(), held), gate.zone());
      last.unknown |= keys == null;
      if (keys != null) {
        last.keys.append(last.keys.isEmpty() ? "" : ",").append(keys);
      }
    }
  }

  /**
   * The same for {@code Leftovers}. A rollback that labelled only the written rows would tell which
   * were chosen.
   *
   * @param keys null if the table must stand in for them
   */
  void leftAlone(Gate gate, Input table, Label held, Label grounds, @Nullable String keys) {
    Written last = latest(table, table.held(gate.policy(), held), gate.zone());
    StringJoiner known = last.leftAlone.computeIfAbsent(grounds, first -> new StringJoiner(","));
    if (keys == null) {
      last.ofTable = last.ofTable.join(grounds);
    } else if (!keys.isEmpty()) {
      known.add(keys);
    }
  }

  void wroteAnyRow(Input table, Label covered, Zone zone) {
    Written last = latest(table, covered, zone);
    last.anyRow = true;
  }

  /** A JSON array of all that was written to a table, or null if that is not known. */
  @Nullable String keysOf(Table table) {
    List<Written> all = written.stream().filter(w -> w.table.table().id() == table.id()).toList();
    StringJoiner keys = new StringJoiner(",", "[", "]");
    all.stream().filter(w -> !w.keys.isEmpty()).forEach(w -> keys.add(w.keys));
    return all.stream().anyMatch(w -> w.unknown) ? null : keys.toString();
  }

  private Written latest(Input table, Label covered, Zone zone) {
    Author author = new Author(zone, zone.label());
    Written last = written.size() > lastSavepoint() ? written.get(written.size() - 1) : null;
    if (last == null
        || !last.table.equals(table)
        || last.undone != null
        || !last.covered.equals(covered)
        || !last.author.equals(author)
        || !last.given.equals(given.sources())) {
      last = new Written(table, covered, author, given.sources());
      written.add(last);
    }
    return last;
  }

  /** Call after SAVEPOINT, RELEASE or ROLLBACK TO has run. */
  void noteControl(String statement, boolean hadFailed) {
    Tokens tokens = Script.splitNative(statement).get(0);
    String name = tokens.name(tokens.size() - 1);
    if (tokens.is(0, "savepoint")) {
      save(name);
    } else if (tokens.is(0, "release")) {
      release(name);
    } else {
      undo(name, hadFailed);
    }
  }

  void save(Object name) {
    savepoints.add(new Savepoint(name, written.size()));
  }

  void release(Object name) {
    int at = find(name);
    if (at >= 0) {
      savepoints.subList(at, savepoints.size()).clear();
    }
  }

  /** The undone rows get their labels when the transaction ends, whichever way it does. */
  void undo(Object name, boolean hadFailed) {
    int at = find(name);
    Label known = known();
    for (int i = at < 0 ? written.size() : savepoints.get(at).writes; i < written.size(); i++) {
      written.get(i).undone = deciding(i, known, hadFailed);
    }
    if (at >= 0) {
      savepoints.subList(at + 1, savepoints.size()).clear();
    }
  }

  /** What ending the transaction now would owe. It is empty unless a label rose since a write. */
  List<Debt> debts(boolean hasFailed) {
    if (written.isEmpty()) {
      return List.of();
    }
    List<Debt> debts = new ArrayList<>();
    Label known = known();
    for (int i = 0; i < written.size(); i++) {
      Written rows = written.get(i);
      Label label = deciding(i, known, hasFailed);
      if (!rows.covered.anonymous().covers(label.anonymous())) {
        owe(rows, label, debts);
      }
    }
    return debts;
  }

  private static void owe(Written rows, Label deciding, List<Debt> debts) {
    boolean undone = rows.undone != null;
    if (rows.anyRow) {
      debts.add(new Debt(rows.table, deciding, "", undone, Extent.ANY_ROW));
    }
    if (!rows.ofTable.equals(Label.PUBLIC)) {
      debts.add(new Debt(rows.table, rows.ofTable, "", undone, Extent.TABLE));
    }
    rows.leftAlone.forEach(
        (grounds, keys) -> {
          if (keys.length() > 0) {
            debts.add(new Debt(rows.table, grounds, keys.toString(), undone, Extent.LEFT_ALONE));
          }
        });
    if (rows.unknown || !rows.keys.isEmpty()) {
      // The zone that decides need not be the one that chose.
      Label label = rows.leftAlone.keySet().stream().reduce(deciding, Label::join);
      String keys = rows.unknown ? null : rows.keys.toString();
      debts.add(new Debt(rows.table, label, keys, undone, Extent.WRITTEN));
    }
  }

  void forget() {
    written.clear();
    savepoints.clear();
    users.clear();
  }

  private Label deciding(int index, Label known, boolean hasFailed) {
    Written rows = written.get(index);
    if (rows.undone != null) {
      return rows.undone;
    }
    // Once a statement has failed, nothing that is read later can save these rows.
    if (hasFailed && index >= lastSavepoint()) {
      return rows.tell(lastUser, beforeFailure);
    }
    // The writer may have left the end to another zone, after it had read more.
    Label writer = rows.tell(rows.author.zone(), rows.author.zone().label());
    Label caller = rows.tell(Zone.find().orElse(users.size() == 1 ? users.get(0) : null), known);
    return writer.equals(rows.author.label()) ? caller : caller.join(writer);
  }

  /** What the caller knows. Code in no zone acts for all the zones that used the transaction. */
  private Label known() {
    Zone zone = Zone.find().orElse(null);
    return zone != null ? zone.label() : Label.joinAll(users.stream().map(Zone::label).toList());
  }

  private int lastSavepoint() {
    return savepoints.isEmpty() ? 0 : savepoints.get(savepoints.size() - 1).writes;
  }

  private int find(Object name) {
    int at = savepoints.size() - 1;
    while (at >= 0 && !savepoints.get(at).name.equals(name)) {
      at--;
    }
    return at;
  }
}
