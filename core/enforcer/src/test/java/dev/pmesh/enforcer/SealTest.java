package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SealTest {
  private final byte[] key = {1, 2};
  private final byte[] value = {3};
  private final byte[] sealed = Seal.seal(Label.PUBLIC, key, value);

  @Test
  void opensOnlyWithTheSameParts() {
    assertThat(Seal.open(sealed, key, value)).isEqualTo(Label.PUBLIC);
    assertDamaged(sealed, key, new byte[] {4});
    assertDamaged(sealed, new byte[] {1}, new byte[] {2, 3});
    assertDamaged(Seal.seal(Label.PUBLIC, key, null), key, new byte[0]);
  }

  @Test
  void everyCutAndEveryFlippedBitIsDamage() {
    for (int length = 0; length < sealed.length; length++) {
      assertDamaged(Arrays.copyOf(sealed, length), key, value);
    }
    for (int bit = 0; bit < sealed.length * 8; bit++) {
      byte[] flipped = sealed.clone();
      flipped[bit / 8] = (byte) (flipped[bit / 8] ^ (1 << (bit % 8)));
      assertDamaged(flipped, key, value);
    }
  }

  private static void assertDamaged(byte[] seal, byte[] key, byte[] value) {
    assertThatThrownBy(() -> Seal.open(seal, key, value)).isInstanceOf(LabelFormatException.class);
  }
}
