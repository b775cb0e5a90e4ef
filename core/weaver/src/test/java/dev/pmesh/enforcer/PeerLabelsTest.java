package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.internal.link.PeerMarks;
import dev.pmesh.testkit.TestMesh;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What comes from a peer with no enforcer has the labels of all that went to it. */
class PeerLabelsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
      sources:
        cache-1: [city]
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: sink, purposes: [ads]}
        model: {kind: sink, purposes: [matchmaking], stateless: true}
        "cache-*": {kind: sink, purposes: [matchmaking]}
      """;

  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Gate writer = mesh.newEnforcer("app").gate();
  private final Gate reader = mesh.newEnforcer("app").gate();
  private final Label religion = mesh.label("religion");

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void thePeersOfOneEntryGiveBackWhatAnyWasSentBesidesTheirSources() {
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);
    send(religion, "cache-1");
    assertThat(heldBy("cache-1")).isEqualTo(mesh.label("religion", "city"));
    assertThat(heldBy("cache-2")).isEqualTo(religion);
  }

  @Test
  void aBlockedSendAndAStatelessPeerLeaveNoMark() {
    assertThatThrownBy(() -> send(religion, "ads")).isInstanceOf(BlockedException.class);
    send(religion, "model");
    assertThat(heldBy("ads")).isEqualTo(Label.PUBLIC);
    assertThat(heldBy("model")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aMarkOutlastsANewEntryAndATighteningButNotAnEmptying() {
    send(religion, "cache-2");
    mesh.apply(POLICY + "  cache-2: {kind: sink, purposes: [ads]}\n");
    assertThat(heldBy("cache-2")).isEqualTo(religion);

    mesh.apply(POLICY + "  cache-2: {kind: sink, purposes: [matchmaking], emptied: 1}\n");
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);
    assertThat(heldBy("cache-3")).isEqualTo(religion);
    send(religion, "cache-2");
    assertThat(heldBy("cache-2")).isEqualTo(religion);
  }

  @Test
  void peersThatAPrefixHasBroughtTogetherShareTheirEarlierMarks() {
    mesh.apply(POLICY + "  cache-2: {kind: sink, purposes: [matchmaking]}\n");
    send(religion, "cache-2");
    assertThat(heldBy("cache-3")).isEqualTo(Label.PUBLIC);

    mesh.apply(POLICY);
    send(religion, "cache-2");
    assertThat(heldBy("cache-3")).isEqualTo(religion);
    assertThat(heldBy("ads")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aStoredKeyNamesTheEmptyingsAndTheEntry() {
    writer.registry().raise("peers/sent/0/cache-*", religion);
    writer.registry().compareAndSet("peers/change", null, new byte[] {1});
    assertThat(heldBy("cache-2")).isEqualTo(religion);

    send(religion, "cache-2");
    assertThat(reader.registry().labels("peers/"))
        .containsOnlyKeys("peers/sent/0/cache-*", "peers/known/0/cache-*");
  }

  @Test
  void aSenderTrustsNoMarkThatARestoreMayHaveLost() {
    String emptied = POLICY + "  cache-2: {kind: sink, purposes: [matchmaking], emptied: 1}\n";
    mesh.backUpControl();
    mesh.apply(emptied);
    send(religion, "cache-2");

    mesh.restoreControl(POLICY);
    mesh.apply(emptied);
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);
    send(religion, "cache-2");
    assertThat(heldBy("cache-2")).isEqualTo(religion);
  }

  @Test
  void withNoControlPlaneAReplyIsRefused() {
    mesh.dropLeases();
    assertThatThrownBy(() -> heldBy("cache-2")).isInstanceOf(RefusedException.class);
    mesh.restoreLeases();
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);
  }

  private void send(Label label, String peer) {
    writer.begin(writer.open(label, "test", null), writer.target(peer).asPeer()).close();
  }

  private Label heldBy(String peer) {
    return reader.heldBy(reader.target(peer).asPeer());
  }

  @Test
  void aPeerThatBeginsToRememberHoldsAllThatItWasEverAllowedUntilItIsEmptied() {
    send(religion, "model");
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);
    mesh.apply(POLICY.replace("[matchmaking], stateless: true", "[ads], stateless: true"));
    mesh.apply(POLICY.replace("[matchmaking], stateless: true", "[ads]"));
    assertThat(mesh.policy().categories(heldBy("model"))).contains("religion");
    assertThat(heldBy("cache-2")).isEqualTo(Label.PUBLIC);

    mesh.apply(POLICY.replace("stateless: true", "emptied: 1"));
    assertThat(heldBy("model")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aNewEntryUnderAStatelessPrefixStartsWithWhatThatAdmitted() {
    String prefix =
        POLICY + "  \"gpu-*\": {kind: sink, purposes: [matchmaking], stateless: true}\n";
    mesh.apply(prefix);
    send(religion, "gpu-1");
    mesh.apply(prefix + "  gpu-1: {kind: sink, purposes: [matchmaking]}\n");
    assertThat(mesh.policy().categories(heldBy("gpu-1"))).contains("religion");
    assertThat(heldBy("gpu-2")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void whatTheAuditCountedForOneNameMarksEveryAddressOfItsPort() {
    mesh.apply(POLICY + "  \"net:old:6379\": {kind: sink, purposes: [matchmaking]}\n");
    var policy = mesh.policy();
    var flow = new FlowCount("app", "net:old:6379", religion, FlowCount.Outcome.ALLOWED, 1);
    var marks = PeerMarks.counted(policy, List.of(flow.namedBy(policy)));
    assertThat(PeerMarks.SENT.at(marks, policy, "net:10.0.0.1:6379")).isEqualTo(religion);
    assertThat(PeerMarks.SENT.at(marks, policy, "net:10.0.0.1:6380")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aServerKeepsItsMarkUnderANewNameUntilTheOldEntryIsEmptied() {
    String entry = "  \"net:%s:6379\": {kind: sink, purposes: [matchmaking]%s}\n";
    mesh.apply(POLICY + entry.formatted("old", ""));
    for (String address : List.of("net:10.0.0.1:6379", "net:10.0.0.2:6379")) {
      Target peer = writer.target("net:old:6379").asPeerAt(address);
      writer.begin(writer.open(religion, "test", null), peer).close();
    }
    mesh.apply(POLICY + entry.formatted("new", ""));
    Target renamed = reader.target("net:new:6379");
    assertThat(reader.heldBy(renamed.asPeerAt("net:10.0.0.2:6379"))).isEqualTo(religion);
    assertThat(reader.heldBy(renamed.asPeerAt("net:10.0.0.3:6379"))).isEqualTo(Label.PUBLIC);

    mesh.apply(POLICY + entry.formatted("new", "") + entry.formatted("old", ", emptied: 1"));
    assertThat(reader.heldBy(renamed.asPeerAt("net:10.0.0.2:6379"))).isEqualTo(Label.PUBLIC);
  }

  @Test
  void anAdaptersSinkSharesItsMarkWithEveryOtherNameForItsHostAndPort() {
    mesh.apply(POLICY + "  \"net:*\": {kind: sink, purposes: [ads]}\n");
    Target sink = writer.target("cache-2").asPeerAt("net:host:80");
    writer.begin(writer.open(religion, "test", null), sink).close();
    Target socket = reader.target("net:host:80").asPeerAt("net:10.0.0.1:80");
    assertThat(reader.heldBy(socket)).isEqualTo(religion);
    assertThat(reader.heldBy(reader.target("ads").asPeerAt("net:host:80"))).isEqualTo(religion);
    assertThat(reader.heldBy(reader.target("ads").asPeerAt("net:host:81"))).isEqualTo(Label.PUBLIC);

    Label city = mesh.label("city");
    writer.begin(writer.open(city, "test", null), writer.target("net:far:80").asPeer()).close();
    assertThat(reader.heldBy(reader.target("ads").asPeerAt("net:far:80"))).isEqualTo(city);
  }

  @Test
  void oneServerAtTwoAddressesHasOneMark() {
    String entry = "  \"net:%s:6379\": {kind: sink, purposes: [matchmaking]}\n";
    mesh.apply(POLICY + entry.formatted("inner") + entry.formatted("outer"));
    Target inner = writer.target("net:inner:6379").asPeerAt("net:10.0.0.1:6379");
    writer.begin(writer.open(religion, "test", null), inner).close();
    Label back = reader.heldBy(reader.target("net:outer:6379").asPeerAt("net:10.1.0.1:6379"));
    ExpectedFailure.of("two-entries-one-peer", () -> assertThat(back).isEqualTo(religion));
  }
}
