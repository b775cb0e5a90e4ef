package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Expressions.Use;
import java.util.ArrayList;
import java.util.List;

/** The forms whose labels mostly go to whole tables. Their schemas have integers as keys. */
final class Ordinary {
  private Ordinary() {}

  /** What follows the columns of a partitioned table. */
  static String partitions(Relation table) {
    return " PARTITION BY RANGE (k); CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (MINVALUE) TO (3); CREATE TABLE @_rest PARTITION OF @ DEFAULT"
        .replace("@", table.name);
  }

  /** Keys and triggers, none of whose effects depends on the order of rows. */
  static List<String> features(Dice dice, Relation table, Relation other, boolean partitioned) {
    List<String> features = new ArrayList<>();
    if (!partitioned && dice.percent(40)) {
      features.add("ALTER TABLE @ ADD UNIQUE (w)");
    }
    if (!partitioned && other != table && other.key.equals(List.of("k")) && dice.percent(70)) {
      features.add(
          "ALTER TABLE @ ADD FOREIGN KEY "
              + dice.pick(
                  "(k) REFERENCES # ON DELETE CASCADE",
                  "(k) REFERENCES # ON DELETE CASCADE ON UPDATE CASCADE",
                  "(n) REFERENCES # ON DELETE CASCADE",
                  "(n) REFERENCES # ON DELETE SET NULL ON UPDATE SET NULL")
              + " NOT VALID");
    }
    String own = table.has("s") ? "s" : "w";
    String theirs = other.has("s") && dice.percent(40) ? "s" : "w";
    String[] trigger =
        dice.pick(
                "BEFORE UPDATE|NEW.w := left(NEW.w, 20) || '.'; RETURN NEW",
                "BEFORE UPDATE OF n|NEW.w := left(OLD." + own + ", 20) || NEW.k; RETURN NEW",
                "BEFORE UPDATE|IF length(OLD."
                    + own
                    + ") % 2 = 0 THEN RETURN NULL; END IF; RETURN NEW",
                "BEFORE DELETE|IF OLD.n = 2 THEN RAISE '%', OLD." + own + "; END IF; RETURN OLD",
                "BEFORE INSERT|SELECT left(max("
                    + theirs
                    + "), 20) || NEW.k INTO NEW.w FROM # WHERE k = NEW.n; RETURN NEW",
                "AFTER UPDATE|UPDATE # SET w = left(NEW."
                    + own
                    + ", 20) || k WHERE k = NEW.k; RETURN NULL",
                "AFTER DELETE|DELETE FROM # WHERE k = OLD.n; RETURN NULL",
                "AFTER INSERT|INSERT INTO # (k, n, w) VALUES (NEW.k, 1, NEW.w) ON CONFLICT DO NOTHING; RETURN NULL")
            .split("\\|", 2);
    if (other != table && !table.key.isEmpty() && dice.percent(60)) {
      features.add(
          "CREATE OR REPLACE FUNCTION on_@() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$; CREATE TRIGGER own %s ON @ FOR EACH ROW EXECUTE FUNCTION on_@()"
              .formatted(trigger[1], trigger[0]));
    }
    return features.stream().map(f -> f.replace("@", table.name).replace("#", other.name)).toList();
  }

  static String write(Draft draft, Relation table, Writes writes) {
    Queries parts = new Queries(draft, new Use("a", table));
    if (draft.dice.percent(50)) {
      return "WITH done AS (" + writes.simple() + " RETURNING n, w) TABLE done";
    }
    draft.traits.add(Trait.MOVES_ROWS);
    return parts.fill(
        "MERGE INTO <a> USING (SELECT <small> AS k, max(<text b>) AS w FROM <b> WHERE <where b>) s ON a.k = s.k"
            + " WHEN MATCHED AND a.n = <small> THEN DELETE WHEN MATCHED THEN UPDATE SET w = s.w"
            + " WHEN NOT MATCHED THEN INSERT (k, n, w) VALUES (s.k, 1, s.w)");
  }

  static Call uniqueLookup(Dice dice, Relation table) {
    return Call.of("SELECT k, n FROM " + table.name + " WHERE w = 'w" + dice.below(10) + "'");
  }

  static Call seeingLocks(Dice dice, Relation table) {
    return Call.of(
        dice.pick(
            "SELECT pg_try_advisory_xact_lock(1)",
            "SELECT k, n FROM " + table.name + " FOR UPDATE SKIP LOCKED"),
        Trait.WRITES);
  }
}
