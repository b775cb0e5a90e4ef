package dev.pmesh.s3.internal;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object with the seal that its metadata holds. S3 stores the two in one step, for each version.
 *
 * @param seal null if it has none, and empty if that is damaged
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Labelled(ObjectItem item, byte @Nullable [] seal) {
  static final String NAME = "pmesh-label";

  /** The format, the size or -1, and the seal. */
  private static final Pattern FORM = Pattern.compile("1\\.(-1|\\d{1,18})\\.([\\w-]+)");

  /** Takes the whole object's size, if the reply has told it. */
  public static Labelled of(String key, Map<String, String> metadata, @Nullable Long size) {
    String member = find(metadata, ObjectItem.MEMBER);
    String text = find(metadata, NAME);
    Matcher form = FORM.matcher(text == null ? "" : text);
    if (!form.matches()) {
      return new Labelled(
          ObjectItem.of(key, ObjectItem.ANY_SIZE, member), text == null ? null : new byte[0]);
    }
    long sealed = Long.parseLong(form.group(1));
    boolean fits = sealed == ObjectItem.ANY_SIZE || size == null || size == sealed;
    return new Labelled(
        ObjectItem.of(key, sealed, member), fits ? decode(form.group(2)) : new byte[0]);
  }

  /** From a reply's length and range. Null if it is a part, and does not say of how much. */
  static @Nullable Long wholeSize(@Nullable Long length, @Nullable String range, boolean partial) {
    return range != null
        ? Longs.tryParse(range.substring(range.lastIndexOf('/') + 1))
        : partial ? null : length;
  }

  /** Names of metadata are headers' names, whose case does not count. */
  static @Nullable String find(Map<String, String> metadata, String name) {
    for (Map.Entry<String, String> entry : metadata.entrySet()) {
      if (Ascii.equalsIgnoreCase(entry.getKey(), name)) {
        return entry.getValue();
      }
    }
    return null;
  }

  static Map<String, String> without(Map<String, String> metadata) {
    Map<String, String> shown = new HashMap<>(metadata);
    shown.keySet().removeIf(name -> Ascii.equalsIgnoreCase(name, NAME));
    return shown;
  }

  static Map<String, String> with(Map<String, String> metadata, long size, byte[] seal) {
    Map<String, String> stored = without(metadata);
    stored.put(NAME, "1." + size + "." + encode(seal));
    return stored;
  }

  static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  static byte[] decode(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException damaged) {
      return new byte[0];
    }
  }
}
