package dev.pmesh.checker;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the judge must ask of the world after a run, because no history holds it. */
public interface Evidence {
  /** For a run that has no audit. */
  Evidence NONE =
      new Evidence() {
        @Override
        public boolean hasBlock(String auditId) {
          return false;
        }

        @Override
        public long declassifications(String declassifier, String reference) {
          return 0;
        }
      };

  /** Whether the audit holds a block with this id. */
  boolean hasBlock(String auditId);

  /** Whether that block only made a consumer take its batch apart. */
  default boolean dividesBatch(String auditId) {
    return false;
  }

  /** How many uses of the declassifier the audit holds under this reference. */
  long declassifications(String declassifier, String reference);

  /**
   * Whether the audit has a record from that span of a flow that was observed with all of these.
   */
  default boolean hasObservation(String destination, List<String> categories, long from, long to) {
    return false;
  }

  /**
   * What else the requests with these references touched. A blocked read or reply hides its payload
   * from the process that records it, so the judge asks before it calls a block needless.
   */
  default Map<String, Provenance> alsoTouched(Set<String> references) {
    return Map.of();
  }

  /** The members whose data that work may have held. */
  default Map<String, Members> members(Set<String> references) {
    return Map.of();
  }

  /** Some members, and whether they are those of a batch. */
  record Members(List<Integer> ids, boolean aggregate) {}
}
