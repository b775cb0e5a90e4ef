package dev.pmesh.policy.internal.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StraySourcesTest {
  private static final String TEXT =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        members: {kind: table, carrier: true}
        planned: {kind: table, carrier: true}
        "t_*": {kind: table, carrier: true}
        events: {kind: topic, carrier: true}
        later: {kind: topic, carrier: true}
        "ev-*": {kind: topic, carrier: true}
        "net:members.faith:80": {kind: sink, purposes: [matchmaking]}
      sources:
        home: []
      """;
  private static final Policy BEFORE = Policy.EMPTY.next(TEXT);
  private static final List<Stock> STOCKS =
      List.of(
          new Stock(
              Qualifier.database("main"),
              Map.of(
                  "members", Set.of("id", "faith"),
                  "t_notes", Set.of("id", "text"),
                  "t_north.t_log1", Set.of("line"),
                  "believers", Set.of("creed"))),
          Stock.ofTopics(List.of("events", "ev-faiths")));

  private static final Set<Kind> KINDS = Set.of(Kind.TABLE, Kind.TOPIC);

  private static Policy with(String source) {
    return BEFORE.next(TEXT + "  '" + source + "': [religion]\n");
  }

  private static List<Warning> atApply(Policy after) {
    return StraySources.ofChange(BEFORE, after, STOCKS, KINDS);
  }

  @Test
  void aSourceThatCanMatchNoRequestIsCaught() {
    for (String slip :
        List.of(
            "PSOT /x",
            "POST,PUT /x",
            "events /x",
            "POST x",
            "POST a /x",
            "/x/:id",
            "/x?faith",
            "/%37")) {
      assertThat(atApply(with("route:" + slip))).as(slip).hasSize(1);
    }
    for (String sound : List.of("edit-faith", "post /x/{id}", "/**#faith", "/x/{id:a?}", "/x:do")) {
      assertThat(atApply(with("route:" + sound))).as(sound).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "members",
        "members.faith",
        "t_notes",
        "t_notes.text",
        "believers.creed",
        "events",
        "ev-faiths",
        "topic:events",
        "table:main/members.faith"
      })
  void anyOneMissingCharacterIsCaughtByApplyAndByEnrolment(String name) {
    assertThat(atApply(with(name))).isEmpty();
    assertThat(StraySources.among(with(name), STOCKS)).isEmpty();
    for (int i = 0; i < name.length(); i++) {
      String slip = name.substring(0, i) + name.substring(i + 1);
      assertThat(atApply(with(slip))).as(slip).singleElement().matches(found -> found.line() == 14);
      assertThat(StraySources.among(with(slip), STOCKS)).as(slip).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "users.faith",
        "members.religion",
        "Members.faith",
        "public.members.faith",
        "mebmers",
        "topic:members",
        "table:events",
        "table:other/members"
      })
  void soAreWrongTablesColumnsCasesAndKinds(String slip) {
    assertThat(atApply(with(slip))).hasSize(1);
    assertThat(StraySources.among(with(slip), STOCKS)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"route:edit-faith", "route:member", "later", "net:members.faith:80"})
  void routesPeersAndListedTopicsPass(String name) {
    assertThat(atApply(with(name))).isEmpty();
    assertThat(StraySources.among(with(name), STOCKS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t_orders", "t_orders.text", "t_north.t_log2"})
  void aTableThatOnlyAPrefixListsMayBeInADatabaseThatTheFirstPolicyAwaits(String name) {
    assertThat(StraySources.ofChange(BEFORE, with(name), List.of(), Set.of())).isEmpty();
    assertThat(StraySources.among(with(name), STOCKS)).isEmpty();
    assertThat(atApply(with(name))).singleElement().asString().contains("no enrolled database");
  }

  @ParameterizedTest
  @ValueSource(strings = {"congregation", "congregation.confession"})
  void aWhollyWrongBareNameIsRejectedEvenInTheFirstPolicy(String name) {
    assertThat(atApply(with(name))).singleElement().asString().contains("write route:" + name);
    assertThat(StraySources.ofChange(Policy.EMPTY, with(name), List.of(), Set.of())).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "table:congregation,TABLE",
    "t_orders,TABLE",
    "topic:prayers,TOPIC",
    "ev-prayers,TOPIC"
  })
  void oneOfAKnownKindIsFoundOnceItsStoresAreRegistered(String name, Kind kind) {
    assertThat(atApply(with(name))).hasSize(1);
    assertThat(StraySources.inForce(with(name), STOCKS, kind)).hasSize(1);
    assertThat(StraySources.inForce(with("edit-faith"), STOCKS, kind)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"planned", "planned.faith"})
  void anEntryOfItsOwnLetsNoNewSourceNameAnUnknownTable(String name) {
    assertThat(atApply(with(name))).hasSize(1);
    assertThat(StraySources.inForce(with(name), STOCKS, Kind.TABLE)).isEmpty();
  }

  @Test
  void aSlipThatIsInForceIsKeptAsAbsentAndHoldsUpNoOtherChange() {
    Policy slipped = with("members.fath");
    Policy same = slipped.next(TEXT + "  members.fath: [religion]\n  t_notes: [religion]\n");
    assertThat(StraySources.ofChange(slipped, same, STOCKS, KINDS)).isEmpty();

    Policy mended = slipped.next(TEXT + "  members.fath: {categories: [religion], absent: true}\n");
    assertThat(StraySources.among(Policy.decode(mended.encode()), STOCKS)).isEmpty();
    assertThat(mended.source("members.fath")).isEqualTo(slipped.source("members.fath"));
  }
}
