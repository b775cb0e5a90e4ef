package dev.pmesh.sql;

/**
 * A column that statements may name.
 *
 * @param type as PostgreSQL's {@code format_type} prints it, such as {@code bigint}
 * @param exact false if its type runs code of its own, or its collation makes different texts
 *     equal, say by ignoring case
 * @param enumerated whether its type is an enum
 */
public record Column(String name, String type, boolean exact, boolean enumerated) {
  public Column(String name, String type) {
    this(name, type, true, false);
  }
}
