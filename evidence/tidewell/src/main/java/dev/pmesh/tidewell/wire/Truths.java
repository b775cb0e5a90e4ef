package dev.pmesh.tidewell.wire;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.workload.Rules;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Converts between provenance, category names and the bit strings that rows keep it in. */
public final class Truths {
  private final List<String> categories;
  private final Map<String, Integer> positions = new HashMap<>();

  public Truths(Rules rules) {
    categories = rules.categories();
    categories.forEach(category -> positions.put(category, positions.size()));
  }

  /** The names, in the order of their positions. */
  public List<String> categories() {
    return categories;
  }

  public Provenance of(Collection<String> names) {
    int[] indexes = new int[names.size()];
    int next = 0;
    for (String name : names) {
      indexes[next++] = Objects.requireNonNull(positions.get(name), name);
    }
    return Provenance.of(indexes);
  }

  /** The text of a PostgreSQL bit string. All have one length, so that the database can or them. */
  public String toBits(Provenance truth) {
    char[] bits = new char[Math.max(1, categories.size())];
    Arrays.fill(bits, '0');
    truth.indexes().forEach(index -> bits[index] = '1');
    return new String(bits);
  }

  public static Provenance fromBits(String bits) {
    BitSet set = new BitSet();
    for (int index = bits.indexOf('1'); index >= 0; index = bits.indexOf('1', index + 1)) {
      set.set(index);
    }
    return Provenance.fromBitmap(set.toByteArray());
  }
}
