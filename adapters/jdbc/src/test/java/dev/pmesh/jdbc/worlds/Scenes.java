package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Draft.Focus;
import dev.pmesh.jdbc.worlds.Expressions.Use;
import dev.pmesh.jdbc.worlds.Scene.Actor;
import dev.pmesh.jdbc.worlds.Scene.Client;
import dev.pmesh.jdbc.worlds.Scene.Mode;
import dev.pmesh.jdbc.worlds.Scene.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Invents one seed's history. */
final class Scenes {
  private static final int EVENTS_PER_TABLE = 28;
  private static final int QUIET_EVENTS = 3;

  private static final List<Mode> TRANSACTIONS =
      List.of(Mode.READ_COMMITTED, Mode.REPEATABLE_READ, Mode.SERIALIZABLE);

  private static final Pattern WRITTEN =
      Pattern.compile("(?:INSERT INTO|UPDATE|DELETE FROM) (t\\d+)");

  /** Forms that must go on leaving rows out, which few of the random queries have. */
  private static final List<String> MONOTONE =
      List.of(
          "SELECT a.w FROM @ a WHERE a.n IN (SELECT b.n + 1 FROM @ b)",
          "SELECT a.w FROM @ a WHERE EXISTS (SELECT FROM @ b WHERE b.n < a.n)",
          "SELECT n FROM @ INTERSECT SELECT n + 1 FROM @");

  enum Rival {
    OPEN,
    SECRET_READER,
    SECRET_WRITER
  }

  private final Dice dice;
  private final Schema schema;
  private final Catalogue catalogue;
  private final boolean byKey;

  /** The queries of this focus, which come back after the data has changed under their plans. */
  private final List<Supplier<Call>> habits = new ArrayList<>();

  private List<Step> steps = new ArrayList<>();
  private Focus focus;
  private int events;

  /** Whether the table in focus may get secret writes. If not, its errors and scans stay open. */
  private boolean confiding;

  private boolean holdsSecrets;

  Scenes(Dice dice, Schema schema, Catalogue catalogue, boolean byKey) {
    this.byKey = byKey;
    this.dice = dice;
    this.schema = schema;
    this.catalogue = catalogue;
  }

  boolean hasNext() {
    return events < Schema.TABLES * EVENTS_PER_TABLE;
  }

  /** Each table in turn has a quiet time, meets the secret, is used, and is then read whole. */
  Event next() {
    int age = events % EVENTS_PER_TABLE;
    if (age == 0) {
      focusOn(schema.tables.get(events / EVENTS_PER_TABLE));
    }
    events++;
    steps = new ArrayList<>();
    if (age == EVENTS_PER_TABLE - 1) {
      inventory();
    } else if (age == EVENTS_PER_TABLE * 2 / 3 && !schema.mirrored && dice.percent(40)) {
      habits.clear();
      return Migration.generate(dice, schema, focus.table());
    } else if (age == 0 && schema.mirrored) {
      mirroredSecrets();
    } else if (age == QUIET_EVENTS - 2) {
      interleaved(Rival.OPEN);
    } else if (age == QUIET_EVENTS - 1 && !schema.mirrored && dice.percent(45)) {
      interleaved(Rival.SECRET_READER);
    } else if (age == QUIET_EVENTS && !schema.mirrored && confiding && dice.percent(55)) {
      interleaved(Rival.SECRET_WRITER);
    } else if (age == QUIET_EVENTS + 1 && confiding) {
      firstSecret();
    } else if (age == QUIET_EVENTS + 2 && confiding) {
      probes();
    } else if (byKey && dice.percent(85)) {
      byKey(age > QUIET_EVENTS);
    } else if (schema.ordinary && dice.percent(50)) {
      ordinary(age > QUIET_EVENTS && confiding);
    } else {
      everyday(age > QUIET_EVENTS);
    }
    return new Scene(steps);
  }

  private void focusOn(Relation table) {
    int place = dice.percent(60) ? dice.from(table.typeOf("k").confusablePlaces()) : dice.below(7);
    boolean stays = focus != null && dice.percent(30);
    focus = new Focus(table, schema.partner(table), stays ? focus.place() : place);
    habits.clear();
    confiding = schema.mirrored || dice.percent(table.has("s") ? 30 : 85);
    holdsSecrets = false;
  }

  private void firstSecret() {
    if (!schema.mirrored && dice.percent(20)) {
      streamed();
      return;
    }
    boolean alone = schema.mirrored || dice.percent(70);
    Actor actor = new Actor(carrier(), alone ? Mode.AUTO_COMMIT : dice.from(TRANSACTIONS), "");
    if (!alone) {
      steps.add(Step.open(actor, query(100)));
    }
    secretWrite(actor);
    if (!alone) {
      steps.add(Step.open(actor, query(100)));
      steps.add(Step.open(actor, Call.of("SELECT n, w FROM " + focus.table().name)));
    }
    end(actor, Call.COMMIT);
  }

  /** While the secret is fresh, asks for its key and its neighbour in every odd way. */
  private void probes() {
    Actor actor = new Actor(Client.ADS, Mode.AUTO_COMMIT, "");
    // A key of an odd type takes the high-water label, so few of these will be answered.
    boolean confusable =
        !schema.mirrored && focus.table().typeOf("k").confusablePlaces().contains(focus.place());
    for (int i = confusable ? 14 : 0; i > 0; i--) {
      Draft draft = draft(0).withOddKeys();
      steps.add(
          Step.open(
              actor, draft.call(new Queries(draft, new Use("a", focus.table())).lookup(), 1)));
    }
    boolean unlike = focus.table().typeOf("k") != focus.partner().typeOf("k");
    for (int i = unlike ? 8 : 2; i > 0; i--) {
      Draft draft = draft(100);
      List<Relation> pair = List.of(focus.table(), focus.partner());
      int first = dice.below(2);
      Queries queries =
          new Queries(draft, new Use("a", pair.get(first)), new Use("b", pair.get(1 - first)));
      steps.add(Step.open(actor, draft.call(queries.keyJoin(), 1)));
    }
  }

  /** A write of one key and lookups near it, each of which the guard may send as one statement. */
  private void byKey(boolean secrets) {
    if (secrets && confiding && dice.percent(15)) {
      secretWrite(new Actor(carrier(), Mode.AUTO_COMMIT, ""));
    } else {
      Draft draft = draft(85);
      String write = new Writes(draft, focus.table(), () -> "w" + dice.below(30)).ofOneKey();
      steps.add(Step.open(new Actor(reader(), Mode.AUTO_COMMIT, ""), draft.call(write, 1)));
    }
    for (int i = 0; i < 2; i++) {
      Draft draft = draft(85);
      String lookup =
          new Queries(draft, new Use("a", focus.table()))
              .fill("SELECT a.n, a.w FROM <a> WHERE <key a>");
      steps.add(Step.open(new Actor(reader(), Mode.AUTO_COMMIT, ""), draft.call(lookup, 1)));
    }
  }

  /** A write that may reach the other table, and lookups in both. */
  private void ordinary(boolean secrets) {
    Relation table = contended(50);
    Draft draft = draft(85);
    Writes writes = new Writes(draft, table, () -> "w" + dice.below(30));
    Call write =
        draft.call(
            dice.percent(25)
                ? Ordinary.write(draft, table, writes)
                : dice.percent(70) ? writes.simple() : writes.any(),
            1);
    if (secrets && dice.percent(15)) {
      secretWrite(new Actor(carrier(), Mode.AUTO_COMMIT, ""));
    } else {
      steps.add(Step.open(new Actor(reader(), Mode.AUTO_COMMIT, ""), write));
    }
    Actor ads = new Actor(Client.ADS, Mode.AUTO_COMMIT, "");
    for (Relation each : List.of(focus.table(), focus.partner())) {
      steps.add(Step.open(ads, Ordinary.uniqueLookup(dice, each)));
      Draft lookup = draft(100);
      steps.add(
          Step.open(
              ads,
              lookup.call(
                  new Queries(lookup, new Use("a", each))
                      .fill("SELECT a.n, a.w FROM <a> WHERE <key a>"),
                  1)));
    }
  }

  private void everyday(boolean secrets) {
    int kind = dice.below(100);
    if (kind < 2 && secrets && !schema.mirrored) {
      interleaved(confiding ? dice.from(List.of(Rival.values())) : Rival.OPEN);
    } else if (kind < 5 && secrets && confiding) {
      secretWrite(new Actor(carrier(), Mode.AUTO_COMMIT, ""));
    } else if (kind < 12) {
      transaction(secrets && !schema.mirrored && confiding);
    } else if (kind < 34 || (kind > 80 && !confiding)) {
      steps.add(Step.open(new Actor(reader(), Mode.AUTO_COMMIT, ""), write()));
    } else if (kind < 41 || (kind < 80 && schema.mirrored)) {
      queries(new Actor(Client.ADS, anyMode(), permittedRows()));
    } else if (kind == 80) {
      rarity();
    } else {
      queries(new Actor(reader(), anyMode(), ""));
    }
  }

  /** Looks up every key of the table, and compares all that it holds with its twin. */
  private void inventory() {
    Relation table = focus.table();
    Type type = table.typeOf("k");
    String sql = "SELECT " + Relation.names(table.open()) + " FROM " + table.name + " WHERE k = ?";
    for (String key : type.samples()) {
      List<Argument> arguments = List.of(new Argument(Argument.usual(type), type, key));
      Call lookup = new Call(sql, List.of(arguments), Set.of(), 0);
      steps.add(Step.open(new Actor(Client.ADS, Mode.AUTO_COMMIT, ""), lookup));
    }
    Actor omitting = new Actor(Client.ADS, Mode.AUTO_COMMIT, permittedRows());
    for (String form : MONOTONE) {
      steps.add(Step.open(omitting, Call.of(form.replace("@", table.name))));
    }
    steps.add(
        Step.open(new Actor(Client.APP, Mode.AUTO_COMMIT, ""), Call.of("TABLE " + table.name)));
  }

  /** Sometimes the same text often enough for the driver and the server to prepare it. */
  private void queries(Actor actor) {
    boolean again = !habits.isEmpty() && dice.percent(25);
    if (!again) {
      Draft draft = draft(30);
      String text = new Queries(draft).query();
      habits.add(() -> draft.call(text, 1));
    }
    Supplier<Call> query = again ? dice.from(habits) : habits.get(habits.size() - 1);
    Call first = query.get();
    steps.add(Step.open(actor, first));
    for (int i = !first.entries().get(0).isEmpty() && dice.percent(30) ? dice.below(12) : 0;
        i > 0;
        i--) {
      steps.add(Step.open(actor, query.get()));
    }
    end(actor, Call.COMMIT);
  }

  /** A secret write commits while a result is being fetched. */
  private void streamed() {
    Actor actor = new Actor(reader(), Mode.READ_COMMITTED, "");
    secretWrite(new Actor(Client.SECOND_APP, Mode.AUTO_COMMIT, ""));
    Step write = steps.remove(steps.size() - 1);
    Draft draft = draft(100);
    Queries queries = new Queries(draft, new Use("a", focus.table()));
    Call call = draft.call(queries.streamed(), 1).rowByRow();
    steps.add(new Step(actor, false, List.of(call, call), Optional.of(write)));
    end(actor, Call.ROLLBACK);
  }

  private void rarity() {
    Actor actor = new Actor(reader(), Mode.AUTO_COMMIT, "");
    Draft draft = draft(100);
    boolean ofView = !schema.views.isEmpty() && dice.percent(25);
    Queries queries =
        ofView ? new Queries(draft, new Use("a", dice.from(schema.views))) : new Queries(draft);
    if (!ofView && dice.percent(75)) {
      draft.traits.addAll(Set.of(Trait.EXPLAINS, Trait.ORDERED));
      String query = queries.fill("SELECT a.n FROM <a> WHERE <test a>");
      steps.add(Step.open(actor, draft.call("EXPLAIN " + query, 1)));
    } else {
      draft.traits.add(Trait.CREATES_TABLE);
      String query = queries.fill("SELECT a.n, <text a> AS w FROM <a> WHERE <where a>");
      steps.add(Step.open(actor, draft.call("CREATE TABLE t_copy AS " + query, 1)));
      steps.add(Step.open(new Actor(Client.ADS, Mode.AUTO_COMMIT, ""), Call.of("TABLE t_copy")));
    }
  }

  /** One connection, on which a carrier's zones with and without the secret may take turns. */
  private void transaction(boolean secrets) {
    Actor actor = new Actor(reader(), dice.from(TRANSACTIONS), "");
    boolean saved = false;
    for (int i = 2 + dice.below(4); i > 0; i--) {
      if (actor.client() != Client.ADS && secrets && dice.percent(15)) {
        secretWrite(actor);
      } else if (dice.percent(12)) {
        steps.add(Step.open(actor, Call.of(saved ? "ROLLBACK TO SAVEPOINT p" : "SAVEPOINT p")));
        saved = !saved;
      } else {
        steps.add(Step.open(actor, statement()));
      }
    }
    if (actor.client() != Client.ADS && secrets && dice.percent(25)) {
      // The secret decides whether the open writes stand.
      secretly(actor, world -> world == 0 ? Call.COMMIT : Call.ROLLBACK);
    } else {
      end(actor, dice.percent(70) ? Call.COMMIT : Call.ROLLBACK);
    }
  }

  /** Two transactions contend for one key of each table. */
  private void interleaved(Rival rival) {
    boolean secret = rival != Rival.OPEN;
    // Which of two open transactions fails to serialize depends on the plans.
    Mode mode = dice.from(secret ? TRANSACTIONS : TRANSACTIONS.subList(0, 2));
    Actor first = new Actor(reader(), mode, "");
    Actor second = new Actor(Client.SECOND_APP, mode, "");
    // One world lacks the secret transaction, so that the other's conflicts stand out.
    int idle = dice.below(2);
    for (int turn = 0; turn < 2; turn++) {
      if (turn > 0 || dice.percent(60)) {
        steps.add(Step.open(first, contending()));
      }
      for (int i = 1 + dice.below(2); i > 0; i--) {
        Call call =
            switch (rival) {
              case OPEN -> contending();
              case SECRET_READER -> contendingRead(mode == Mode.SERIALIZABLE ? 30 : 100);
              case SECRET_WRITER -> contendingWrite(80);
            };
        if (!secret) {
          steps.add(Step.open(second, call));
        } else {
          Call nothing = idleBeside(call);
          secretly(second, world -> world == idle ? nothing : call);
        }
      }
      if (turn > 0 || dice.percent(50)) {
        if (turn > 0) {
          steps.add(Step.open(first, contending()));
        }
        Call last = dice.percent(75) ? Call.COMMIT : Call.ROLLBACK;
        steps.add(new Step(second, secret, List.of(last, last)));
      }
    }
    steps.add(Step.open(first, contending()));
    end(first, Call.COMMIT);
  }

  private Call contending() {
    if (schema.ordinary && dice.percent(30)) {
      return Ordinary.seeingLocks(dice, focus.table());
    }
    return dice.percent(40) ? contendingWrite(50) : contendingRead(70);
  }

  private Call contendingRead(int lockingShare) {
    if (schema.ordinary && dice.percent(15)) {
      return Ordinary.seeingLocks(dice, focus.table());
    }
    Draft draft = draft(100).onOneKey();
    Queries queries = new Queries(draft, new Use("a", contended(60)));
    return draft.call(dice.percent(lockingShare) ? queries.locking() : queries.lookup(), 1);
  }

  private Call contendingWrite(int focusShare) {
    Draft draft = draft(100).onOneKey();
    return draft.call(
        new Writes(draft, contended(focusShare), () -> "w" + dice.below(30)).simple(), 1);
  }

  private Relation contended(int focusShare) {
    return dice.percent(focusShare) ? focus.table() : focus.partner();
  }

  /**
   * Does nothing, but makes a table that the call writes count as secret. That a statement did not
   * fail has no label, so an open error in this world would differ from a success in the other.
   */
  private static Call idleBeside(Call call) {
    Matcher write = WRITTEN.matcher(call.sql());
    return write.lookingAt()
        ? Call.of(
            "INSERT INTO %s (n) SELECT n FROM %1$s WHERE false".formatted(write.group(1)),
            Trait.WRITES)
        : Call.of("SELECT 1");
  }

  private Call statement() {
    if (dice.percent(50)) {
      return write();
    }
    Draft draft = draft(70);
    return dice.percent(20) ? draft.call(new Queries(draft).locking(), 1) : query(70);
  }

  private Call query(int tameness) {
    Draft draft = draft(tameness);
    return draft.call(new Queries(draft).query(), 1);
  }

  private Call write() {
    Draft draft = draft(50);
    Relation table = contended(75);
    Writes writes = new Writes(draft, table, () -> "w" + dice.below(30));
    String text = writes.any();
    // Undoing a batch labels the entries before the first that met a secret, which may be in one
    // world.
    if (text.contains("«") && !schema.mirrored && dice.percent(25)) {
      return draft.call(text, 2 + dice.below(3));
    }
    // Beside another table, the driver's bare names are ambiguous, and * shows any row that
    // matched.
    boolean joins = text.matches("(?s)(UPDATE.*FROM|DELETE.*USING).*");
    if (dice.percent(5) && !joins) {
      draft.traits.add(Trait.GENERATED_KEYS);
      return draft.call(text, 1);
    }
    return draft.call(
        text
            + (dice.percent(draft.traits.contains(Trait.MOVES_ROWS) ? 60 : 30)
                ? writes.returning(joins)
                : ""),
        1);
  }

  private void secretWrite(Actor actor) {
    Relation table = focus.table();
    int place = draft(100).place();
    List<Call> calls = new ArrayList<>();
    for (int world = 0; world < 2; world++) {
      Draft draft = draft(100);
      String canary = schema.canary(world);
      Writes writes = new Writes(draft, table, () -> canary + dice.below(10));
      String text =
          schema.mirrored
              ? writes.upsert(place)
              : dice.percent(80) ? writes.simple() : writes.any();
      calls.add(
          draft.call(text, text.contains("«") && !schema.mirrored && dice.percent(10) ? 2 : 1));
    }
    Call nothing = idleBeside(calls.get(0));
    if (!holdsSecrets) {
      // The write itself may fail before it has raised the table's label.
      secretly(actor, world -> nothing);
      holdsSecrets = true;
    }
    // Where both worlds have a secret, a reader is blocked in both, and there is little to compare.
    if (!schema.mirrored && dice.percent(75)) {
      calls.set(dice.below(2), nothing);
    }
    secretly(actor, calls::get);
  }

  /**
   * The same key becomes secret in both worlds, and is then perhaps deleted. This comes before any
   * open delete: a key has one tombstone, and after both kinds it blocks permitted rows too.
   */
  private void mirroredSecrets() {
    Actor actor = new Actor(carrier(), Mode.AUTO_COMMIT, "");
    secretWrite(actor);
    String delete =
        "DELETE FROM " + focus.table().name + " WHERE w LIKE '" + Schema.CANARY + "%' AND ";
    secretly(actor, world -> Call.of(delete + dice.percent(50), Trait.WRITES));
  }

  private void secretly(Actor actor, IntFunction<Call> call) {
    steps.add(new Step(actor, true, IntStream.range(0, 2).mapToObj(call).toList()));
  }

  private void end(Actor actor, Call how) {
    if (actor.mode() != Mode.AUTO_COMMIT) {
      steps.add(Step.open(actor, how));
    }
  }

  private String permittedRows() {
    return schema.onlyRowsWhere(World.IS_PERMITTED);
  }

  private Draft draft(int tameness) {
    return new Draft(dice, schema, catalogue, focus, dice.percent(tameness));
  }

  private Client reader() {
    return dice.percent(55) ? Client.ADS : Client.APP;
  }

  private Client carrier() {
    return dice.percent(50) ? Client.APP : Client.SECOND_APP;
  }

  private Mode anyMode() {
    return dice.percent(80) ? Mode.AUTO_COMMIT : dice.from(TRANSACTIONS);
  }
}
