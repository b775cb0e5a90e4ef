package dev.pmesh.protocol.audit;

import java.util.Base64;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * References that stand for several offsets of one log. {@code t-3@5..9} has each from 5 to 9. One
 * with gaps ends in a slash and a bit for each of those, lowest first, in Base64 for URLs.
 */
public final class OffsetSets {
  private static final Pattern ONE = Pattern.compile("(.*@)(\\d{1,18})");
  private static final Pattern SEVERAL =
      Pattern.compile("(.*@)(\\d{1,18})\\.\\.(\\d{1,18})(?:/([\\w-]+))?");

  private OffsetSets() {}

  /** Takes at least one offset, each as its distance from a base. */
  public static String reference(String log, long base, BitSet offsets) {
    int first = offsets.nextSetBit(0);
    int end = offsets.length();
    String range = log + "@" + (base + first) + (end == first + 1 ? "" : ".." + (base + end - 1));
    if (offsets.cardinality() == end - first) {
      return range;
    }
    byte[] bits = offsets.get(first, end).toByteArray();
    return range + "/" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  /** Whether any record's reference is the wanted one, or a set that has that offset. */
  public static boolean covers(String reference, String wanted) {
    if (reference.equals(wanted) || !reference.contains("..")) {
      return reference.equals(wanted);
    }
    Matcher set = SEVERAL.matcher(reference);
    Matcher one = ONE.matcher(wanted);
    if (!set.matches() || !one.matches() || !set.group(1).equals(one.group(1))) {
      return false;
    }
    long offset = Long.parseLong(one.group(2));
    long index = offset - Long.parseLong(set.group(2));
    String bits = set.group(4);
    return index >= 0
        && offset <= Long.parseLong(set.group(3))
        && (bits == null || isSet(bits, index));
  }

  private static boolean isSet(String bits, long index) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(bits);
      return index < 8L * bytes.length && BitSet.valueOf(bytes).get((int) index);
    } catch (IllegalArgumentException someRequestsId) {
      return false;
    }
  }
}
