package dev.pmesh.enforcer.adapter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record, row, entry or object, as a {@link Store} needs to see it: to find its member, and to
 * tie its label to it. A store changes none of the arrays.
 */
public interface Item {
  byte @Nullable [] key();

  /** Null if the item is removed or absent. A digest may stand for a large value. */
  byte @Nullable [] value();

  /** A header, tag or further column. A member's id in one is in UTF-8. */
  @SuppressWarnings("ArrayRecordComponent") // Fields are never compared.
  record Field(String name, byte @Nullable [] value) {}

  /** All else that a reader gets with it, always in the same order. Its seal covers them. */
  default List<Field> fields() {
    return List.of();
  }

  /** Whether the store will remove it by itself, at a time that its writer has chosen. */
  default boolean expires() {
    return false;
  }

  /** Whether it stands in for another item, so that its label and not its key says whose it is. */
  default boolean isStandIn() {
    return false;
  }

  /** Its place, for the audit. It must hold no member's data, so not the key. */
  default String reference() {
    return "";
  }

  /** An item's offset in an ordered log, such as a topic's partition. */
  record Position(String log, long offset) {}

  /** If it has one, a {@link ReadBatch} audits the items that consent keeps back as ranges. */
  default @Nullable Position position() {
    return null;
  }

  /** One that is only a key and a value. */
  static Item of(byte @Nullable [] key, byte @Nullable [] value) {
    return new Item() {
      @Override
      public byte @Nullable [] key() {
        return key;
      }

      @Override
      public byte @Nullable [] value() {
        return value;
      }
    };
  }
}
