package dev.pmesh.jdbc.internal.store;

import dev.pmesh.sql.Sql;

/** How a table's tombstones are filed, by the type of its first key column. */
public enum Slot {
  INTEGER,
  TEXT,
  UUID,

  /** Equal values may be written differently, so all deleted rows share one tombstone. */
  SHARED;

  static Slot of(String type) {
    return switch (type) {
      case "smallint", "integer", "bigint" -> INTEGER;
      case "uuid" -> UUID;
      default -> type.matches("text|character varying(\\(\\d+\\))?") ? TEXT : SHARED;
    };
  }

  /** The slot of a value of the column. */
  public Sql of(Sql value) {
    return switch (this) {
      case INTEGER -> value;
      case TEXT -> Sql.builder().add("pmesh.slot((").add(value).add(")::text)").build();
      case UUID -> Sql.builder().add("pmesh.slot((").add(value).add(")::uuid::text)").build();
      case SHARED -> Sql.of("0");
    };
  }

  /** The slots of an array of the column's values, as an array. */
  public Sql ofEach(Sql array) {
    return switch (this) {
      case INTEGER -> array;
      case TEXT -> ofElements(array, "text[]");
      case UUID -> ofElements(array, "uuid[]");
      case SHARED -> Sql.of("ARRAY[0]");
    };
  }

  /** The cast gives an array without a type the one that a comparison with the column would. */
  private Sql ofElements(Sql array, String type) {
    return Sql.concat(
        "ARRAY(SELECT ", of(Sql.of("e")), " FROM unnest((", array, ")::" + type + ") e)");
  }
}
