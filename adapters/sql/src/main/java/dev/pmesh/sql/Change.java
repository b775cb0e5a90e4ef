package dev.pmesh.sql;

import java.util.List;

/**
 * One way in which a statement itself may change a table.
 *
 * @param kind INSERT, UPDATE or DELETE
 * @param columns those that are given values
 */
public record Change(Relation table, Analysis.Kind kind, List<String> columns) {}
