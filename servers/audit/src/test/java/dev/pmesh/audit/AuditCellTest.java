package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.CITY;
import static dev.pmesh.audit.Samples.RELIGION;
import static dev.pmesh.audit.Samples.block;
import static dev.pmesh.audit.TestCells.PATIENCE;
import static dev.pmesh.audit.TestCells.awaitComplete;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.query.Search;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditEvent.Kind;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.OffsetSets;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two cells on real sockets, with disks that can be made to fail. */
class AuditCellTest {
  private final List<MemoryDisk> disks = new ArrayList<>();
  private final List<AutoCloseable> wardens = new ArrayList<>();
  private TestCells cells;
  private AuditClient gateway;
  private AuditReader auditor;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    cells = new TestCells(dir, 2);
    for (int i = 0; i < 6; i++) {
      disks.add(new MemoryDisk());
      wardens.add(cells.serve(i, disks.get(i)));
    }
    gateway = cells.writer(Role.SERVICE, "gateway");
    auditor = cells.reader(Role.AUDITOR);
    awaitComplete(auditor, Search.ALL);
  }

  @AfterEach
  void stop() throws Exception {
    cells.close();
  }

  @Test
  void aRecordIsThereAfterAllWardensLosePowerAndOneLosesItsDisk() throws Exception {
    AuditEvent event = block("ads", "request-1");
    AuditId id = gateway.append(event).get();
    disks.replaceAll(disk -> disk.afterPowerLoss(new SplittableRandom(1)));
    disks.set(0, new MemoryDisk());
    for (int i = 0; i < 6; i++) {
      wardens.get(i).close();
      cells.serve(i, disks.get(i));
    }

    assertThat(awaitComplete(auditor, Search.ALL))
        .singleElement()
        .extracting(AuditRecord::id, AuditRecord::service, AuditRecord::event)
        .containsExactly(id, "gateway", event);
  }

  @Test
  void fullDisksSendRecordsToAnotherCellAndThenRefuseThemUntilThereIsRoom() throws Exception {
    disks.subList(0, 2).forEach(disk -> disk.full = true);
    AuditId detoured = gateway.append(block("ads", "detoured")).get();

    disks.forEach(disk -> disk.full = true);
    assertThatThrownBy(() -> gateway.append(block("ads", "refused")).get())
        .hasMessageContaining("No space left");
    assertThat(awaitComplete(auditor, Search.ALL))
        .extracting(AuditRecord::id)
        .containsExactly(detoured);

    disks.forEach(disk -> disk.full = false);
    AuditId later = gateway.append(block("ads", "later")).get();
    assertThat(awaitComplete(auditor, Search.ALL)).extracting(AuditRecord::id).contains(later);
  }

  @Test
  void anOffsetIsFoundInTheRangeThatHoldsIt() throws Exception {
    String gaps =
        OffsetSets.reference(
            "gaps-0", 4096, BitSet.valueOf(new long[] {1 << 3 | 1 << 7 | 1 << 20}));
    assertThat(gaps).isEqualTo("gaps-0@4099..4116/EQAC");
    gateway.append(block("ads", gaps)).get();
    for (String reference :
        List.of("events-3@100..599", "events-3@250", "events-33@1..999", "odd@..", "odd@1..2/A")) {
      gateway.append(block("ads", reference)).get();
    }
    Map.of(
            "events-3@250", List.of("events-3@100..599", "events-3@250"),
            "events-3@100", List.of("events-3@100..599"),
            "events-3@599", List.of("events-3@100..599"),
            "events-3@100..599", List.of("events-3@100..599"),
            "events-3@600", List.<String>of(),
            "events-3@25", List.<String>of(),
            "gaps-0@4103", List.of(gaps),
            "gaps-0@4116", List.of(gaps),
            "gaps-0@4104", List.<String>of(),
            "odd@1", List.<String>of())
        .forEach(
            (wanted, found) ->
                assertThat(awaitComplete(auditor, Search.ALL.reference(wanted)))
                    .extracting(record -> record.event().reference())
                    .as(wanted)
                    .isEqualTo(found));
  }

  @Test
  void aStormIsStoredWholeAndPagedWithoutLossOrRepeats() throws Exception {
    List<AuditId> ids = new ArrayList<>();
    for (int wave = 0; wave < 20; wave++) {
      IntStream.range(wave * 2000, wave * 2000 + 2000)
          .mapToObj(i -> gateway.append(block("sink" + i % 4, "request-" + i)))
          .toList()
          .forEach(id -> ids.add(id.join()));
    }

    assertThat(
            awaitComplete(auditor, Search.ALL.pageSize(100)).stream().map(AuditRecord::id).toList())
        .isEqualTo(ids);
    assertThat(awaitComplete(auditor, Search.ALL.destination("sink1").newestFirst(true)))
        .hasSize(10_000)
        .isSortedAccordingTo(Comparator.comparing(AuditRecord::id).reversed())
        .allMatch(r -> r.event().equals(block("sink1", "request-" + r.id().sequence())));
    assertThat(awaitComplete(auditor, Search.ALL.reference("request-777").kind(Kind.BLOCK)))
        .extracting(AuditRecord::id)
        .containsExactly(ids.get(777));
    assertThat(awaitComplete(auditor, Search.ALL.service("other"))).isEmpty();
    assertThat(awaitComplete(auditor, Search.ALL.source("other"))).isEmpty();
    assertThat(awaitComplete(auditor, Search.ALL.source("profiles")))
        .isNotEmpty()
        .hasSameSizeAs(awaitComplete(auditor, Search.ALL.source("gateway")));

    List<AuditRecord> whole = new ArrayList<>();
    assertThat(auditor.incarnation(ids.get(0).incarnation(), whole::add).complete()).isTrue();
    assertThat(whole.stream().map(AuditRecord::id).sorted().toList()).isEqualTo(ids);
    List<AuditRecord> some = new ArrayList<>();
    auditor.find(List.of(ids.get(5), ids.get(7), new AuditId(1, 1)), some::add);
    assertThat(some).extracting(AuditRecord::id).containsExactlyInAnyOrder(ids.get(5), ids.get(7));
  }

  @Test
  void anAnswerNamesTheWardensThatAreDownOrCatchingUp() throws Exception {
    AuditId id = gateway.append(block("ads", "request-1")).get();
    wardens.get(0).close();
    wardens.get(1).close();
    cells.serve(1, new MemoryDisk());

    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(auditor.find(List.of(id), found -> {}).unreached())
                    .containsOnlyKeys("w0", "w1")
                    .containsEntry("w1", "catching up with its cell"));
  }

  @Test
  void eachRoleCanDoOnlyItsOwnWork() throws Exception {
    for (Role role : List.of(Role.SERVICE, Role.ADMIN, Role.OWNER, Role.PLAIN, Role.OPERATOR)) {
      AuditReader reader = cells.reader(role);
      assertThatThrownBy(() -> reader.page(Search.ALL)).hasMessageContaining("PERMISSION_DENIED");
      assertThatThrownBy(() -> reader.incarnation(1, found -> {}))
          .hasMessageContaining("PERMISSION_DENIED");
    }
    assertThatThrownBy(() -> cells.reader(Role.SERVICE).flows(Instant.EPOCH, Instant.now()))
        .hasMessageContaining("PERMISSION_DENIED");

    AuditClient admin = cells.writer(Role.ADMIN, "ada");
    List<CompletableFuture<AuditId>> forbidden =
        List.of(
            admin.append(block("ads", "")),
            cells.writer(Role.AUDITOR, "eve").append(block("ads", "")));
    assertThat(forbidden)
        .allSatisfy(id -> assertThatThrownBy(id::get).hasMessageContaining("PERMISSION_DENIED"));
    admin.append(new AuditEvent(Kind.DECISION, null, "t", "c", "skip", 1, "7", List.of(), 1)).get();
    assertThat(awaitComplete(auditor, Search.ALL))
        .extracting(AuditRecord::service)
        .containsExactly("admin:ada");
    assertThat(awaitComplete(auditor, Search.ALL.coveringAny(List.of(RELIGION)))).isEmpty();
  }

  @Test
  void aServiceCanNeitherCopyTheAuditNorWriteUnderAnothersIds() throws Exception {
    long theirs = gateway.append(block("ads", "")).get().incarnation();
    var warden =
        AuditGrpc.newBlockingV2Stub(
            cells
                .keep(new WardenChannels(cells.credentials(Role.SERVICE, "ads")))
                .to(cells.cells.get(0).wardens().get(0)));
    AppendRequest forged =
        AppendRequest.newBuilder()
            .setWarden("w0")
            .setBatch(Samples.batch(theirs, 1, 1, 1, "x").batch())
            .build();

    var appends = warden.append();
    appends.write(forged);
    AppendReply refusal = appends.read();
    assertThat(refusal.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT.value());
    assertThat(refusal.getProblem()).contains("do not belong");
    assertThatThrownBy(() -> warden.listHeld(ListHeldRequest.getDefaultInstance()))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void oneWardenListedUnderThreeNamesIsStillOneDisk() {
    String address = cells.cells.get(0).wardens().get(0).address();
    Cell wrong =
        new Cell(
            "cell", Stream.of("w0", "w1", "w2").map(name -> new Member(name, address)).toList());
    AuditClient client =
        cells.keep(new AuditClient(cells.credentials(Role.SERVICE, "ads"), () -> List.of(wrong)));
    assertThatThrownBy(client.append(block("ads", ""))::get).hasMessageContaining("no cell stored");
  }

  @Test
  void aLargeFleetIsToldToReportLessOften() {
    TallyTurns turns = new TallyTurns();
    long now = System.nanoTime();
    List<Integer> pauses = Stream.generate(() -> turns.nextMillis(now)).limit(2_000).toList();
    assertThat(pauses).startsWith(0, 25, 50).endsWith(30_000).isSorted();
    assertThat(turns.nextMillis(now + Duration.ofSeconds(31).toNanos())).isZero();
  }

  @Test
  void flowsCountEachTallyOnceThoughTwoCellsHoldItAndMarkSilenceAsAGap() {
    // The home cell gets one copy, which it repairs to three, and the other cell gets its own.
    disks.subList(0, 2).forEach(disk -> disk.full = true);
    gateway.report(tally(1_000, 6_000, 5));
    gateway.report(tally(6_000, 11_000, 7));
    AuditClient tidy = cells.writer(Role.SERVICE, "geo");
    tidy.report(tally(2_000, 3_000, 1));

    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(flows().total().refusals()).containsEntry("NO_LEASE", 3L));
    tidy.close();
    disks.forEach(disk -> disk.full = false);

    FlowReport report = flows();
    assertThat(report.total().flows()).containsExactly(flow(13));
    assertThat(report.reporters()).hasSize(2);
    assertThat(report.gaps())
        .singleElement()
        .extracting(FlowReport.Gap::service, FlowReport.Gap::from, FlowReport.Gap::to)
        .containsExactly("gateway", Instant.ofEpochSecond(11), Instant.ofEpochSecond(100));
  }

  @Test
  void anEnforcerWhoseCountsForASpanArriveAfterItsEnd() {
    gateway.report(tally(1_000, 500_000, 5));
    cells.writer(Role.SERVICE, "geo").report(tally(200_000, 205_000, 1));
    await()
        .atMost(PATIENCE)
        .until(() -> auditor.flows(Instant.EPOCH, Instant.now()).reporters().size() == 2);
    FlowReport report = flows();
    assertThat(report.total().flows()).isEmpty();
    assertThat(report.gaps())
        .as("the enforcer that started after the span is none")
        .singleElement()
        .extracting(FlowReport.Gap::service, FlowReport.Gap::from, FlowReport.Gap::to)
        .containsExactly("gateway", Instant.ofEpochSecond(1), Instant.ofEpochSecond(100));
  }

  @Test
  void anEnforcerThatHasBeenSilentSinceBeforeASpan() throws Exception {
    gateway.report(tally(1_000, 6_000, 5));
    AuditClient tidy = cells.writer(Role.SERVICE, "geo");
    tidy.report(tally(2_000, 3_000, 1));
    await().atMost(PATIENCE).until(() -> flows().reporters().size() == 2);
    tidy.close();
    Instant from = Instant.ofEpochSecond(10);
    Instant to = Instant.ofEpochSecond(100);
    assertThat(auditor.flows(from, to).gaps())
        .singleElement()
        .extracting(FlowReport.Gap::service, FlowReport.Gap::from, FlowReport.Gap::to)
        .containsExactly("gateway", from, to);
    assertThat(auditor.flows(from, from.plusSeconds(10)).gaps()).isEmpty();

    for (int i = 0; i < wardens.size(); i++) {
      wardens.get(i).close();
      wardens.set(i, cells.serve(i, disks.get(i)));
    }
    awaitComplete(auditor, Search.ALL);
    assertThat(auditor.flows(from, to).gaps())
        .extracting(FlowReport.Gap::service)
        .containsExactly("gateway");
  }

  @Test
  void whatAStolenDiskTellsOfARecord() throws Exception {
    gateway.append(block("ads", "request-of-member-7")).get();
    StringBuilder stored = new StringBuilder();
    for (MemoryDisk disk : disks) {
      for (String name : disk.list()) {
        MemoryDisk.MemoryFile file = disk.open(name);
        stored.append(StandardCharsets.ISO_8859_1.decode(file.read(0, (int) file.size())));
      }
    }
    assertThat(stored).isNotEmpty();
    ExpectedFailure.of(
        "audit-files-unencrypted",
        () -> assertThat(stored.indexOf("request-of-member-7")).isNegative());
  }

  private FlowReport flows() {
    return auditor.flows(Instant.EPOCH, Instant.ofEpochSecond(100));
  }

  private static Tally tally(long from, long to, long count) {
    return new Tally(from, to, 1, List.of(flow(count)), 0, Map.of("NO_LEASE", 1L));
  }

  private static FlowCount flow(long count) {
    return new FlowCount("gateway", "ads", CITY, FlowCount.Outcome.ALLOWED, count);
  }
}
