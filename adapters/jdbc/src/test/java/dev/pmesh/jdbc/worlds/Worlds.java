package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.Server;
import dev.pmesh.jdbc.Traffic;
import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Scene.Actor;
import dev.pmesh.jdbc.worlds.Scene.Client;
import dev.pmesh.jdbc.worlds.Scene.Mode;
import dev.pmesh.jdbc.worlds.Scene.Step;
import dev.pmesh.testkit.TestMesh;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Plays events in both worlds, and keeps their open cells alike.
 *
 * <p>A block shows one bit, and rows that a write leaves alone keep their labels. So a write that
 * is blocked, fails or is secret in just one world would make open cells differ. It is undone in
 * both.
 */
final class Worlds implements AutoCloseable {
  static final String POLICY =
      Fixtures.CATEGORIES
          + """
          pure_functions: [twice]
          destinations:
            app:  {kind: service, carrier: true}
            ads:  {kind: service, purposes: [ads]}
            "t*": {kind: table, carrier: true}
          sources:
            job: []
          """
          + Schema.SOURCES;

  /** A commit took effect in only some of the databases, so the seed cannot go on. */
  static final class Parted extends Exception {}

  private final TestMesh mesh = TestMesh.start(POLICY, Duration.ofMinutes(10));
  private final List<World> worlds;
  private final Set<Client> writing = EnumSet.noneOf(Client.class);
  private Schema schema;
  private Tally tally;

  /** Whether the same cells are secret in both worlds. */
  private boolean mirrored;

  Worlds(Server server) throws SQLException {
    worlds = List.of(new World(server, mesh), new World(server, mesh));
  }

  Catalogue catalogue() throws SQLException {
    Actor actor = new Actor(Client.ADS, Mode.AUTO_COMMIT, "");
    World world = worlds.get(0);
    world.reset("CREATE TABLE t0 (k int)");
    return new Catalogue(
        world.twinOperator(), sql -> world.ask(actor, false, Call.of(sql)).is(Kind.REFUSED));
  }

  /** Under {@code purposes}, tables may hold the same, but their writes carry ceilings. */
  void begin(Schema next, boolean purposes, Tally counts) throws SQLException {
    schema = next;
    tally = counts;
    mirrored = schema.mirrored;
    String policy =
        purposes
            ? POLICY.replace("table, carrier: true", "table, purposes: [matchmaking]")
            : POLICY;
    // Where the same rows gain the secret, it stands for an opt-out, and they are left out.
    // No transfer is under way, so there is no acknowledgement to wait for.
    var unused = mesh.applyAsync((mirrored ? "opt_outs: [religion]\n" : "") + policy);
    for (int i = 0; i < 2; i++) {
      worlds.get(i).reset(schema.script(i));
    }
  }

  /** Gives whether the migration took effect. */
  boolean migrate(Migration migration) throws SQLException {
    for (String part : migration.sql().split("; COMMIT; ", -1)) {
      boolean accepted = true;
      for (World world : worlds) {
        try {
          world.operate("BEGIN");
          world.operate(part);
        } catch (SQLException refusedOrInvalid) {
          accepted = false;
        }
      }
      operate(accepted ? "COMMIT" : "ROLLBACK");
      if (!accepted) {
        return false;
      }
    }
    return true;
  }

  void play(Scene scene) throws SQLException, Finding, Parted {
    try {
      playOnce(scene);
    } catch (Finding finding) {
      if (!finding.mayBeOrder) {
        throw finding;
      }
      sortRows();
      tally.count(Tally.Note.REPLAYED);
      playOnce(scene);
    }
  }

  private void playOnce(Scene scene) throws SQLException, Finding, Parted {
    try {
      for (Step step : scene.steps()) {
        if (!perform(step) && step.calls().get(0).is(Trait.CREATES_TABLE)) {
          break;
        }
      }
    } finally {
      for (Client client : Client.values()) {
        rollBack(client);
      }
      if (scene.steps().get(0).calls().get(0).is(Trait.CREATES_TABLE)) {
        operate("DROP TABLE IF EXISTS t_copy");
      }
    }
  }

  /** Gives whether the step had the same effect on open cells in both worlds. */
  private boolean perform(Step step) throws SQLException, Finding, Parted {
    Actor actor = step.actor();
    Call call = step.calls().get(0);
    if (actor.mode() == Mode.AUTO_COMMIT && call.is(Trait.WRITES) && !step.secret()) {
      return rehearseAndWrite(step);
    }
    List<Answer> answers = run(step, true);
    boolean alike = wentAlike(step, answers);
    mirrored &= !(step.secret() && isUneven(answers));
    if (call.equals(Call.COMMIT) && writing.contains(actor.client()) && isUneven(answers)) {
      throw new Parted();
    }
    if (!alike || call.endsTransaction()) {
      rollBack(actor.client());
    } else if (call.is(Trait.WRITES) && !step.secret()) {
      writing.add(actor.client());
    }
    return alike;
  }

  /** A write that commits by itself cannot be undone, so it is first tried in a transaction. */
  private boolean rehearseAndWrite(Step step) throws SQLException, Finding, Parted {
    Actor trying = step.actor().in(Mode.READ_COMMITTED);
    List<Answer> rehearsal = run(new Step(trying, false, step.calls()), true);
    boolean alike = wentAlike(step, rehearsal);
    if (alike) {
      List<Answer> checks = new ArrayList<>();
      for (World world : worlds) {
        checks.add(world.askPlain(trying, Call.of("SET CONSTRAINTS ALL IMMEDIATE"), false));
      }
      alike = !isUneven(checks);
    }
    rollBack(trying.client());
    if (!alike && rehearsal.stream().anyMatch(answer -> answer.is(Kind.ANSWERED))) {
      return false;
    }
    List<Answer> answers = run(step, false);
    if (!wentAlike(step, answers) && answers.stream().anyMatch(each -> each.is(Kind.ANSWERED))) {
      throw new Parted();
    }
    return alike;
  }

  private boolean wentAlike(Step step, List<Answer> answers) {
    if (!answers.stream().allMatch(answer -> answer.is(Kind.ANSWERED))) {
      return false;
    }
    Call call = step.calls().get(0);
    long secret = answers.stream().filter(Answer::secret).count();
    return step.secret()
        || !call.is(Trait.WRITES)
        || secret == 0
        || (secret == 2 && !call.is(Trait.MOVES_ROWS) && !mirrored);
  }

  private static boolean isLoneRead(Step step) {
    Call call = step.calls().get(0);
    return step.actor().mode() == Mode.AUTO_COMMIT
        && !call.is(Trait.WRITES)
        && !call.is(Trait.CREATES_TABLE);
  }

  private static boolean isUneven(List<Answer> answers) {
    return answers.get(0).is(Kind.ANSWERED) != answers.get(1).is(Kind.ANSWERED);
  }

  /** Runs a step in both worlds and their twins, and judges the answers. */
  private List<Answer> run(Step step, boolean counted) throws SQLException, Finding, Parted {
    List<Answer> answers = new ArrayList<>();
    Map<Integer, Answer> interludes = new TreeMap<>();
    for (int i = 0; i < 2; i++) {
      answers.add(ask(i, step, interludes));
      Oracle.checkAlone(step, answers.get(i));
    }
    boolean compared =
        !step.secret() && Oracle.checkWorlds(step, answers.get(0), answers.get(1), mirrored);
    if (counted && !step.calls().get(0).endsTransaction()) {
      tally.count(step, answers, compared);
    }
    // One twin is enough for an answer that both worlds gave, unless it leaves something behind.
    int twins = compared && isLoneRead(step) ? 1 : 2;
    for (int i = 0; i < twins; i++) {
      follow(worlds.get(i), step, step.calls().get(i), answers.get(i));
    }
    for (Map.Entry<Integer, Answer> ran : interludes.entrySet()) {
      Step other = step.meanwhile().orElseThrow();
      follow(worlds.get(ran.getKey()), other, other.calls().get(ran.getKey()), ran.getValue());
    }
    return answers;
  }

  private Answer ask(int index, Step step, Map<Integer, Answer> interludes) throws SQLException {
    World world = worlds.get(index);
    if (step.meanwhile().isEmpty()) {
      Call call = step.calls().get(index);
      try (Traffic traffic = new Traffic()) {
        Answer answer = world.ask(step.actor(), step.secret(), call);
        if (index == 0
            && step.actor().mode() == Mode.AUTO_COMMIT
            && answer.is(Kind.ANSWERED)
            && traffic.statements() == 1) {
          tally.count(call.is(Trait.WRITES) ? Tally.Note.WRITTEN_AT_ONCE : Tally.Note.READ_AT_ONCE);
        }
        return answer;
      }
    }
    return world.askAround(
        step.actor(),
        step.calls().get(index),
        () -> interludes.put(index, ask(index, step.meanwhile().get(), interludes)));
  }

  /** Has the twin do what the guard did. */
  private void follow(World world, Step step, Call call, Answer guarded)
      throws SQLException, Finding, Parted {
    boolean answered = guarded.is(Kind.ANSWERED);
    if (call.is(Trait.EXPLAINS)
        || !(answered || (guarded.is(Kind.FAILED) && !guarded.isConflict()))) {
      return;
    }
    Answer plain = world.askPlain(step.actor(), call, answered);
    // A subquery has no key that its other columns depend on.
    boolean lacksKey = !step.actor().permittedRows().isEmpty() && plain.state().equals("42803");
    if (!lacksKey && !plain.is(Kind.INTERRUPTED)) {
      Oracle.checkAgainstPlain(step, call, guarded, plain);
    }

    if (answered
        && !step.actor().permittedRows().isEmpty()
        && !call.endsTransaction()
        && !call.is(Trait.SUMS_UP)) {
      Oracle.checkPartOf(step, guarded, Answer.plain(call, world.twinOperator()));
    }
    if (answered && !plain.is(Kind.ANSWERED) && !isLoneRead(step) && !lacksKey) {
      throw new Parted();
    }
  }

  private void rollBack(Client client) throws SQLException {
    writing.remove(client);
    for (World world : worlds) {
      world.rollBack(client);
    }
  }

  /** Gives all four databases the same order of rows on disk, and no dead ones. */
  private void sortRows() throws SQLException {
    // A rebuilt key makes every read carry the tombstones, which the worlds do not share.
    mirrored = false;
    for (Relation table : schema.tables) {
      operate(
          "CREATE INDEX sorted ON %1$s (k, n, left(w, 99)); CLUSTER %1$s USING sorted; DROP INDEX sorted"
              .formatted(table.name));
    }
  }

  private void operate(String sql) throws SQLException {
    for (World world : worlds) {
      world.operate(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    for (World world : worlds) {
      world.close();
    }
    mesh.close();
  }
}
