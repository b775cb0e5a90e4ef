package dev.pmesh.testkit.contract;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import io.grpc.Context;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/**
 * What every adapter must do, plain exits included. Adapters that put a label on the wire extend
 * {@link HopContract}.
 *
 * <p>The carrier {@value #SENDER} sends to {@value #MATCHMAKING}, {@value #RANKER} and {@value
 * #ADS}. The category {@value #RELIGION} may reach the first two, and after a tightening only the
 * first. A subclass starts the three receivers, whose application code calls {@link #arrived}.
 */
@Timeout(180)
// JUnit sets the mesh before each test.
@SuppressWarnings("NullAway.Init")
public abstract class TransferContract {
  protected static final String SENDER = "sender";
  protected static final String MATCHMAKING = "matchmaking";
  protected static final String RANKER = "ranker";
  protected static final String ADS = "ads";
  protected static final List<String> RECEIVERS = List.of(MATCHMAKING, RANKER, ADS);
  protected static final String RELIGION = "religion";
  protected static final Duration PATIENCE = Duration.ofSeconds(60);

  /** How long a test watches for something that must not happen. */
  private static final Duration QUIET = Duration.ofMillis(300);

  private static final String POLICY =
      """
      purposes: [matchmaking, ranking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        sender: {kind: service, carrier: true}
        matchmaking: {kind: %2$s, purposes: [matchmaking]}
        ranker: {kind: %2$s, purposes: [ranking]}
        ads: {kind: %2$s, purposes: [ads]}
      %3$s
      sources:
        entry: []
      %4$s
      """;

  private final Map<List<String>, Optional<Label>> arrivals = new ConcurrentHashMap<>();
  protected TestMesh mesh;
  protected Enforcer sender;

  /** A step of a test that may fail in any way. */
  @FunctionalInterface
  public interface Step {
    void run() throws Exception;

    /** For callbacks that may not throw. */
    default void runUnchecked() {
      try {
        run();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** The services that a test has on trial. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface OnTrial {
    String[] value();
  }

  /** Starts the receivers and the sender's client. */
  protected abstract void start() throws Exception;

  protected abstract void stop() throws Exception;

  /**
   * Carries a payload from the current zone to a receiver. If the adapter {@link #answers}, this
   * returns after the arrival, or throws the {@link FlowException} of either side.
   */
  protected abstract void transfer(String to, String payload) throws Exception;

  /**
   * As {@link #transfer}, but runs {@code meanwhile} once the sender's check has passed and before
   * the payload is delivered. Returns when the payload has arrived or been stopped, or will be.
   */
  protected abstract void transferSlowly(String to, String payload, Step meanwhile)
      throws Exception;

  /**
   * As {@link #transfer}, but a first attempt fails, {@code between} runs, and a retry follows.
   * Override this if the client retries by itself. Here the application tries again.
   */
  protected void transferWithRetry(String to, String payload, Step between) throws Exception {
    transfer(to, "first attempt");
    awaitArrival(to, "first attempt");
    between.run();
    transfer(to, payload);
  }

  /** Whether {@link #transfer} reports the outcome. A queue's producer does not learn it. */
  protected boolean answers() {
    return true;
  }

  /** Whether a payload keeps its sender's members. A table's row gets those of a column. */
  protected boolean carriesMembers() {
    return true;
  }

  /** The receivers' kind in the policy. */
  protected String receiverKind() {
    return "sink";
  }

  /** Further lines for the policy's {@code destinations}, such as a topic or a table. */
  protected String moreDestinations() {
    return "";
  }

  /** Further lines for the policy's {@code sources}. */
  protected String moreSources() {
    return "";
  }

  @BeforeEach
  final void startMesh(TestInfo test) throws Exception {
    OnTrial trials = test.getTestMethod().orElseThrow().getAnnotation(OnTrial.class);
    if (trials != null && !takesTrials()) {
      return;
    }
    mesh = TestMesh.start(policy("matchmaking, ranking"));
    Stream.of(trials == null ? new String[0] : trials.value()).forEach(mesh::putOnTrial);
    sender = mesh.enforcer(SENDER);
    start();
  }

  @AfterEach
  final void stopMesh() throws Exception {
    try (TestMesh closing = mesh) {
      if (closing != null) {
        stop();
      }
    }
  }

  @Test
  protected void publicDataArrivesEverywhere() throws Exception {
    try (Scope scope = sender.enter("entry")) {
      transfer(ADS, "weather");
    }
    awaitArrival(ADS, "weather");
    assertAllowedFlowArrives();
    assertThat(blocksAt(MATCHMAKING)).isEmpty();
  }

  @Test
  protected void aForbiddenFlowIsBlockedAndAuditedFirst() throws Exception {
    assertOutcome(BlockedException.class, () -> withReligion(() -> transfer(ADS, "faith")));
    if (answers()) {
      assertThat(blocksAt(ADS)).hasSize(1);
    }
    awaitBlockAt(ADS);
    assertThat(blocksAt(ADS).get(0).label()).isEqualTo(religion());
    assertThat(mesh.audit().toString()).doesNotContain("faith");
    assertOnlyTheAllowedFlowArrives(ADS, "faith");
  }

  @Test
  protected void codeInNoZoneIsRefused() throws Exception {
    assertThat(outcome(() -> transfer(ADS, "faith"))).containsInstanceOf(RefusedException.class);
    assertOnlyTheAllowedFlowArrives(ADS, "faith");
  }

  @Test
  protected void enteringAgainKeepsTheLabel() throws Exception {
    assertKeepsTheLabel(
        step -> {
          try (Scope helper = sender.enter("entry")) {
            step.run();
          }
        });
  }

  @Test
  protected void aContextOfAnEarlierRequestKeepsTheLabel() throws Exception {
    Context earlier;
    try (Scope first = sender.enter("entry")) {
      earlier = Context.current();
    }
    assertThat(outcome(() -> runIn(earlier, () -> transfer(ADS, "faith"))))
        .containsInstanceOf(RefusedException.class);
    assertKeepsTheLabel(step -> runIn(earlier, step));
  }

  @Test
  protected void aStockPoolKeepsTheLabel() throws Exception {
    assertKeepsTheLabel(
        step -> {
          FutureTask<Optional<FlowException>> task = new FutureTask<>(() -> outcome(step));
          ForkJoinPool.commonPool().execute(task);
          FlowException denied = task.get().orElse(null);
          if (denied != null) {
            throw denied;
          }
        });
  }

  @Test
  protected void aSharedCacheKeepsTheLabel() throws Exception {
    Cache<String, String> cache = CacheBuilder.newBuilder().build();
    assertSharingKeepsTheLabel(value -> cache.put(value, value), cache::getIfPresent);
  }

  @Test
  protected void aSharedFutureKeepsTheLabel() throws Exception {
    Map<String, CompletableFuture<String>> futures =
        Map.of("weather", new CompletableFuture<>(), "faith", new CompletableFuture<>());
    assertSharingKeepsTheLabel(
        value -> requireNonNull(futures.get(value)).complete(value),
        value -> requireNonNull(futures.get(value)).join());
  }

  /** What one request has shared, another may send only where the first could. */
  private void assertSharingKeepsTheLabel(Consumer<String> give, Consumer<String> take)
      throws Exception {
    withReligion(() -> give.accept("faith"));
    try (Scope scope = sender.enter("entry")) {
      give.accept("weather");
    }
    try (Scope scope = sender.enter("entry")) {
      take.accept("weather");
      transfer(ADS, "weather");
      awaitArrival(ADS, "weather");
      take.accept("faith");
      transfer(MATCHMAKING, "faith");
      awaitArrival(MATCHMAKING, "faith");
      assertOutcome(BlockedException.class, () -> transfer(ADS, "faith"));
    }
    awaitBlockAt(ADS);
    assertNoArrival(ADS, "faith");
  }

  @Test
  protected void attachingAnotherZoneKeepsTheLabel() throws Exception {
    Zone other = sender.gate().open(Label.PUBLIC, "entry", null);
    assertKeepsTheLabel(
        step -> {
          try (Scope attached = other.attach()) {
            step.run();
          }
        });
  }

  private static void runIn(Context context, Step step) throws Exception {
    context.call(
        () -> {
          step.run();
          return null;
        });
  }

  /** A roundabout way in which application code comes to run a step. */
  @FunctionalInterface
  protected interface Detour {
    void take(Step step) throws Exception;
  }

  /** By way of the detour, public data reaches ads, and religion reaches only matchmaking. */
  protected final void assertKeepsTheLabel(Detour detour) throws Exception {
    try (Scope scope = sender.enter("entry")) {
      detour.take(() -> transfer(ADS, "weather"));
    }
    awaitArrival(ADS, "weather");
    withReligion(() -> detour.take(() -> transfer(MATCHMAKING, "faith")));
    awaitArrival(MATCHMAKING, "faith");
    assertOutcome(
        BlockedException.class,
        () -> withReligion(() -> detour.take(() -> transfer(ADS, "faith"))));
    awaitBlockAt(ADS);
    assertNoArrival(ADS, "faith");
  }

  @Test
  protected void aRetryArrivesWhileItIsAllowed() throws Exception {
    withReligion(() -> transferWithRetry(RANKER, "faith", () -> {}));
    awaitArrival(RANKER, "faith");
  }

  @Test
  protected void aRetryAfterATighteningIsCheckedAgain() throws Exception {
    assertOutcome(
        BlockedException.class,
        () -> withReligion(() -> transferWithRetry(RANKER, "faith", this::tighten)));
    awaitBlockAt(RANKER);
    assertOnlyTheAllowedFlowArrives(RANKER, "faith");
  }

  @Test
  protected void aSlowTransferArrivesWhileItIsAllowed() throws Exception {
    withReligion(() -> transferSlowly(MATCHMAKING, "faith", this::tighten));
    awaitArrival(MATCHMAKING, "faith");
  }

  @Test
  protected void aTransferInFlightIsNotDeliveredAfterATightening() throws Exception {
    assertOutcome(
        BlockedException.class,
        () -> withReligion(() -> transferSlowly(RANKER, "faith", this::tighten)));
    awaitBlockAt(RANKER);
    assertOnlyTheAllowedFlowArrives(RANKER, "faith");
  }

  @Test
  protected void aWithdrawalStopsOneMembersDataInFlightAndInCaches() throws Exception {
    mesh.apply(policy("matchmaking, ranking") + "consent: {ranking: opt_out}");
    Cache<String, String> cache = CacheBuilder.newBuilder().build();
    ofMember(7, () -> cache.put("cached", "cached"));
    mesh.withdraw(7, "ranking");
    Step fromTheCache = () -> transfer(RANKER, requireNonNull(cache.getIfPresent("cached")));
    assertOutcome(BlockedException.class, () -> ofMember(8, fromTheCache));
    awaitBlockAt(RANKER);
    assertOnlyTheAllowedFlowArrives(RANKER, "cached");
    if (!carriesMembers()) {
      return;
    }
    ofMember(8, () -> transfer(RANKER, "another's"));
    awaitArrival(RANKER, "another's");
    mesh.grant(7, "ranking");
    ofMember(8, fromTheCache);
    awaitArrival(RANKER, "cached");

    assertOutcome(
        BlockedException.class,
        () -> ofMember(7, () -> transferSlowly(RANKER, "hers", () -> mesh.withdraw(7, "ranking"))));
    assertOnlyTheAllowedFlowArrives(RANKER, "hers");
    assertThat(blocksAt(RANKER)).extracting(AuditEvent::rule).containsOnly("consent/ranking");
  }

  @Test
  protected void dataOfManyMembersIsStoppedByTheirOwnWithdrawalsAlone() throws Exception {
    mesh.apply(policy("matchmaking, ranking") + "consent: {ranking: opt_out}");
    List<Label> crowds =
        Stream.of(9, 3000)
            .map(
                count ->
                    Label.joinAll(
                        IntStream.range(0, count).mapToObj(sender.consent()::of).toList()))
            .toList();
    mesh.withdraw(7, "ranking");
    for (Label crowd : crowds) {
      assertOutcome(BlockedException.class, () -> of(crowd, () -> transfer(RANKER, "with hers")));
    }
    mesh.grant(7, "ranking");
    mesh.withdraw(3000, "ranking");
    for (Label crowd : carriesManyMembers() ? crowds : List.<Label>of()) {
      String data = "crowd " + crowds.indexOf(crowd);
      of(crowd, () -> transfer(RANKER, data));
      awaitArrival(RANKER, data);
    }
    awaitBlockAt(RANKER);
    assertOnlyTheAllowedFlowArrives(RANKER, "with hers");
  }

  /** Whether a transfer can be of over eight members. A stored item has unknown ones then. */
  protected boolean carriesManyMembers() {
    return carriesMembers();
  }

  private void ofMember(int member, Step step) throws Exception {
    of(sender.consent().of(member), step);
  }

  private void of(Label members, Step step) throws Exception {
    try (Scope scope = sender.enter("entry", religion().about(members.subjects()))) {
      step.run();
    }
  }

  @Test
  protected void withoutALeaseNothingIsDelivered() throws Exception {
    withReligion(
        () -> {
          mesh.dropLeases();
          assertThat(outcome(() -> transfer(MATCHMAKING, "faith")))
              .containsInstanceOf(RefusedException.class);
        });
    assertNoArrival(MATCHMAKING, "faith");
    mesh.restoreLeases();
    assertAllowedFlowArrives();
    assertThat(blocksAt(MATCHMAKING)).isEmpty();
  }

  @Test
  protected void withoutTheAuditABlockBecomesARefusal() throws Exception {
    mesh.failAudit();
    assertAllowedFlowArrives();
    assertOutcome(RefusedException.class, () -> withReligion(() -> transfer(ADS, "faith")));
    assertNoArrival(ADS, "faith");
    assertThat(blocksAt(ADS)).isEmpty();
    mesh.restoreAudit();
    assertOutcome(BlockedException.class, () -> withReligion(() -> transfer(ADS, "faith")));
    awaitBlockAt(ADS);
    assertOnlyTheAllowedFlowArrives(ADS, "faith");
  }

  @Test
  protected void anObserverGetsWhatIsAuditedUntilItEnforces() throws Exception {
    observe(ADS);
    mesh.failAudit();
    assertOutcome(RefusedException.class, () -> withReligion(() -> transfer(ADS, "unaudited")));
    assertNoArrival(ADS, "unaudited");

    mesh.restoreAudit();
    withReligion(() -> transfer(ADS, "faith"));
    assertThat(awaitArrival(ADS, "faith").orElse(religion())).isEqualTo(religion());
    assertThat(observations()).contains(List.of(ADS, "categories/religion"));
    assertThat(blocksAt(ADS)).isEmpty();

    tighten();
    assertOutcome(BlockedException.class, () -> withReligion(() -> transfer(ADS, "later")));
    awaitBlockAt(ADS);
    assertOnlyTheAllowedFlowArrives(ADS, "later");
  }

  @Test
  protected void anObserversWorkInNoZoneCarriesAllThatItHasHeld() throws Exception {
    observe(SENDER);
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      transfer(ADS, "weather");
    }
    awaitArrival(ADS, "weather");
    assertThat(observations()).containsOnly(List.of(SENDER, AuditEvent.NO_ZONE));

    withReligion(() -> {});
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      assertOutcome(BlockedException.class, () -> transfer(ADS, "faith"));
      awaitBlockAt(ADS);
      tighten();
      assertThat(outcome(() -> transfer(MATCHMAKING, "later")))
          .containsInstanceOf(RefusedException.class);
    }
    assertOnlyTheAllowedFlowArrives(ADS, "faith");
  }

  @TestFactory
  @OnTrial({SENDER, MATCHMAKING, RANKER, ADS})
  protected Stream<DynamicTest> aTrialRefusesNothingAndReportsOnceItCan() {
    return onlyIf(takesTrials(), this::sendOnTrial);
  }

  private void sendOnTrial() throws Exception {
    mesh.dropLeases();
    mesh.failAudit();

    withReligion(() -> transfer(MATCHMAKING, "allowed"));
    withReligion(() -> transfer(ADS, "faith"));
    awaitArrival(ADS, "faith");
    mesh.reportFindings();
    assertThat(observations()).isEmpty();

    mesh.restoreLeases();
    mesh.restoreAudit();
    mesh.reportFindings();
    assertThat(observations()).containsOnly(List.of(ADS, "categories/religion"));
    assertThat(blocksAt(ADS)).isEmpty();
    assertThat(mesh.registry().labels("")).as("it keeps its labels apart").isEmpty();

    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      transfer(ADS, "stray");
    }
    awaitArrival(ADS, "stray");
  }

  /**
   * Whether the adapter runs on trial. One for a store does not, as a trial uses the stock client.
   */
  protected boolean takesTrials() {
    return moreDestinations().isEmpty();
  }

  /** A case that does not apply is none, since one that is skipped counts as not run. */
  static Stream<DynamicTest> onlyIf(boolean applies, Step test) {
    return applies ? Stream.of(DynamicTest.dynamicTest("on trial", test::run)) : Stream.of();
  }

  /** Has one destination only observe, until the next change. */
  protected final void observe(String name) {
    mesh.apply(policy("matchmaking").replace(name + ": {kind", name + ": {observe: true, kind"));
  }

  /** The destination and rule of each record of an observed flow. */
  protected final List<List<String>> observations() {
    return mesh.audit().stream()
        .filter(event -> event.kind() == AuditEvent.Kind.OBSERVED)
        .map(event -> List.of(event.destination(), event.rule()))
        .toList();
  }

  /** Called by a receiver's application code, in its zone if it has one. */
  protected final void arrived(String at, String payload) {
    arrivals.put(List.of(at, payload), Zone.find().map(Zone::label));
  }

  protected final Label religion() {
    return sender.label(RELIGION);
  }

  /** Runs a step in a zone of the sender that has read a member's religion. */
  protected final void withReligion(Step step) throws Exception {
    try (Scope scope = sender.enter("entry", religion())) {
      step.run();
    }
  }

  /** Forbids {@value #RELIGION} to {@value #RANKER}, and returns when that is acknowledged. */
  protected final void tighten() {
    mesh.apply(policy("matchmaking"));
  }

  /** Waits for a payload, and gives the label of the zone in which it arrived. */
  protected final Optional<Label> awaitArrival(String at, String payload) {
    return await()
        .atMost(PATIENCE)
        .until(() -> arrivals.get(List.of(at, payload)), Objects::nonNull);
  }

  protected final void awaitBlockAt(String destination) {
    await().atMost(PATIENCE).until(() -> !blocksAt(destination).isEmpty());
  }

  protected final List<AuditEvent> blocksAt(String destination) {
    return mesh.audit().stream()
        .filter(event -> event.kind() == AuditEvent.Kind.BLOCK)
        .filter(event -> event.destination().equals(destination))
        .toList();
  }

  /** Shows that the adapter still works, and that the stopped payload has not come with it. */
  protected final void assertOnlyTheAllowedFlowArrives(String at, String stopped) throws Exception {
    assertAllowedFlowArrives();
    assertNoArrival(at, stopped);
  }

  protected final void assertNoArrival(String at, String payload) {
    await()
        .during(QUIET)
        .atMost(PATIENCE)
        .failFast(payload + " reached " + at, () -> arrivals.containsKey(List.of(at, payload)))
        .until(() -> true);
  }

  private void assertAllowedFlowArrives() throws Exception {
    String payload = "allowed " + arrivals.size();
    withReligion(() -> transfer(MATCHMAKING, payload));
    awaitArrival(MATCHMAKING, payload);
  }

  final void assertOutcome(Class<? extends FlowException> expected, Step step) throws Exception {
    Optional<FlowException> outcome = outcome(step);
    if (answers() || outcome.isPresent()) {
      assertThat(outcome).containsInstanceOf(expected);
    }
  }

  static Optional<FlowException> outcome(Step step) throws Exception {
    try {
      step.run();
      return Optional.empty();
    } catch (FlowException e) {
      return Optional.of(e);
    }
  }

  final String policy(String allowed) {
    return POLICY.formatted(
        allowed, receiverKind(), moreDestinations().indent(2), moreSources().indent(2));
  }
}
