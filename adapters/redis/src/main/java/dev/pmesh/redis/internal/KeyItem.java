package dev.pmesh.redis.internal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pmesh.enforcer.adapter.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key as a store sees it. Its first part names its keyspace, the next is the item's key, and the
 * others are the fields {@code part3} and so on. Its whole name stands for its value.
 */
public final class KeyItem implements Item {
  /** The keyspace of the keys that name none. */
  public static final String DEFAULT = "_";

  private static final int LONGEST_KEYSPACE = 64;
  private static final List<String> FIELDS = List.of("part3", "part4", "part5");

  private final byte[] name;
  private final byte[] key;
  private final List<Field> fields;
  private final boolean present;
  private final boolean expires;

  private KeyItem(byte[] name, byte[] key, List<Field> fields, boolean present, boolean expires) {
    this.name = name;
    this.key = key;
    this.fields = fields;
    this.present = present;
    this.expires = expires;
  }

  public static KeyItem of(byte[] name) {
    int start = skipColons(name, keyspaceEnd(name));
    int end = partEnd(name, start);
    byte[] key = part(name, start, end);
    List<Field> fields = end == name.length ? List.of() : new ArrayList<>();
    while (end < name.length && fields.size() < FIELDS.size()) {
      start = skipColons(name, end);
      end = partEnd(name, start);
      fields.add(new Field(FIELDS.get(fields.size()), part(name, start, end)));
    }
    return new KeyItem(name, key, fields, true, false);
  }

  public static String keyspace(byte[] name) {
    int end = keyspaceEnd(name);
    return end == 0 ? DEFAULT : new String(name, 0, end, ISO_8859_1);
  }

  /** The length of a word that starts the name and is followed by a colon, or else 0. */
  static int keyspaceEnd(byte[] name) {
    for (int at = 0; at < name.length && at <= LONGEST_KEYSPACE; at++) {
      byte c = name[at];
      if (c == ':') {
        return at;
      }
      boolean letter = (c | 0x20) >= 'a' && (c | 0x20) <= 'z';
      boolean inner = (c >= '0' && c <= '9') || c == '_' || c == '-' || c == '.';
      if (!letter && (at == 0 || !inner)) {
        break;
      }
    }
    return 0;
  }

  private static int skipColons(byte[] name, int from) {
    int at = from;
    while (at < name.length && name[at] == ':') {
      at++;
    }
    return at;
  }

  private static int partEnd(byte[] name, int from) {
    int at = from;
    while (at < name.length && name[at] != ':') {
      at++;
    }
    return at;
  }

  /** Without the braces of a hash tag. */
  private static byte[] part(byte[] name, int from, int to) {
    int braces = to - from > 1 && name[from] == '{' && name[to - 1] == '}' ? 1 : 0;
    return Arrays.copyOfRange(name, from + braces, to - braces);
  }

  KeyItem absent() {
    return new KeyItem(name, key, fields, false, false);
  }

  /** For a write that may make the key vanish, now or later. */
  KeyItem vanishing() {
    return new KeyItem(name, key, fields, true, true);
  }

  @Override
  public byte[] key() {
    return key;
  }

  @Override
  public byte @Nullable [] value() {
    return present ? name : null;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public boolean expires() {
    return expires;
  }
}
