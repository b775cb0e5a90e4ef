package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class LeavesTest {
  private static final int PLACE = 7;

  /** Labels carry digests of these bytes, so every build must come to the same. */
  @Test
  void keysThatComeOneByOneGiveTheBytesOfPackingThemAll() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      long[] blocks = random.longs(1 + round % 4).map(any -> any << Leaves.BLOCK_BITS).toArray();
      TreeSet<Long> all = new TreeSet<>();
      byte[] leaf = Leaves.pack(PLACE, MemberSet.NO_KEYS, 0);
      for (int step = 0; step < 100; step++) {
        long key = blocks[random.nextInt(blocks.length)] + random.nextInt(64) * 16L;
        all.add(key);
        leaf = Leaves.with(leaf, PLACE, new long[] {key}, MemberSet.NO_KEYS);

        long[] keys = all.stream().mapToLong(Long::longValue).toArray();
        assertThat(leaf).isEqualTo(Leaves.pack(PLACE, keys, keys.length));
      }
    }
  }
}
