package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.wire.Formats;
import java.util.HashMap;
import java.util.Map;

/** The mesh's decision on formats. Its versions only rise, so an old copy is still safe to use. */
public final class FormatsInUse {
  private FormatsInUse() {}

  /** Whether every process that can still act reads this version. */
  public static boolean mayWrite(Formats inUse, Format format, int version) {
    return version <= format.baseline() || version <= inUse.getWrittenOrDefault(format.id(), 0);
  }

  /** Those of a new control plane. */
  public static Formats ofThisBuild() {
    Map<String, Integer> own = FormatsRead.THIS_BUILD.announced();
    return Formats.newBuilder().putAllRequired(own).putAllWritten(own).build();
  }

  /** Only the versions: the higher of each. */
  public static Formats union(Formats one, Formats other) {
    return Formats.newBuilder()
        .putAllRequired(higher(one.getRequiredMap(), other.getRequiredMap()))
        .putAllWritten(higher(one.getWrittenMap(), other.getWrittenMap()))
        .build();
  }

  public static Map<String, Integer> higher(Map<String, Integer> one, Map<String, Integer> other) {
    Map<String, Integer> both = new HashMap<>(one);
    other.forEach((format, version) -> both.merge(format, version, Math::max));
    return both;
  }

  /** Whether some version is required, and still waits for its fence. */
  public static boolean isRising(Formats inUse) {
    return !inUse.getRequiredMap().equals(inUse.getWrittenMap());
  }
}
