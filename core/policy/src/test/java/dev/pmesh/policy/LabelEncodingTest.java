package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LabelEncodingTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static Label of(int... ids) {
    var set = new BitSet();
    Arrays.stream(ids).forEach(set::set);
    return new Label(set.toLongArray(), null);
  }

  /** Stored labels outlive releases, so these bytes must never change their meaning. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1000             | Label{}
          100101           | Label{1}
          1002db0bd70b     | Label{3, 1499}
          120109           | Label{0, 3}
          110000           | Label{} for []
          110101020100020102 | Label{1} for [[0], [1, 2]]
          """)
  void formatOneStillOpens(String hex, String label) {
    byte[] bytes = HEX.parseHex(hex);
    assertThat(Label.decode(bytes)).hasToString(label);
    assertThat(Label.decode(bytes).encode()).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00",
        "0000",
        "10",
        "2000",
        "1400",
        "100000",
        "108000",
        "1200",
        "12020100",
        "10020505",
        "1001808004",
        "11000100",
        "11000201010100"
      })
  void damagedBytesAreNeverALabel(String hex) {
    assertThatThrownBy(() -> Label.decode(HEX.parseHex(hex)))
        .isInstanceOf(LabelFormatException.class);
  }

  @Test
  void fiveCategoriesFitInSeventeenBytesHoweverHighTheirIds() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 10_000; i++) {
      Label label = of(random.ints(5, 0, 1 + random.nextInt(LabelFormat.MAX_CATEGORIES)).toArray());
      assertThat(label.encode().length).isLessThanOrEqualTo(17);
      assertThat(Label.decode(label.encode())).isEqualTo(label);
    }
    assertThat(of(IntStream.range(0, 1_500).toArray()).encode()).hasSize(191);
  }

  @Test
  void readsFromTheMiddleOfAnArrayAndNoFurther() {
    byte[] framed = HEX.parseHex("ff100101ff");
    assertThat(Label.decode(framed, 1, 3)).isEqualTo(of(1));
    assertThatThrownBy(() -> Label.decode(framed, 1, 2)).isInstanceOf(LabelFormatException.class);
    assertThatThrownBy(() -> Label.decode(framed, 1, 9)).isInstanceOf(LabelFormatException.class);
  }

  @Test
  @Timeout(120)
  void fuzzedBytesAreRejectedOrCanonicalWithinAMemoryCap() {
    var world = new World(3, 1_500);
    Policy policy = Policy.EMPTY.next(world.text());
    var random = new SplittableRandom(4);
    int accepted = 0;
    for (int i = 0; i < 50_000; i++) {
      int inputs = 1 << random.nextInt(i % 50 == 0 ? 10 : 3);
      byte[] bytes =
          Label.joinAll(
                  Stream.generate(() -> world.draw(policy, 0.3).label()).limit(inputs).toList())
              .encode();
      assertThat(tryDecode(Arrays.copyOf(bytes, random.nextInt(bytes.length)))).isNull();
      for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
      }
      long before = THREADS.getCurrentThreadAllocatedBytes();
      Label label = tryDecode(bytes);
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(64 << 10);
      if (label != null) {
        accepted++;
        assertThat(label.encode()).isEqualTo(bytes);
        assertThat(policy.destination("d1").why(label).text() + policy.describe(label))
            .isNotBlank();
      }
    }
    assertThat(accepted).isPositive();
  }

  @Test
  void aCheckAllocatesNothing() {
    Label label = Samples.POLICY.label(List.of("profile", "location.city"), List.of("training"));
    Destination trainer = Samples.POLICY.destination("trainer");
    Verdict verdict = trainer.check(label);
    long before = THREADS.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 100_000; i++) {
      verdict = trainer.check(label);
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
    assertThat(verdict).isEqualTo(Verdict.BLOCK);
  }

  private static Label tryDecode(byte[] bytes) {
    try {
      return Label.decode(bytes);
    } catch (LabelFormatException e) {
      return null;
    }
  }
}
