package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.tidewell.wire.Truths;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Puts the mesh's labels into the checker's terms. Only the guarded side has this work, so it goes
 * by ids and not by names, which would show as a cost of the mesh.
 */
final class Beliefs {
  private static final int UNKNOWN = -1;

  private final int[] positionsById;

  /** Ids are stable and a run declares no new category, so its first policy names them all. */
  Beliefs(Policy policy, Truths truths) {
    List<String> names = truths.categories();
    positionsById = new int[policy.label(names).categoryIds().length()];
    Arrays.fill(positionsById, UNKNOWN);
    for (int position = 0; position < names.size(); position++) {
      int id = policy.label(List.of(names.get(position))).categoryIds().nextSetBit(0);
      positionsById[id] = position;
    }
  }

  Provenance of(Label label) {
    BitSet ids = label.categoryIds();
    int[] positions = new int[ids.cardinality()];
    for (int i = 0, id = -1; i < positions.length; i++) {
      id = ids.nextSetBit(id + 1);
      positions[i] = positionsById[id];
    }
    return Provenance.of(positions);
  }
}
