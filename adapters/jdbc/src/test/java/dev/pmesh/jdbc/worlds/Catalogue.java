package dev.pmesh.jdbc.worlds;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The server's own operators, casts, functions and aggregates over the types that have samples. */
final class Catalogue {
  /** Answers that change by themselves cannot be compared. Nor could the huge ones be fetched. */
  private static final String ROUTINES =
      """
      SELECT kind, name, result::text, ARRAY(SELECT typname::text
          FROM unnest(arguments) WITH ORDINALITY a (id, place) JOIN pg_type ON oid = id ORDER BY place)
      FROM (
        SELECT 'OPERATOR', oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), oprresult, oid
        FROM pg_operator
        UNION ALL SELECT 'CAST', '::', ARRAY[castsource], casttarget, oid FROM pg_cast
        UNION ALL SELECT CASE WHEN proretset THEN 'ROWS' WHEN prokind = 'a' THEN 'AGGREGATE'
            ELSE 'FUNCTION' END, proname, proargtypes::oid[], prorettype, oid
        FROM pg_proc WHERE prokind <> 'w' AND pronargs > 0 AND pronamespace = 'pg_catalog'::regnamespace
          AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate WHERE aggkind <> 'n')
          AND proname !~ '^(random|uuidv7|array_(shuffle|sample|fill)|age$|repeat|.pad|factorial|generate_series)'
      ) r (kind, name, arguments, returned, id),
      LATERAL (SELECT typname FROM pg_type WHERE oid = returned) t (result)
      WHERE id < 16384 ORDER BY 1, 2, id
      """;

  /** Tried as seldom as the refused ones. To move one would change what each seed stands for. */
  private static final Pattern RARE =
      Pattern.compile(
          "any_value|array_(reverse|sort)|bound_box|bpchar|bytea|casefold|cash_words|cidr|convert|crc32c?"
              + "|date_(add|subtract)|diagonal|erfc?|l?gamma|is(_normalized|horizontal|parallel|perp|vertical)"
              + "|json.*(_tz|_strict|_unique|_populate_.*)|macaddr(8|8_set7bit)?|money|name|normalize|pclose|popen"
              + "|pg_size_.*|pg_.*advisory.*|querytree|slope|timetz|to_(ascii|bin|oct)|ts_(debug|lexize|parse|token_type)"
              + "|tsquery_phrase|unicode_assigned|uuid_extract_.*|varbit|xml.*|xpath.*");

  interface Guard {
    boolean refuses(String sql) throws SQLException;
  }

  enum Kind {
    OPERATOR,
    CAST,
    FUNCTION,
    AGGREGATE,
    ROWS
  }

  record Routine(Kind kind, String name, List<Type> arguments, Type result) {
    String applyTo(List<String> values) {
      String symbol = name.replace("?", "??");
      return switch (kind) {
        case CAST -> values.get(0) + "::" + result.cast();
        case OPERATOR ->
            values.size() == 1
                ? symbol + " " + values.get(0)
                : values.get(0) + " " + symbol + " " + values.get(1);
        default -> name + "(" + String.join(", ", values) + ")";
      };
    }
  }

  private final ImmutableListMultimap<Kind, Routine> traced;
  private final ImmutableListMultimap<Type, Routine> scalars;
  private final List<Routine> refused;

  /** The guard refuses most functions, so it is asked which. Those are then tried less often. */
  Catalogue(Connection plain, Guard guard) throws SQLException {
    List<Routine> all = new ArrayList<>();
    try (Statement statement = plain.createStatement();
        ResultSet rows = statement.executeQuery(ROUTINES)) {
      while (rows.next()) {
        Kind kind = Kind.valueOf(rows.getString(1));
        String[] arguments = (String[]) rows.getArray(4).getArray();
        for (Type element : List.of(Type.INT4, Type.TEXT)) {
          List<Type> types = Stream.of(arguments).flatMap(a -> type(a, element).stream()).toList();
          Optional<Type> result = type(rows.getString(3), element);
          if (types.size() == arguments.length && result.isPresent()) {
            all.add(new Routine(kind, rows.getString(2), types, result.get()));
          }
        }
      }
    }
    List<Routine> accepted = new ArrayList<>();
    refused = new ArrayList<>();
    Map<String, Boolean> verdicts = new HashMap<>();
    for (Routine routine : all.stream().distinct().toList()) {
      if (!verdicts.containsKey(routine.name)) {
        List<String> nulls =
            routine.arguments.stream().map(type -> "NULL::" + type.cast()).toList();
        verdicts.put(
            routine.name,
            RARE.matcher(routine.name).matches()
                || guard.refuses("SELECT " + routine.applyTo(nulls) + " FROM t0"));
      }
      (verdicts.get(routine.name) ? refused : accepted).add(routine);
    }
    traced = Multimaps.index(accepted, Routine::kind);
    scalars =
        Multimaps.index(
            accepted.stream().filter(r -> r.kind.compareTo(Kind.FUNCTION) <= 0).toList(),
            Routine::result);
  }

  List<Routine> traced(Kind kind) {
    return traced.get(kind);
  }

  /** The operators, casts and functions that the guard traces, and that give this type. */
  List<Routine> giving(Type result) {
    return scalars.get(result);
  }

  List<Routine> refused() {
    return refused;
  }

  private static Optional<Type> type(String name, Type element) {
    boolean numbers = element == Type.INT4;
    return switch (name) {
      case "any", "anyelement", "anynonarray", "anycompatible" -> Optional.of(element);
      case "anyarray", "anycompatiblearray" ->
          Optional.of(numbers ? Type.INT4_ARRAY : Type.TEXT_ARRAY);
      case "anyrange" -> numbers ? Optional.of(Type.INT4RANGE) : Optional.empty();
      case "xml", "regclass" -> Optional.of(Type.TEXT);
      default -> Type.builtIn(name);
    };
  }
}
