package dev.pmesh.sql;

import com.google.common.collect.ImmutableListMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an INSERT, UPDATE or DELETE changes.
 *
 * @param alias the quoted name by which the statement knows the table
 * @param columns those that are given values
 * @param values for each of them, the numbers of the parameters that are its values, and {@link
 *     #NO_PARAMETER} for any other value but NULL
 * @param constants the values of those that are given only plain literals and parameters
 * @param proposed those to which an upsert gives their own {@code excluded} value
 * @param selected for those that a SELECT gives one of its columns, how {@link Rewrite#inserted}
 *     can name that
 * @param changesKey whether a SET clause assigns a primary-key column
 * @param newKey the literal or parameter, with its casts, that SET gives each such column, or null
 *     if it computes one. Those that keep their value are left out, as are those to which an upsert
 *     on the key gives their own {@code excluded} value.
 * @param conflictOnKey whether only the primary key can decide ON CONFLICT
 * @param conflictFilter whether DO UPDATE has a WHERE clause
 * @param returning whether the statement has a RETURNING list of its own
 * @param flat whether it has no query or other table, inserts one row at most, and has parameters
 *     only where {@link Rewrite#entries} would be in scope
 * @param choosesKeys whether rows decide which keys it inserts and which it leaves free. Not if a
 *     sequence or a random default gives the first key column.
 * @param candidates the keys among which it chooses so, or null if they could be any
 */
public record Write(
    Relation table,
    String alias,
    List<String> columns,
    ImmutableListMultimap<String, Integer> values,
    Map<String, List<Sql>> constants,
    Set<String> proposed,
    Map<String, String> selected,
    boolean changesKey,
    @Nullable Map<String, Sql> newKey,
    OnConflict onConflict,
    boolean conflictOnKey,
    boolean conflictFilter,
    boolean returning,
    boolean flat,
    boolean choosesKeys,
    @Nullable KeyRange candidates) {

  public static final int NO_PARAMETER = 0;

  public enum OnConflict {
    FAIL,
    DO_NOTHING,
    DO_UPDATE
  }
}
