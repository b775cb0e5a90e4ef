package dev.pmesh.jdbc.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Draft.Focus;
import dev.pmesh.jdbc.worlds.Scene.Actor;
import dev.pmesh.jdbc.worlds.Scene.Client;
import dev.pmesh.jdbc.worlds.Scene.Mode;
import dev.pmesh.jdbc.worlds.Scene.Step;
import dev.pmesh.testkit.TestMesh;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The worlds differ in the rows of two members who have withdrawn from ads. */
class TwoWorldsOfConsentTest {
  private static final int SEEDS =
      Integer.parseInt(System.getenv().getOrDefault("PMESH_CONSENT_SEEDS", "1"));
  private static final int QUERIES_PER_TABLE = 40;
  private static final String POLICY =
      "consent: {ads: opt_out}\n"
          + IntStream.range(0, Schema.TABLES)
              .mapToObj("t%d: k"::formatted)
              .collect(Collectors.joining(", ", "subjects: {", "}\n"))
          + Worlds.POLICY;

  private int answered;
  private int narrowed;
  private int answeredWithNoList;

  @Test
  void adsGetsWhatPlainSqlGivesWithoutThemAndNoRowThatIsFalseOfOneWhomItCouldName()
      throws Exception {
    try (Campaign campaign = new Campaign();
        TestMesh mesh = TestMesh.start(POLICY, Duration.ofMinutes(10));
        World one = new World(campaign.server, mesh);
        World other = new World(campaign.server, mesh)) {
      mesh.withdraw(2, "ads");
      mesh.withdraw(3, "ads");
      for (int seed = 1; seed <= SEEDS; seed++) {
        Dice dice = new Dice(seed);
        Schema schema = new Schema(dice, true, false);
        one.reset(
            schema.script(0) + forEach(schema, "UPDATE @ SET w = 'canary' WHERE k IN (2, 3);"));
        other.reset(
            schema.script(0)
                + forEach(
                    schema, "DELETE FROM @ WHERE k = 2; UPDATE @ SET n = n + 1 WHERE k = 3;"));
        for (Relation table : schema.tables) {
          for (int i = 0; i < QUERIES_PER_TABLE; i++) {
            Focus focus = new Focus(table, schema.partner(table), dice.below(7));
            Draft draft = new Draft(dice, schema, campaign.catalogue, focus, dice.percent(60));
            Mode mode = dice.percent(70) ? Mode.AUTO_COMMIT : Mode.READ_COMMITTED;
            Call call = draft.call(new Queries(draft).query(), 1);
            int before = answered - answeredWithNoList;
            compare(one, other, schema, mode, call, false);
            compare(one, other, schema, mode, call.withSql(withListedRows(call.sql())), true);
            assertThat(answered - answeredWithNoList)
                .as("answered only with a list: " + call.sql())
                .isLessThanOrEqualTo(before);
          }
        }
      }
    }
    System.out.println(
        answered
            + " answered, "
            + narrowed
            + " of them with rows left out, and "
            + answeredWithNoList
            + " with no list");
    assertThat(answered).isGreaterThan(SEEDS * Schema.TABLES * QUERIES_PER_TABLE / 3);
    assertThat(narrowed).isGreaterThan(answered / 10);
    assertThat(answeredWithNoList).isGreaterThan(answered);
  }

  /** Such rows could name them, so that their own may be left out only where that adds none. */
  private static String withListedRows(String query) {
    Matcher with = Pattern.compile("(?i)\\s*WITH( RECURSIVE)? ").matcher(query);
    String listed = "listed (k) AS (VALUES (2))";
    return with.lookingAt()
        ? with.group() + listed + ", " + query.substring(with.end())
        : "WITH " + listed + " " + query;
  }

  private void compare(World one, World other, Schema schema, Mode mode, Call call, boolean listed)
      throws Exception {
    Step step = Step.open(new Actor(Client.ADS, mode, ""), call);
    Answer first = one.ask(step.actor(), false, call);
    Answer second = other.ask(step.actor(), false, call);
    one.rollBack(Client.ADS);
    other.rollBack(Client.ADS);
    Oracle.checkAlone(step, first);
    if (Oracle.checkWorlds(step, first, second, false) && first.is(Kind.ANSWERED)) {
      Actor without = new Actor(Client.ADS, mode, schema.onlyRowsWhere("k NOT IN (2, 3)"));
      Answer plain = one.askPlain(without, call, true);
      // A subquery has no key that its other columns depend on.
      if (!plain.state().equals("42803")) {
        Oracle.checkAgainstPlain(step, call, first, plain);
      }
      Answer whole = Answer.plain(call, one.twinOperator());
      if (listed && !call.is(Trait.SUMS_UP)) {
        Oracle.checkPartOf(step, first, whole);
      }
      if (!listed) {
        answeredWithNoList++;
        return;
      }
      answered++;
      narrowed += whole.lines().equals(first.lines()) ? 0 : 1;
    }
  }

  private static String forEach(Schema schema, String sql) {
    return schema.tables.stream().map(t -> sql.replace("@", t.name)).collect(Collectors.joining());
  }
}
