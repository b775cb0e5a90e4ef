package dev.pmesh.testkit.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * What every adapter of a store with keys must do: keep each label through overwrites, removals and
 * restores, and check each read by the policy and the members' choices of that moment.
 *
 * <p>The carrier {@code writer} writes, and {@code matchmaking} and {@code ads} read. Only the
 * first of them may have religion. Both may have a city, but ads needs the member's consent where a
 * test says so. Keys are members' ids.
 */
@Timeout(180)
// JUnit sets the mesh before each test.
@SuppressWarnings("NullAway.Init")
public abstract class StoreContract {
  private static final String WRITER = "writer";
  private static final String MATCHMAKING = "matchmaking";
  private static final String ADS = "ads";
  private static final String RELIGION = "religion";
  private static final String CITY = "city";
  private static final String ANN = "1";
  private static final String BOB = "2";
  private static final String NONE = "none";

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
        matchmaking: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        "%s": {carrier: true, kind: %s}
      sources:
        entry: []
      """;

  protected TestMesh mesh;
  private String store;

  /** One service's way to the store. Each call works in the current zone. */
  public interface Client extends AutoCloseable {
    void put(String key, String value);

    Optional<String> get(String key);

    void remove(String key);

    /** It may leave out those that the service may not have, or else be blocked. */
    Collection<String> keys();

    @Override
    void close();
  }

  /** What can go wrong with a stored label. */
  public enum Fault {
    MISSING,
    DAMAGED,
    /** It is sound, but is that of an item with another value. */
    COPIED;

    /** What it makes of a label's bytes. */
    public byte @Nullable [] of(byte[] seal) {
      return switch (this) {
        case MISSING -> null;
        case DAMAGED -> Arrays.copyOf(seal, seal.length - 1);
        case COPIED -> seal;
      };
    }
  }

  /** Makes an empty store, and gives its name with its qualifier, such as {@code table:cache}. */
  protected abstract String createStore() throws Exception;

  /** A client that sees all that has been written by now. */
  protected abstract Client connect(Enforcer enforcer);

  /** Copies the store past the adapter, as an operator would. The result puts that copy back. */
  protected abstract Step backUp() throws Exception;

  /**
   * Gives a key that has a value another one, past the adapter.
   *
   * @param fault what becomes of the label that the key had
   */
  protected abstract void overwriteRaw(String key, String value, Fault fault) throws Exception;

  /** Whether a look-up's key goes to the store's server, and not to a copy in the process. */
  protected boolean sendsKeys() {
    return true;
  }

  @BeforeEach
  final void startMesh() throws Exception {
    store = createStore();
    mesh = TestMesh.start(policy());
  }

  @AfterEach
  final void stopMesh() {
    mesh.close();
  }

  @Test
  protected void eachItemIsReadUnderItsOwnLabel() {
    write(ANN, "quaker", RELIGION);
    write(BOB, "paris", CITY);
    assertThat(read(MATCHMAKING, ANN)).isEqualTo("quaker [religion]");
    try (Client ads = connect(ADS)) {
      assertBlocked(() -> read(ADS, ads, ANN));
      assertThat(read(ADS, ads, BOB)).isEqualTo("paris [city]");
    }
    assertThat(mesh.audit().toString()).doesNotContain("quaker");
  }

  @Test
  protected void twoReadsMakeNoForbiddenCombination() {
    write(ANN, "paris", CITY);
    write(BOB, "forty", "age");
    try (Client ads = connect(ADS)) {
      assertThat(read(ADS, ads, BOB)).isEqualTo("forty [age]");
      assertBlocked(() -> labelled(ADS, ads, same -> List.of(same.get(ANN), same.get(BOB))));
    }
  }

  @Test
  protected void aLookUpsKeyIsCheckedIfItGoesToTheStore() {
    mesh.apply(policy().replace("{carrier: true, ", "{purposes: [ads], "));
    writing(mesh.label(CITY), client -> assertThat(client.get(ANN)).isEmpty());
    Runnable byFaith = () -> writing(mesh.label(RELIGION), client -> client.get("quaker"));
    if (sendsKeys()) {
      assertBlocked(byFaith::run);
    } else {
      byFaith.run();
    }
  }

  @Test
  protected void anOverwriteHasItsWritersLabel() {
    write(ANN, "paris", CITY);
    assertThat(read(ADS, ANN)).isEqualTo("paris [city]");
    write(ANN, "quaker", RELIGION);
    assertBlocked(() -> read(ADS, ANN));
    assertThat(read(MATCHMAKING, ANN)).startsWith("quaker").contains(RELIGION);
    write(ANN, "rome", CITY);
    assertThat(read(MATCHMAKING, ANN)).startsWith("rome").contains(CITY);
  }

  @Test
  protected void aValueThatIsChangedKeepsItsLabel() {
    write(ANN, "quaker", RELIGION);
    writing(Label.PUBLIC, client -> client.put(ANN, client.get(ANN).orElseThrow() + "!"));
    assertBlocked(() -> read(ADS, ANN));
    assertThat(read(MATCHMAKING, ANN)).isEqualTo("quaker! [religion]");
  }

  @Test
  protected void aRemovalLeavesItsLabelOnTheAbsence() {
    write(ANN, "paris", CITY);
    writing(mesh.label(RELIGION), client -> client.remove(ANN));
    assertBlocked(() -> read(ADS, ANN));
    assertThat(read(MATCHMAKING, ANN)).startsWith(NONE).contains(RELIGION);
  }

  @Test
  protected void anotherKeysValueDoesNotLabelAMiss() {
    write(ANN, "quaker", RELIGION);
    assertThat(read(ADS, BOB)).isEqualTo(NONE + " []");
  }

  @Test
  protected void aListingHasTheLabelsOfItsKeys() {
    write(BOB, "paris", CITY);
    assertThat(list(ADS)).isEqualTo("[2] [city]");
    write(ANN, "quaker", RELIGION);
    assertThat(list(MATCHMAKING)).isEqualTo("[1, 2] [city, religion]");
    assertThat(orBlocked(() -> list(ADS))).isIn("[2] [city]", "blocked");
  }

  @Test
  protected void aWriteThatTheStoreMayNotHoldLeavesNothing() {
    mesh.apply(policy().replace("{carrier: true, ", "{purposes: [ads], "));
    write(ANN, "paris", CITY);
    assertBlocked(() -> write(ANN, "quaker", RELIGION));
    assertBlocked(() -> writing(mesh.label(RELIGION), client -> client.remove(ANN)));
    assertThat(read(ADS, ANN)).isEqualTo("paris [city]");
    assertThat(read(ADS, BOB)).isEqualTo(NONE + " []");
  }

  @Test
  protected void aReaderFromBeforeATighteningIsStopped() {
    write(ANN, "quaker", RELIGION);
    write(BOB, "paris", CITY);
    try (Client reader = connect(MATCHMAKING)) {
      assertThat(read(MATCHMAKING, reader, ANN)).isEqualTo("quaker [religion]");
      mesh.apply(policy().replace("allow: [matchmaking]", "allow: []"));
      assertBlocked(() -> read(MATCHMAKING, reader, ANN));
      assertThat(read(MATCHMAKING, reader, BOB)).isEqualTo("paris [city]");
      mesh.apply(policy());
      assertThat(read(MATCHMAKING, reader, ANN)).isEqualTo("quaker [religion]");
    }
  }

  @Test
  protected void whatTheStoreMayNoLongerHoldIsNotRead() {
    write(ANN, "quaker", RELIGION);
    write(BOB, "paris", CITY);
    mesh.apply(policy().replace("{carrier: true, ", "{purposes: [ads], "));
    assertBlocked(() -> read(MATCHMAKING, ANN));
    assertThat(read(MATCHMAKING, BOB)).isEqualTo("paris [city]");
  }

  @Test
  protected void aSourceLabelsWhatWasWrittenBefore() {
    write(ANN, "quaker");
    assertThat(read(ADS, ANN)).isEqualTo("quaker []");
    mesh.apply(policy() + "  \"%s\": [religion]\n".formatted(store));
    assertThat(read(MATCHMAKING, ANN)).isEqualTo("quaker [religion]");
    assertThat(read(MATCHMAKING, BOB)).isEqualTo(NONE + " [religion]");
    assertBlocked(() -> read(ADS, ANN));
  }

  @Test
  protected void aRestoreBringsValuesBackWithTheirLabels() throws Exception {
    write(ANN, "quaker", RELIGION);
    write(BOB, "paris", CITY);
    Step restore = backUp();
    write(ANN, "rome", CITY);
    restore.run();
    assertBlocked(() -> read(ADS, ANN));
    assertThat(read(MATCHMAKING, ANN)).isEqualTo("quaker [religion]");
    assertThat(read(ADS, BOB)).isEqualTo("paris [city]");
  }

  @Test
  protected void aRestoreOfTheRootsForgetsNoRemoval() {
    write(ANN, "paris", CITY);
    write(BOB, "rome", CITY);
    mesh.backUpControl();
    writing(mesh.label(RELIGION), client -> client.remove(ANN));
    mesh.restoreControl(policy());
    assertBlocked(() -> read(ADS, ANN));
    assertThat(read(MATCHMAKING, ANN)).startsWith(NONE).contains(RELIGION);
    assertThat(read(ADS, BOB)).isEqualTo("rome [city]");
  }

  @Test
  protected void aLabelWhoseIdsWereGivenToOtherNamesIsNotRead() {
    write(ANN, "quaker", RELIGION);
    mesh.foundAnew(policy().replace("religion:", "vow:"));
    assertStoppedAsUnlabelled(ADS);
  }

  @Test
  protected void aWithdrawalStopsHerItemsAlone() {
    mesh.apply(withMembers());
    write(ANN, "paris", CITY);
    write(BOB, "rome", CITY);
    try (Client ads = connect(ADS)) {
      assertThat(read(ADS, ads, ANN)).isEqualTo("paris [city]");
      mesh.withdraw(ANN, ADS);
      assertBlocked(() -> read(ADS, ads, ANN));
      assertThat(read(ADS, ads, BOB)).isEqualTo("rome [city]");
    }
    assertThat(read(MATCHMAKING, ANN)).isEqualTo("paris [city]");
  }

  @Test
  protected void oneMembersDataUnderAnotherStaysHers() {
    mesh.apply(withMembers());
    write(ANN, "paris", CITY);
    writing(Label.PUBLIC, client -> client.put(BOB, "near " + client.get(ANN).orElseThrow()));
    assertThat(read(ADS, BOB)).isEqualTo("near paris [city]");
    mesh.withdraw(ANN, ADS);
    assertBlocked(() -> read(ADS, BOB));
  }

  @Test
  protected void anErasedMemberHasNoItemEvenAfterARestore() throws Exception {
    mesh.apply(withMembers());
    write(ANN, "paris", CITY);
    write(BOB, "rome", CITY);
    Step restore = backUp();
    try (Client reader = connect(MATCHMAKING)) {
      assertThat(read(MATCHMAKING, reader, ANN)).isEqualTo("paris [city]");
      mesh.erase(ANN);
      assertThat(orBlocked(() -> read(MATCHMAKING, reader, ANN))).doesNotContain("paris");
    }
    assertThat(list(MATCHMAKING)).isEqualTo("[2] [city]");
    assertBlocked(() -> write(ANN, "oslo", CITY));
    writing(Label.PUBLIC, client -> client.remove(ANN));
    assertThat(read(MATCHMAKING, ANN)).startsWith(NONE);
    restore.run();
    assertThat(orBlocked(() -> read(MATCHMAKING, ANN))).doesNotContain("paris");
    assertThat(read(ADS, BOB)).isEqualTo("rome [city]");
  }

  @ParameterizedTest
  @EnumSource
  protected void anItemWithNoSoundLabelIsNeverPublic(Fault fault) throws Exception {
    write(ANN, "weather");
    assertThat(read(ADS, ANN)).isEqualTo("weather []");
    overwriteRaw(ANN, "quaker", fault);
    assertStoppedAsUnlabelled(ADS);
  }

  @Test
  protected void anObserverGetsAForbiddenItemWithItsLabelAndARecord() {
    write(ANN, "quaker", RELIGION);
    mesh.apply(policy().replace("purposes: [ads]}", "purposes: [ads], observe: true}"));
    assertThat(read(ADS, ANN)).isEqualTo("quaker [religion]");
    assertThat(mesh.audit())
        .anyMatch(event -> event.kind() != AuditEvent.Kind.BLOCK && isOfReligionAtAds(event));
  }

  @Test
  protected void withNoLeaseNothingIsReadOrWritten() {
    write(ANN, "paris", CITY);
    Enforcer writer = mesh.enforcer(WRITER);
    try (Client client = connect(writer);
        Scope scope = writer.enter("entry")) {
      mesh.dropLeases();
      assertRefused(() -> client.get(ANN));
      assertRefused(() -> client.get(BOB));
      assertRefused(client::keys);
      assertRefused(() -> client.put(ANN, "rome"));
      assertRefused(() -> client.remove(ANN));
      mesh.restoreLeases();
      assertThat(client.get(ANN)).contains("paris");
    }
  }

  @Test
  protected void withNoAuditAForbiddenReadIsRefusedAndAnAllowedOneGoesOn() {
    write(ANN, "quaker", RELIGION);
    write(BOB, "paris", CITY);
    try (Client ads = connect(ADS)) {
      mesh.failAudit();
      assertRefused(() -> read(ADS, ads, ANN));
      assertThat(read(ADS, ads, BOB)).isEqualTo("paris [city]");
    }
  }

  @Test
  protected void codeInNoZoneIsRefused() {
    write(ANN, "paris", CITY);
    try (Client client = connect(WRITER)) {
      assertRefused(() -> client.get(ANN));
      assertRefused(client::keys);
      assertRefused(() -> client.put(ANN, "rome"));
      assertRefused(() -> client.remove(ANN));
    }
    assertThat(read(ADS, ANN)).isEqualTo("paris [city]");
  }

  private String policy() {
    return POLICY.formatted(store, Qualifier.of(store).kind());
  }

  private String withMembers() {
    return policy() + "consent: {ads: opt_out}\nsubjects: {\"%s\": key}\n".formatted(store);
  }

  private Client connect(String service) {
    return connect(mesh.enforcer(service));
  }

  private void write(String key, String value, String... categories) {
    writing(mesh.label(categories), client -> client.put(key, value));
  }

  private void writing(Label label, Consumer<Client> work) {
    try (Client client = connect(WRITER);
        Scope scope = mesh.enforcer(WRITER).enter("entry", label)) {
      work.accept(client);
    }
  }

  /** A key's value and the categories that a new request has after reading it. */
  private String read(String service, String key) {
    try (Client client = connect(service)) {
      return read(service, client, key);
    }
  }

  private String read(String service, Client client, String key) {
    return labelled(service, client, same -> same.get(key).orElse(NONE));
  }

  private String list(String service) {
    try (Client client = connect(service)) {
      return labelled(service, client, same -> same.keys().stream().sorted().toList());
    }
  }

  private String labelled(String service, Client client, Function<Client, Object> reading) {
    try (Scope scope = mesh.enforcer(service).enter("entry")) {
      Object answer = reading.apply(client);
      List<String> categories = mesh.policy().categories(Zone.current().label());
      return answer + " " + categories.stream().sorted().toList();
    }
  }

  private boolean isOfReligionAtAds(AuditEvent event) {
    return event.destination().equals(ADS) && mesh.label(RELIGION).equals(event.label());
  }

  /** The block's record is there as soon as the caller learns of it. */
  private void assertBlocked(ThrowingCallable attempt) {
    assertThat(outcomeOf(attempt))
        .isInstanceOfSatisfying(
            BlockedException.class, block -> assertThat(mesh.audit(block.auditId())).isPresent());
  }

  private static void assertRefused(ThrowingCallable attempt) {
    assertThat(outcomeOf(attempt)).isInstanceOf(RefusedException.class);
  }

  private static Throwable outcomeOf(ThrowingCallable attempt) {
    Throwable thrown = catchThrowable(attempt);
    assertThat(thrown).as("the outcome").isNotNull();
    FlowException outcome = FlowException.behind(thrown);
    return outcome == null ? thrown : outcome;
  }

  private static String orBlocked(Supplier<String> reading) {
    try {
      return reading.get();
    } catch (RuntimeException e) {
      if (FlowException.behind(e) instanceof BlockedException) {
        return "blocked";
      }
      throw e;
    }
  }

  /** An adapter may fail the whole store, with an exception of its own. */
  private void assertStoppedAsUnlabelled(String service) {
    assertThatThrownBy(() -> read(service, ANN)).hasMessageNotContaining("quaker");
    assertThat(mesh.audit())
        .anyMatch(event -> event.kind() == AuditEvent.Kind.BLOCK && event.label() == null);
  }
}
