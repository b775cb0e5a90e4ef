package dev.pmesh.s3.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.adapter.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An object as a store sees it. The first part of its path is the item's key, and the next are the
 * fields {@code part2} to {@code part5}. Its whole key and its size stand for its value.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record ObjectItem(byte[] key, byte @Nullable [] value, List<Field> fields, boolean expires)
    implements Item {
  /** The metadata that can name an object's member. */
  public static final String MEMBER = "member";

  /** The size of one that was not known when its upload began. */
  public static final long ANY_SIZE = -1;

  private static final Splitter PATH = Splitter.on('/').omitEmptyStrings();
  private static final int PARTS = 5;

  /** An integer or a UUID, maybe as a partition's value or before a file's extensions. */
  private static final Pattern ID =
      Pattern.compile(
          "(?:\\w+=)?(\\d+|\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})(?:\\.\\p{Alpha}[\\w.]*)?");

  public static ObjectItem of(String key, long size, @Nullable String member) {
    List<byte[]> parts = PATH.splitToStream(key).limit(PARTS).map(ObjectItem::id).toList();
    List<Field> fields = new ArrayList<>();
    for (int i = 1; i < parts.size(); i++) {
      fields.add(new Field("part" + (i + 1), parts.get(i)));
    }
    if (member != null) {
      fields.add(new Field(MEMBER, member.getBytes(UTF_8)));
    }
    byte[] whole = (size + " " + key).getBytes(UTF_8);
    return new ObjectItem(parts.isEmpty() ? new byte[0] : parts.get(0), whole, fields, false);
  }

  /** For a request, a removal or a listing, which know only the key. */
  public static ObjectItem absent(String key) {
    ObjectItem item = of(key, ANY_SIZE, null);
    return new ObjectItem(item.key, null, item.fields, false);
  }

  private static byte[] id(String part) {
    Matcher id = ID.matcher(part);
    return (id.matches() ? id.group(1) : part).getBytes(UTF_8);
  }

  /** Its writer has chosen tags, by which a rule of the bucket's may remove it. */
  ObjectItem expiring(boolean tagged) {
    return new ObjectItem(key, value, fields, tagged);
  }

  ObjectItem inUpload(String id) {
    List<Field> more = new ArrayList<>(fields);
    more.add(new Field("upload", id.getBytes(UTF_8)));
    return new ObjectItem(key, value, more, expires);
  }
}
