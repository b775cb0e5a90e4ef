package dev.pmesh.sql.syntax;

import java.util.List;

/**
 * What an identifier in Calcite's tree stands for.
 *
 * @param parts a dotted name; for other roles the name, if any, that it gives a result column
 */
public record Leaf(Role role, Span span, List<String> parts) {
  public enum Role {
    /** A column, a table or an alias, which must be bound before the statement may run. */
    NAME,
    /** {@code *} or {@code t.*}, which must be bound too. */
    STAR,
    /** A literal, a parameter, or syntax that keeps a constant constant. */
    CONSTANT,
    /** A cast or typed literal: constant, and names a result column only if nothing else does. */
    TYPE,
    /** A function, or anything else that refers to nothing but is not a constant. */
    OPAQUE,
    /** The list of DISTINCT ON, as the first item of a select list. */
    DISTINCT_ON,
    /** Stands in for an empty select list, or for the table of a query without FROM. */
    NOTHING
  }

  public String last() {
    return parts.get(parts.size() - 1);
  }

  @Override
  public String toString() {
    return String.join(".", parts);
  }
}
