package dev.pmesh.protocol.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Numbers distinct values in order of appearance, and encodes each only once. */
final class Dictionary<V, E> {
  private final Map<V, Integer> positions = new HashMap<>();
  private final List<E> encoded = new ArrayList<>();
  private final Function<V, E> encoder;
  private final ToIntFunction<E> weigher;
  private long bytes;

  Dictionary(Function<V, E> encoder, ToIntFunction<E> weigher) {
    this.encoder = encoder;
    this.weigher = weigher;
  }

  int positionOf(V value) {
    Integer known = positions.get(value);
    if (known != null) {
      return known;
    }
    E entry = encoder.apply(value);
    bytes += weigher.applyAsInt(entry);
    encoded.add(entry);
    positions.put(value, encoded.size() - 1);
    return encoded.size() - 1;
  }

  List<E> encoded() {
    return encoded;
  }

  /** An upper bound on the encoded size. */
  long bytes() {
    return bytes;
  }
}
