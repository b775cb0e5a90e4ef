package dev.pmesh.sql;

import dev.pmesh.sql.syntax.TypeName;

/**
 * A column that statements may name.
 *
 * @param type as PostgreSQL's {@code format_type} prints it, such as {@code bigint}
 * @param exact false if its type runs code of its own, or its collation makes different texts
 *     equal, say by ignoring case
 */
public record Column(String name, String type, boolean exact) {
  public Column(String name, String type) {
    this(name, type, true);
  }

  public boolean isInteger() {
    return type.matches("smallint|integer|bigint");
  }

  /**
   * Whether one value of another type can equal several of this column's. A float rounds, a {@code
   * char} ignores trailing spaces, and two local times can be one instant. A name that is not a
   * built-in type's own may be a domain over one of these, or another spelling.
   */
  public boolean isBlurredBy(String other) {
    return switch (other) {
      case "float4", "float8", "float", "real", "double precision" ->
          !type.equals("real") && !type.equals("double precision");
      case "bpchar", "char", "character" ->
          !type.equals("text") && !type.equals("bpchar") && !type.startsWith("character(");
      case "timestamptz", "timestamp with time zone" -> !type.endsWith(" with time zone");
      default -> !TypeName.isBuiltIn(other);
    };
  }
}
