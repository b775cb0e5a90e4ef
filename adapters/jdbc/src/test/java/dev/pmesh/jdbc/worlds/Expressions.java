package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Catalogue.Kind;
import dev.pmesh.jdbc.worlds.Catalogue.Routine;
import dev.pmesh.jdbc.worlds.Relation.Column;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Expressions and conditions. None depends on the order in which the server meets rows: where equal
 * values can look different, as 2 and 2.0 do, they are grouped and sorted as text.
 */
final class Expressions {
  private static final int DEPTH = 2;

  /** A table or view in a FROM clause. */
  record Use(String alias, Relation relation) {
    String of(String column) {
      return alias + "." + column;
    }

    Type keyType() {
      return relation.typeOf("k");
    }

    @Override
    public String toString() {
      return relation.name + " " + alias;
    }
  }

  private final Draft draft;
  private final Dice dice;

  Expressions(Draft draft) {
    this.draft = draft;
    this.dice = draft.dice;
  }

  Use use(String alias) {
    Schema schema = draft.schema;
    boolean view = !schema.views.isEmpty() && dice.percent(6);
    Relation table =
        dice.percent(alias.equals("a") ? 80 : 45) ? draft.focus.table() : draft.focus.partner();
    return new Use(alias, view ? dice.from(schema.views) : table);
  }

  static String asText(String value) {
    return "(" + value + ")::text COLLATE \"C\"";
  }

  String column(Use use) {
    return use.of(dice.from(columns(use)).name());
  }

  private List<Column> columns(Use use) {
    return dice.percent(12) ? use.relation.columns : use.relation.open();
  }

  /** A result column of any type. */
  String output(Use use) {
    if (!draft.dares(35)) {
      return column(use);
    }
    return switch (dice.below(12)) {
      case 0 ->
          dice.pick("@", "to_jsonb(@)", "row_to_json(@)", "@::text", "ROW(@.*)", "@ IS NULL")
              .replace("@", use.alias);
      case 1 -> userDefined(use);
      case 2 ->
          dice.percent(40) ? apply(dice.from(draft.catalogue.refused()), use, 1) : column(use);
      case 3, 4 -> special(use);
      default -> {
        Kind kind = dice.from(List.of(Kind.OPERATOR, Kind.FUNCTION, Kind.FUNCTION, Kind.CAST));
        yield apply(dice.from(draft.catalogue.traced(kind)), use, DEPTH);
      }
    };
  }

  private String userDefined(Use use) {
    Type type = dice.from(use.relation.columns).type();
    return switch (type) {
      case NOSY -> "3::nosy";
      case NOSY_PAIR -> dice.pick("'(3,a)'::nosy_pair", use.of("c") + " = '(3,a)'");
      case NOSY_ARRAY -> "'{3}'::nosy[]";
      default -> dice.percent(30) ? draft.schema.peeking(use.of("n")) : draft.constant(type);
    };
  }

  /** Forms that are grammar, and so are not in the catalogue. */
  private String special(Use use) {
    String form =
        dice.pick(
            "EXTRACT(day FROM %t)",
            "%t AT TIME ZONE 'UTC'",
            "(%t, %t) OVERLAPS (%t, interval '1' day)",
            "substring(%s FROM %i FOR %i)",
            "substring(%s SIMILAR 'w#\"%#\"' ESCAPE '#')",
            "trim(BOTH 'w' FROM %s)",
            "trim(LEADING FROM %s)",
            "position(%s IN %s)",
            "overlay(%s PLACING %s FROM 1)",
            "%s NOT SIMILAR TO 'w(1|2)%'",
            "%s ILIKE %s ESCAPE '!'",
            "%s LIKE ANY (ARRAY[%s, 'w%'])",
            "%s IS NFC NORMALIZED",
            "%i NOT BETWEEN SYMMETRIC %i AND %i",
            "%i IS DISTINCT FROM %i",
            "%i NOTNULL",
            "%i OPERATOR(pg_catalog.+) %i",
            "- %i ^ 2 * %i",
            "(%i, %s) < (%i, %s)",
            "greatest(%i, %i, NULL)",
            "CASE %i WHEN 1 THEN %s WHEN %i THEN 'b' END",
            "(ARRAY[%i, %i, 3])[%i]",
            "(ARRAY[[%i, 1], [2, 3]])[1:%i][:1]",
            "ARRAY(SELECT %i UNION SELECT 2 ORDER BY 1)",
            "(SELECT %i WHERE %i > 1)",
            "(VALUES (%s))",
            "make_interval(days => %i)",
            "twice(%i)",
            "%i::double precision::numeric(6, 2)",
            "%s::character varying(1)",
            "%t::timestamp(0) with time zone",
            "%i /* a ? /* nested */ comment */ + -- '\n 1",
            "lpad(%s, 4, 'x') || repeat(%s, 2)",
            "B'10' || X'1F'");
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < form.length(); i++) {
      int which = form.charAt(i) == '%' ? "sit".indexOf(form.charAt(i + 1)) : -1;
      if (which < 0) {
        text.append(form.charAt(i));
      } else {
        text.append(operand(List.of(Type.TEXT, Type.INT4, Type.TIMESTAMP).get(which), use, 1));
        i++;
      }
    }
    return text.toString();
  }

  String apply(Routine routine, Use use, int depth) {
    return routine.applyTo(operands(routine, use, depth));
  }

  private List<String> operands(Routine routine, Use use, int depth) {
    return routine.arguments().stream().map(type -> operand(type, use, depth - 1)).toList();
  }

  /** An expression of just this type, which can stand beside any operator. */
  String operand(Type type, Use use, int depth) {
    List<Routine> routines = draft.catalogue.giving(type);
    if (depth > 0 && !routines.isEmpty() && draft.dares(35)) {
      return "("
          + switch (dice.below(8)) {
            case 0 ->
                "CASE WHEN %s THEN %s ELSE %s END"
                    .formatted(test(use), operand(type, use, 0), operand(type, use, depth - 1));
            case 1 ->
                "coalesce(" + operand(type, use, depth - 1) + ", " + draft.constant(type) + ")";
            default -> apply(dice.from(routines), use, depth);
          }
          + ")";
    }
    List<Column> fitting = columns(use).stream().filter(c -> c.type().base() == type).toList();
    if (!fitting.isEmpty() && dice.percent(75)) {
      return use.of(dice.from(fitting).name());
    }
    if (type.family == Type.Family.NUMBER && dice.percent(50)) {
      return use.of("n") + "::" + type.cast();
    }
    return type == Type.TEXT && dice.percent(50) ? column(use) + "::text" : draft.constant(type);
  }

  String aggregate(Use use) {
    String filter = dice.percent(15) ? " FILTER (WHERE " + test(use) + ")" : "";
    if (draft.dares(35)) {
      Routine routine = dice.from(draft.catalogue.traced(Kind.AGGREGATE));
      // A parameter in the ORDER BY would be another than the one in the argument.
      List<String> values = operands(routine, use, 1);
      String order = values.stream().map(Expressions::asText).collect(Collectors.joining(", "));
      return routine.name() + "(" + String.join(", ", values) + " ORDER BY " + order + ")" + filter;
    }
    return switch (dice.below(6)) {
          case 0 -> "max(" + asText(column(use)) + ")";
          case 1 -> "sum(" + use.of("n") + ")";
          case 2 -> "count(DISTINCT " + asText(column(use)) + ")";
          case 3 -> "percentile_disc(0.5) WITHIN GROUP (ORDER BY " + use.of("n") + ")";
          default -> "count(*)";
        }
        + filter;
  }

  /** A condition on anything but the key. */
  String test(Use use) {
    if (draft.dares(20)) {
      return operand(Type.BOOL, use, DEPTH);
    }
    String n = use.of("n");
    return switch (dice.below(8)) {
      case 0 -> column(use) + dice.pick(" IS NULL", " IS NOT NULL");
      case 1 -> use.of("w") + dice.pick(" LIKE 'w%'", " < 'd'", " > 'd'");
      case 2 -> "length(" + column(use) + "::text) % 2 = " + dice.below(2);
      case 3 -> n + " % 2 = " + dice.below(2);
      default -> n + dice.pick(" = ", " <> ", " <> ", " > ", " <= ") + small();
    };
  }

  String small() {
    return draft.value(Type.INT4, () -> "" + (1 + dice.below(4)));
  }

  /** A condition that names one key, or seems to. */
  String oneKey(Use use) {
    String value = draft.key(use.keyType());
    String first = dice.percent(85) ? use.of("k") + " = " + value : value + " = " + use.of("k");
    return use.relation.key.contains("n") && dice.percent(70)
        ? first + " AND " + use.of("n") + " = " + small()
        : first;
  }

  /** A condition that bounds the key, or seems to. */
  String keys(Use use) {
    String k = use.of("k");
    Type type = use.keyType();
    String low = draft.key(type, () -> draft.focus.place() - dice.below(2));
    String high = draft.key(type, () -> draft.focus.place() + dice.below(3));
    String rest = use.relation.key.contains("n") ? dice.maybe(50, " AND @n IN (1, 2, 3, 4)") : "";
    String bound =
        switch (dice.below(20)) {
          case 0, 1, 2 -> k + " IN (" + dice.several(3, () -> draft.key(type)) + ")";
          case 3 -> k + " IN (" + low + ", " + dice.pick(high, "NULL", low) + ")";
          case 4, 5 -> k + " = ANY (" + draft.keys(type) + ")";
          case 6, 7 -> k + " BETWEEN " + low + " AND " + high;
          case 8, 9 ->
              k + dice.pick(" > ", " >= ") + low + " AND " + high + dice.pick(" > ", " >= ") + k;
          case 10, 11, 12 -> nearMiss(use, low, high);
          default -> oneKey(use);
        };
    return bound + rest.replace("@n", use.of("n"));
  }

  /** Each looks like a range, and reaches rows outside it. */
  private String nearMiss(Use use, String low, String high) {
    return dice.pick(
            "(@k = @low OR @k = @high)",
            "@k = @low OR @n = 2",
            "@n = 2 OR @n = 3 AND @k = @low",
            "NOT @k = @low",
            "(@k = @low) IS NOT TRUE",
            "@k = @low IS FALSE",
            "@k IN (@low) = false",
            "@k NOT IN (@low, @high)",
            "@k NOT BETWEEN @low AND @high",
            "@k BETWEEN SYMMETRIC @high AND @low",
            "@k <> ALL (ARRAY[@k]) OR @k = @low",
            "@k > @low",
            "@k IS NOT DISTINCT FROM @low",
            "(@k, @n) = (@low, 2)",
            "(@k, @n) IN ((@low, 1), (@high, 2))",
            "@k IN (@low, @k)",
            "@k = (SELECT @k)",
            "CASE WHEN @n > 1 AND @k = @low AND true THEN false ELSE true END",
            "@n BETWEEN 1 AND 4 AND @k = @low",
            "@k::text = @low::text",
            "@k::text COLLATE ignoring_case = @low::text",
            "true")
        .replace("@k", use.of("k"))
        .replace("@n", use.of("n"))
        .replace("@low", "(" + low + ")")
        .replace("@high", "(" + high + ")");
  }

  /** Keys, and perhaps a filter that drops some of their rows. */
  String where(Use use) {
    return keys(use) + filter(use);
  }

  String filter(Use use) {
    return dice.percent(45) ? " AND " + test(use) : "";
  }

  /** A join's condition. */
  String tie(Use a, Use b) {
    String onKeys = a.keyType().comparesWith(b.keyType()) ? "@b.k = @a.k" : "@b.n = @a.n";
    String other =
        dice.pick(
            onKeys + " AND @b.n = @a.n",
            onKeys.replace("=", "IS NOT DISTINCT FROM") + " AND @b.n = @a.n",
            onKeys.replace("=", ">="),
            "@b.w = @a.w",
            b.keyType().family == Type.Family.NUMBER ? "@b.k = @a.n" : "@b.k::text = @a.k::text");
    boolean swapped = dice.percent(50) && a.keyType() == b.keyType();
    return (dice.percent(70) ? onKeys : other)
        .replace("@a", swapped ? b.alias : a.alias)
        .replace("@b", swapped ? a.alias : b.alias);
  }
}
