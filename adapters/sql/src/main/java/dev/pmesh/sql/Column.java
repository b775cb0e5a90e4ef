package dev.pmesh.sql;

import java.util.List;

/**
 * A column that statements may name.
 *
 * @param type as PostgreSQL's {@code format_type} prints it, such as {@code bigint}
 * @param exact false if its type holds one from an extension, or its collation makes different
 *     texts equal, say by ignoring case
 * @param enumerated whether its type is an enum
 * @param derivedFrom the columns that it is generated from, which whoever reads it reads too
 */
public record Column(
    String name, String type, boolean exact, boolean enumerated, List<String> derivedFrom) {
  public Column(String name, String type) {
    this(name, type, true, false, List.of());
  }
}
