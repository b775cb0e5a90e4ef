package dev.pmesh.policy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Fingerprints of the names behind ids. Ids are given out in order and for good, so a running
 * checksum of the names up to a label's highest id stays the same in every later version, and
 * differs where the same ids were given out a second time.
 */
final class Meanings {
  private static final int MASK = (1 << Policy.MEANING_BITS) - 1;

  private final List<String> categoryNames;
  private final List<String> purposeNames;
  private final int[] categories;
  private final int[] purposes;

  Meanings(Rules rules) {
    categoryNames = rules.categories().names();
    categories = runningChecksums(categoryNames);
    purposeNames = rules.purposes().names();
    purposes = runningChecksums(purposeNames);
  }

  /** The label's ids must all be known. */
  int of(Label label) {
    return (categories[label.limit] + 31 * purposes[purposeLimit(label)]) & MASK;
  }

  /**
   * Whether a restore set the label's highest category aside, which bars it from every purpose, or
   * its highest purpose, which no destination has.
   */
  boolean isSetAside(Label label) {
    return isSetAside(categoryNames, label.limit) || isSetAside(purposeNames, purposeLimit(label));
  }

  private static boolean isSetAside(List<String> names, int limit) {
    return limit > 0 && Names.isSetAside(names.get(limit - 1));
  }

  private static int purposeLimit(Label label) {
    int limit = 0;
    if (label.declared != null) {
      for (String path : label.declared.paths) {
        // A purpose gets its id after its ancestors have theirs.
        limit = Math.max(limit, path.charAt(path.length() - 1) + 1);
      }
    }
    return limit;
  }

  /** Whether each id of the earlier section has the same name in the later, or is set aside. */
  static boolean areKept(Section<?> earlier, Section<?> later) {
    if (later.startsWithNamesOf(earlier)) {
      return true;
    }
    if (later.size() < earlier.size()) {
      return false;
    }
    for (int id = 0; id < earlier.size(); id++) {
      String name = later.names().get(id);
      if (!name.equals(earlier.names().get(id)) && !Names.isSetAside(name)) {
        return false;
      }
    }
    return true;
  }

  private static int[] runningChecksums(List<String> names) {
    int[] checksums = new int[names.size() + 1];
    var crc = new CRC32C();
    for (int id = 0; id < names.size(); id++) {
      crc.update(names.get(id).getBytes(StandardCharsets.UTF_8));
      // No name has a control character.
      crc.update('\n');
      checksums[id + 1] = (int) crc.getValue();
    }
    return checksums;
  }
}
