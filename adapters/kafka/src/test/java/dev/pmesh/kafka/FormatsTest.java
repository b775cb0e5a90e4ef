package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.kafka.admin.TopicDecisions;
import dev.pmesh.kafka.admin.TopicDecisions.Phase;
import dev.pmesh.kafka.admin.TopicDecisions.Skip;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.Mutations;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Samples of what is stored, which later releases must still read, and fuzzing of the decoders. */
@Timeout(120)
class FormatsTest {
  private static final byte[] HEADER_V1 = HexFormat.of().parseHex("120103b754a4a9");
  private static final byte[] HEADER_V2 = HexFormat.of().parseHex("966f4d120103ccd97af3");
  private static final byte[] HEADER_V3 = HexFormat.of().parseHex("03166f4d12010381ca036e");
  private static final Header TRACE = new RecordHeader("trace", new byte[] {7});
  private static final byte[] DECISIONS_V1 =
      HexFormat.of()
          .parseHex(
              "0102"
                  + "00000001"
                  + "0000000000000003"
                  + "00000001"
                  + "00000002"
                  + "0000000000000007"
                  + "0000000000000009");
  private static final byte[] KEY = "ann".getBytes(UTF_8);
  private static final byte[] VALUE = "faith".getBytes(UTF_8);
  private static final int ROUNDS = 200_000;

  @AutoClose private final TestMesh mesh = TestMesh.start(KafkaScenario.POLICY);
  private final Topic topic = topic("t-events");

  private final SplittableRandom random = new SplittableRandom(1);

  private Topic topic(String name) {
    return new Topic(name, mesh.enforcer("ads").boundary());
  }

  private Label read(Topic topic, byte[] header, byte[] key, byte[] value, Header... others) {
    ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>(topic.name, 0, 0, key, value);
    List.of(others).forEach(record.headers()::add);
    record.headers().add("pm", header);
    return LabelHeader.take(new RecordItem.Read(record), topic);
  }

  private byte[] write(Label label, byte[] key, byte[] value, Header... others) {
    Headers headers = new RecordHeaders(others);
    return topic.store.sealUnchecked(label, RecordItem.of(key, value, headers));
  }

  @Test
  void theFirstHeaderFormatIsStillRead() {
    assertThat(read(topic, HEADER_V1, KEY, VALUE)).isEqualTo(mesh.label("religion", "city"));
  }

  @Test
  void theSecondHeaderFormatIsStillReadAndNeitherEarlierOneMindsOtherHeaders() {
    Label label = mesh.label("religion", "city");
    assertThat(read(topic, HEADER_V2, KEY, VALUE)).isEqualTo(label);
    assertThat(read(topic, HEADER_V2, KEY, VALUE, TRACE)).isEqualTo(label);
    assertThat(read(topic, HEADER_V1, KEY, VALUE, TRACE)).isEqualTo(label);
  }

  @Test
  void theThirdHeaderFormatIsWrittenAndRead() {
    Label label = mesh.label("religion", "city");
    assertThat(write(label, KEY, VALUE, TRACE))
        .asHexString()
        .isEqualToIgnoringCase(HexFormat.of().formatHex(HEADER_V3));
    assertThat(read(topic, HEADER_V3, KEY, VALUE, TRACE)).isEqualTo(label);
  }

  @Test
  void aLabelBelongsToItsSendersHeadersInTheirOrder() {
    Header flag = new RecordHeader("flag", null);
    byte[] sealed = write(Label.PUBLIC, KEY, VALUE, TRACE, flag);
    assertThat(read(topic, sealed, KEY, VALUE, TRACE, flag)).isEqualTo(Label.PUBLIC);
    assertThat(read(topic, sealed, KEY, VALUE, flag, TRACE)).isNull();
    assertThat(read(topic, sealed, KEY, VALUE, TRACE)).isNull();
    assertThat(read(topic, sealed, KEY, VALUE, TRACE, flag, flag)).isNull();
    assertThat(read(topic, sealed, KEY, VALUE, TRACE, new RecordHeader("flag", new byte[0])))
        .isNull();
    assertThat(read(topic, sealed, KEY, VALUE, TRACE, new RecordHeader("faith", null))).isNull();
  }

  @Test
  void theFirstDecisionsFormatIsStillRead() {
    TopicDecisions sample =
        new TopicDecisions(Phase.CUT_OVER, List.of(3L), List.of(new Skip(2, 7, 9)));
    assertThat(TopicDecisions.decode(DECISIONS_V1)).isEqualTo(sample);
    assertThat(sample.assumesLabel(0, 2)).isTrue();
    assertThat(sample.assumesLabel(0, 3)).isFalse();
    assertThat(sample.assumesLabel(1, 0)).as("a partition added later").isFalse();
    assertThatThrownBy(() -> TopicDecisions.decode(new byte[] {2}))
        .hasMessageContaining("format 2");
  }

  @Test
  void aLabelBelongsToOneTopicKeyAndValue() {
    byte[] empty = {};
    byte[] tombstone = write(Label.PUBLIC, KEY, null);
    assertThat(read(topic, tombstone, KEY, null)).isEqualTo(Label.PUBLIC);
    assertThat(read(topic, tombstone, KEY, empty)).isNull();
    assertThat(read(topic, tombstone, null, KEY)).isNull();
    assertThat(read(topic("t-other"), tombstone, KEY, null)).isNull();
  }

  @Test
  void noChangeToARecordLeavesItALabel() {
    for (int round = 0; round < 3 * ROUNDS; round++) {
      byte[][] parts = {List.of(HEADER_V1, HEADER_V2, HEADER_V3).get(round % 3), KEY, VALUE};
      int changed = random.nextInt(parts.length);
      parts[changed] = Mutations.mutate(parts[changed], random);
      assertThat(Mutations.capped(() -> read(topic, parts[0], parts[1], parts[2], TRACE))).isNull();
    }
  }

  @Test
  void damagedDecisionsAreRefusedOrReadExactly() {
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = Mutations.mutate(DECISIONS_V1, random);
      try {
        assertThat(Mutations.capped(() -> TopicDecisions.decode(bytes)).encode()).isEqualTo(bytes);
      } catch (IllegalArgumentException damaged) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, ROUNDS - 1);
  }
}
