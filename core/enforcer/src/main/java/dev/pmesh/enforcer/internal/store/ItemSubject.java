package dev.pmesh.enforcer.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Subjects;
import org.jspecify.annotations.Nullable;

/**
 * Finds an item's member where the policy's {@code subjects} say. One who is missing, named twice
 * or in another encoding is unknown.
 */
record ItemSubject(Consent consent, String by) {
  boolean isNobody() {
    return by.equals(Consent.NONE);
  }

  /** Whether only its label can say whose an item is. */
  boolean isLeftToTheLabel(Item item) {
    return !isNobody() && item.isStandIn();
  }

  /** Of an item that is made of data with these subjects. */
  Subjects of(Item item, Subjects madeOf) {
    byte[] key = item.key();
    return switch (by) {
      case Consent.NONE -> Subjects.NOBODY;
      case "key" -> ofText(key, madeOf);
      case "key:long", "key:int" -> {
        Long id = number(key);
        yield id == null || key == null ? Subjects.UNKNOWN : of(id, key);
      }
      default -> ofText(field(item), madeOf);
    };
  }

  /** An erasure goes by the id as it is written, also one that is not sure. */
  boolean isErased(Item item) {
    return switch (by) {
      case Consent.NONE -> false;
      case "key" -> isErased(item.key());
      case "key:long", "key:int" -> {
        Long id = number(item.key());
        yield id != null && consent.isErased(id.toString());
      }
      default -> isErased(field(item));
    };
  }

  private boolean isErased(byte @Nullable [] id) {
    return id != null && consent.isErased(new String(id, UTF_8));
  }

  private byte @Nullable [] field(Item item) {
    String name = Consent.header(by);
    Item.Field found = null;
    for (Item.Field field : item.fields()) {
      if (field.name().equals(name)) {
        if (found != null) {
          return null;
        }
        found = field;
      }
    }
    return found == null ? null : found.value();
  }

  private @Nullable Long number(byte @Nullable [] key) {
    if (key == null || key.length != (by.equals("key:long") ? Long.BYTES : Integer.BYTES)) {
      return null;
    }
    return key.length == Long.BYTES ? Longs.fromByteArray(key) : Ints.fromByteArray(key);
  }

  /** A number in text can have a binary one's length, and is then of both members. */
  private Subjects of(long id, byte[] key) {
    Subjects binary = consent.of(Members.key(id));
    for (byte each : key) {
      if (each < '0' || each > '9') {
        return binary;
      }
    }
    return binary.join(ofText(key, Subjects.NOBODY));
  }

  private Subjects ofText(byte @Nullable [] bytes, Subjects madeOf) {
    return bytes == null ? Subjects.UNKNOWN : consent.of(new String(bytes, UTF_8), madeOf);
  }
}
