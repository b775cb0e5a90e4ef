package dev.pmesh.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.ReadBatch.Screened;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Screen;
import dev.pmesh.protocol.audit.FlowCount;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The adapters' interface by itself, with no agent on the class path. */
@Timeout(120)
class BoundaryTest {
  static {
    Agent.doWithout();
  }

  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: ["*"]}
        age: {owner: privacy, allow: ["*"]}
      combinations:
        - {all_of: [city, age], deny: [ads]}
      destinations:
        writer: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        banner: {kind: sink, purposes: [ads]}
        cache: {kind: table, carrier: true}
        other: {kind: table, carrier: true}
      """;
  private static final String CONSENT = POLICY + "consent: {ads: opt_out}\n";
  private static final Item ITEM = item("1", "value");

  @AutoClose private final TestMesh mesh = TestMesh.start(POLICY);
  private final Boundary writer = mesh.enforcer("writer").boundary();
  private final Boundary ads = mesh.enforcer("ads").boundary();
  private final Store written = writer.store("table:cache");
  private final Store read = ads.store("table:cache");
  private final ReadBatch batch = ads.newReadBatch();
  private final Label city = mesh.label("city");
  private final Label age = mesh.label("age");
  private final Label religion = mesh.label("religion");
  private final Zone reader = ads.open(Label.PUBLIC, "test");

  private static Item item(String key, String value) {
    return Item.of(key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
  }

  private Decision<Store.Write> prepare(Label label, Item item) {
    return written.prepare(writer.open(label, "test"), label, item);
  }

  private Screened screen(Item item, Label label) {
    return batch.screen(read, item, prepare(label, item).orThrow().seal(item)).orThrow();
  }

  private Label of(int member, Label label) {
    return label.about(mesh.policy().consent().of(member));
  }

  private static void assertRefused(Decision<?> decision, Reason reason) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            Decision.Refused.class, it -> assertThat(it.cause().reason()).isEqualTo(reason));
  }

  @Test
  void aLinkAllowsBlocksOrRefuses() {
    Link link = writer.link("ads");
    Zone zone = writer.open(religion, "test");
    assertThat(link.send(zone, city)).isInstanceOf(Decision.Allowed.class);
    assertThat(link.send(zone, religion)).isInstanceOf(Decision.Blocked.class);
    mesh.dropLeases();
    assertRefused(link.send(zone, city), Reason.NO_LEASE);
  }

  @Test
  void aBlockIsKnownAtOnceAndSettlesOnlyWithItsRecord() {
    mesh.stallAudit();
    Decision<Void> decision = ads.link("writer").receive(reader, "call", () -> religion);
    assertThat(decision).isInstanceOf(Decision.Blocked.class);
    assertThat(decision.denial().settled()).isNotDone();
    assertThat(reader.label()).isEqualTo(Label.PUBLIC);
    mesh.restoreAudit();
    assertThat(decision.denial().settled()).isDone();
  }

  @Test
  void anAllowedHopAllocatesNothing() {
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Link link = writer.link("ads");
    Link back = ads.link("writer");
    Zone zone = writer.open(city, "test");
    Supplier<Label> sealed = () -> city;
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < 1000; i++) {
        link.send(zone, city).orThrow();
        back.receive(reader, "call", sealed).orThrow();
      }
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(least).isLessThan(1000);
  }

  @Test
  void messagesShareAHandOverThatHoldsUpTheFence() {
    Zone zone = writer.open(city, "test");
    var aborted = new CompletableFuture<HandOver>();
    CompletableFuture<Void> fence;
    try (HandOver shared =
        writer.exit("banner").begin(zone, Label.PUBLIC, aborted::complete).orThrow()) {
      // More than can be in flight at once.
      IntStream.range(0, 5000).forEach(message -> shared.widen(zone, city).orThrow());
      assertThat(shared.fits(city)).isTrue();
      assertThat(shared.fits(age)).isFalse();
      assertThat(shared.widen(zone, age)).isInstanceOf(Decision.Blocked.class);
      fence =
          mesh.applyAsync(
              POLICY.replace(
                  "city: {owner: privacy, allow: [\"*\"]", "city: {owner: privacy, allow: []"));
      assertThat(shared.widen(zone, Label.PUBLIC).denial()).isNotNull();
      aborted.join();
      assertThat(fence).isNotDone();
    }
    fence.join();
  }

  @Test
  void aBatchJudgesALabelOnceAndCountsEachItem() {
    batch.refresh();
    List<Screened> items =
        IntStream.range(0, 100)
            .mapToObj(i -> screen(item("" + i, "v"), i % 3 == 0 ? Label.PUBLIC : city))
            .toList();
    assertThat(items.stream().distinct()).hasSize(2);
    assertThat(reader.label()).isEqualTo(Label.PUBLIC);
    batch.admit(reader, items).orThrow();
    assertThat(reader.label()).isEqualTo(city);
    mesh.enforcer("ads").close();
    assertThat(
            mesh.tallies().stream()
                .flatMap(tally -> tally.flows().stream())
                .filter(flow -> flow.destination().equals("ads"))
                .mapToLong(FlowCount::count)
                .sum())
        .isEqualTo(100);
  }

  @Test
  void aBatchAuditsEachForbiddenItem() {
    byte[] seal = prepare(religion, ITEM).orThrow().seal(ITEM);
    batch.refresh();
    assertThat(batch.screen(read, ITEM, seal)).isInstanceOf(Decision.Blocked.class);
    assertThat(batch.screen(read, ITEM, seal)).isInstanceOf(Decision.Blocked.class);
    batch.flush();
    assertThat(mesh.audit()).hasSize(2);
  }

  @Test
  void aBatchThatWasNeverRefreshedSaysSo() {
    assertThatThrownBy(() -> screen(ITEM, city)).hasMessageContaining("refresh");
  }

  @Test
  void aBatchIsBlockedIfItsJoinIsForbidden() {
    batch.refresh();
    List<Screened> items = List.of(screen(ITEM, city), screen(ITEM, age));
    assertThat(batch.fits(city.join(age))).isFalse();
    assertThat(batch.admit(reader, items)).isInstanceOf(Decision.Blocked.class);
    assertThat(reader.label()).isEqualTo(Label.PUBLIC);
    batch.admit(reader, items.subList(0, 1)).orThrow();
    assertThat(read.readLabelled(reader, ITEM, age)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void screeningDoesNotOutlastAVersionOrTheLease() {
    batch.refresh();
    List<Screened> items = List.of(screen(ITEM, city));
    mesh.dropLeases();
    assertRefused(batch.admit(reader, items), Reason.NO_LEASE);
    mesh.restoreLeases();
    assertThat(batch.stands(items)).isTrue();
    mesh.apply(POLICY.replace("allow: [\"*\"]", "allow: []"));
    assertRefused(batch.admit(reader, items), Reason.STALE_POLICY);
    assertThat(batch.refresh()).isTrue();
    assertThat(batch.screenLabelled(read, ITEM, city)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void screeningOutlastsOtherMembersChoicesButNotHers() {
    mesh.apply(CONSENT);
    batch.refresh();
    List<Screened> hers = List.of(screen(ITEM, of(1, city)));
    mesh.withdraw(2, "ads");
    assertThat(batch.stands(hers)).isTrue();
    mesh.withdraw(1, "ads");
    assertRefused(batch.admit(reader, hers), Reason.STALE_POLICY);
  }

  @Test
  void aScreenedAggregateStopsStandingAtItsMaxAgeThoughNobodyChooses() {
    mesh.apply(
        POLICY + "consent: {ads: {default: opt_out, max_age: 3s}}\nsubjects: {other: aggregates}");
    Store totals = ads.store("table:other");
    Screen consenting = mesh.policy().consent().screenFor(List.of("ads"));
    batch.refresh();
    List<Screened> hers = List.of(batch.screenLabelled(read, ITEM, of(1, city)).orThrow());
    List<Screened> total =
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInSameThread()
            .ignoreExceptions()
            .until(
                () ->
                    List.of(
                        batch
                            .screenLabelled(totals, ITEM, city.about(consenting.subjects()))
                            .orThrow()),
                batch::stands);
    await().atMost(Duration.ofMinutes(1)).until(() -> !batch.stands(total));
    assertThat(batch.stands(hers)).isTrue();
  }

  @Test
  void herOwnItemIsWrittenByHerChoiceNowAndNotByTheOneWhenItWasRead() {
    mesh.apply(
        CONSENT.replace(
                "cache: {kind: table, carrier: true}", "cache: {kind: table, purposes: [ads]}")
            + "subjects: {cache: key}\n");
    Label whileConsenting = of(1, city);
    mesh.withdraw(1, "ads");
    assertThat(prepare(whileConsenting, ITEM)).isInstanceOf(Decision.Blocked.class);
    Label whileWithdrawn = of(1, city);
    assertThat(prepare(of(2, city), ITEM)).isInstanceOf(Decision.Blocked.class);
    mesh.grant(1, "ads");
    prepare(whileWithdrawn, ITEM).orThrow();
  }

  @Test
  void anErasureStopsItemsThatSharedTheirScreeningWithARemoval() {
    mesh.apply(CONSENT);
    ReadBatch own = writer.newReadBatch();
    own.refresh();
    own.screenLabelled(written, item("1", null), of(1, city)).orThrow();
    List<Screened> value = List.of(own.screenLabelled(written, ITEM, of(1, city)).orThrow());
    mesh.erase(1);
    assertThat(own.stands(value)).isFalse();
    own.refresh();
    own.screenLabelled(written, item("1", null), of(1, city)).orThrow();
    assertThat(own.screenLabelled(written, ITEM, of(1, city))).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void aRemovalByAnotherMembersDataReachesNoPurposeUnderConsent() {
    mesh.apply(CONSENT + "subjects: {cache: key}\n");
    prepare(of(1, city), item("1", null)).orThrow();
    read.readAbsence(reader, item("1", null)).orThrow();
    prepare(of(2, city), item("1", null)).orThrow();
    assertThat(read.readAbsence(reader, item("1", null))).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void anErasedMembersItemCanBeRemovedFromAStoreThatNeedsHerConsent() {
    mesh.apply(
        CONSENT.replace(
                "cache: {kind: table, carrier: true}", "cache: {kind: table, purposes: [ads]}")
            + "subjects: {cache: key}\n");
    prepare(city, ITEM).orThrow();
    mesh.erase(1);
    assertThat(prepare(Label.PUBLIC, ITEM)).isInstanceOf(Decision.Blocked.class);
    prepare(Label.PUBLIC, item("1", null)).orThrow();
  }

  @Test
  void aWriteThatExpiresIsARemovalToo() {
    @SuppressWarnings("ArrayRecordComponent")
    record Expiring(byte[] key, byte[] value, boolean expires) implements Item {}
    prepare(religion, new Expiring(ITEM.key(), ITEM.value(), false)).orThrow();
    read.readAbsence(reader, item("1", null)).orThrow();
    prepare(religion, new Expiring(ITEM.key(), ITEM.value(), true)).orThrow();
    assertThat(read.readAbsence(reader, item("1", null))).isInstanceOf(Decision.Blocked.class);
    ads.store("table:other").readSummary(reader).orThrow();
  }

  @Test
  void storeWideLabelsFallOnlyWhenThePolicySaysThatTheStoreWasEmptied() {
    String once = POLICY.replace("cache: {", "cache: {emptied: 1, ");
    prepare(religion, item("1", null)).orThrow();
    mesh.apply(once);
    read.readSummary(reader).orThrow();
    prepare(religion, item("1", null)).orThrow();
    assertThat(read.readAbsence(reader, item("1", null))).isInstanceOf(Decision.Blocked.class);
    mesh.apply(POLICY.replace("cache: {", "cache: {emptied: 2, "));
    read.readAbsence(reader, item("1", null)).orThrow();
    mesh.apply(once);
    assertThat(read.readSummary(reader)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void afterARestoreOfTheRootsAStoreMayHoldAnythingUntilItIsEmptied() {
    mesh.backUpControl();
    mesh.restoreControl(POLICY);
    assertThat(read.readSummary(reader)).isInstanceOf(Decision.Blocked.class);
    mesh.apply(POLICY.replace("cache: {", "cache: {emptied: 1, "));
    read.readSummary(reader).orThrow();
    assertThat(ads.store("table:other").readSummary(reader)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void aSealFitsOneItemOfOneStore() {
    byte[] seal = prepare(city, ITEM).orThrow().seal(ITEM);
    assertThat(read.open(ITEM, ByteBuffer.wrap(seal).asReadOnlyBuffer())).isEqualTo(city);
    assertThat(read.open(item("2", "value"), ByteBuffer.wrap(seal))).isNull();
    assertThat(read.open(ITEM, ByteBuffer.allocate(0))).isNull();
    assertThat(ads.store("table:other").open(ITEM, ByteBuffer.wrap(seal))).isNull();
  }

  @Test
  void anObserverTakesAnUnlabelledItemForAnything() {
    assertThat(read.read(reader, ITEM, null)).isInstanceOf(Decision.Blocked.class);
    mesh.apply(
        POLICY.replace("service, purposes: [ads]", "service, purposes: [ads], observe: true"));
    read.read(reader, ITEM, null).orThrow();
    assertThat(reader.label()).isEqualTo(mesh.policy().anything());
  }

  @Test
  void anObserversBatchIsAuditedAgainOnlyForANewCombination() {
    mesh.apply(
        POLICY.replace("service, purposes: [ads]", "service, purposes: [ads], observe: true"));
    batch.refresh();
    batch.admit(reader, List.of(screen(ITEM, religion), screen(ITEM, Label.PUBLIC))).orThrow();
    assertThat(mesh.audit()).hasSize(1);
    Zone next = ads.open(Label.PUBLIC, "test");
    batch.admit(next, List.of(screen(ITEM, city), screen(ITEM, age))).orThrow();
    assertThat(mesh.audit()).hasSize(2);
  }

  @Test
  void aPlainPeerGetsBytesOnlyThroughItsExit() {
    Link banner = writer.plainLink("banner");
    Zone zone = writer.open(city, "test");
    assertRefused(banner.send(zone, city), Reason.UNTRACEABLE);
    banner.exit().begin(zone, city, stuck -> {}).orThrow().close();
    assertThat(banner.exit().precheck(zone, religion)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void aStoreThatThePolicyDoesNotListTellsNothing() {
    Store misspelt = ads.store("table:cashe");
    assertThat(misspelt.ask(reader, ITEM)).isInstanceOf(Decision.Blocked.class);
    assertThat(misspelt.readAbsence(reader, item("1", null))).isInstanceOf(Decision.Blocked.class);
    assertThat(misspelt.readSummary(reader)).isInstanceOf(Decision.Blocked.class);
    read.ask(reader, ITEM).orThrow();
  }

  @Test
  void theFieldThatNamesTheMemberIsSealed() {
    @SuppressWarnings("ArrayRecordComponent")
    record Row(byte[] key, byte[] value, List<Item.Field> fields) implements Item {
      Row(String member) {
        this(ITEM.key(), ITEM.value(), List.of(new Item.Field("member", member.getBytes(UTF_8))));
      }
    }
    mesh.apply(CONSENT + "subjects: {cache: member}\n");
    byte[] seal = prepare(city, new Row("7")).orThrow().seal(new Row("7"));
    read.read(reader, new Row("7"), seal).orThrow();
    assertThat(reader.label().subjects().only()).hasValue(7);
    assertThat(read.read(reader, new Row("8"), seal)).isInstanceOf(Decision.Blocked.class);
  }

  @Test
  void aWriteSealsOnlyItsOwnItem() {
    Store.Write write = prepare(Label.PUBLIC, ITEM).orThrow();
    assertThat(write.seal(item("1", "value"))).isEqualTo(write.seal(ITEM));
    assertThatThrownBy(() -> write.seal(item("1", "quaker"))).hasMessageContaining("prepared");
    assertThatThrownBy(() -> written.sealUnchecked(city, ITEM)).hasMessageContaining("prepared");
  }

  @Test
  void aMisuseIsNamed() {
    assertThatThrownBy(() -> writer.store("cache")).hasMessageContaining("table:NAME");
    assertThatThrownBy(() -> writer.appendOnlyStore("topic:events").readSummary(reader))
        .hasMessageContaining("append-only");
    assertThatThrownBy(writer::zone).isInstanceOf(RefusedException.class);
  }
}
