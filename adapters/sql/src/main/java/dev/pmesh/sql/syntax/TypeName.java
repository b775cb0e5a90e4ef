package dev.pmesh.sql.syntax;

import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A type as written in a cast, a typed literal or a column definition.
 *
 * @param name the type's own name in PostgreSQL, such as {@code int4}, without schema or modifiers
 * @param schema where the type is, if it is not built in
 * @param end the index of the token after it
 */
public record TypeName(String name, @Nullable String schema, boolean array, int end) {
  private static final Map<String, String> SYNONYMS =
      Map.ofEntries(
          Map.entry("int", "int4"),
          Map.entry("integer", "int4"),
          Map.entry("smallint", "int2"),
          Map.entry("bigint", "int8"),
          Map.entry("real", "float4"),
          Map.entry("float", "float8"),
          Map.entry("double", "float8"),
          Map.entry("decimal", "numeric"),
          Map.entry("dec", "numeric"),
          Map.entry("boolean", "bool"),
          Map.entry("char", "bpchar"),
          Map.entry("nchar", "bpchar"),
          Map.entry("character", "bpchar"));

  // Not regclass and its like, whose input and output read the system catalogs.
  private static final Set<String> BUILT_IN =
      Vocabulary.words(
          """
          bit bool box bpchar bytea char cidr circle date datemultirange daterange float4 float8
          inet int2 int4 int4multirange int4range int8 int8multirange int8range interval json jsonb
          jsonpath line lseg macaddr macaddr8 money name numeric nummultirange numrange oid path
          pg_lsn point polygon regconfig text time timestamp timestamptz timetz tsmultirange tsquery
          tsrange tstzmultirange tstzrange tsvector uuid varbit varchar xml
          """);
  private static final Set<String> INTERVAL_FIELDS =
      Vocabulary.words("year month day hour minute second");

  /** Reads a type as {@code format_type} prints it. */
  public static TypeName of(String text) {
    return read(new Tokens(new Lexer(text, Lexer.Dialect.NATIVE).nextStatement()), 0);
  }

  public static TypeName read(Tokens tokens, int from) {
    List<String> parts = tokens.dotted(from);
    String name = parts.get(parts.size() - 1);
    int at = tokens.afterDotted(from);
    if (parts.size() == 1 && tokens.get(from).type() == Token.Type.WORD) {
      at = name.equals("double") ? tokens.skip(at, "precision") : at;
      name = SYNONYMS.getOrDefault(name, name);
      if (tokens.is(at, "varying") && (name.equals("bpchar") || name.equals("bit"))) {
        name = name.equals("bit") ? "varbit" : "varchar";
        at++;
      }
    }
    at = modifiers(tokens, name.equals("interval") ? intervalFields(tokens, at) : at);
    if (name.equals("time") || name.equals("timestamp")) {
      name += tokens.is(at, "with", "time", "zone") ? "tz" : "";
      at = tokens.skip(tokens.skip(at, "with", "time", "zone"), "without", "time", "zone");
    }
    int scalar = at;
    at = tokens.skip(at, "array");
    while (tokens.is(at, "[") && onlyNumbers(tokens, at)) {
      at = tokens.partner(at) + 1;
    }
    String given = parts.size() == 1 ? null : parts.get(parts.size() - 2);
    boolean builtIn = (given == null || given.equals("pg_catalog")) && BUILT_IN.contains(name);
    String schema = builtIn ? null : given == null ? Relation.DEFAULT_SCHEMA : given;
    return new TypeName(name, schema, at > scalar, at);
  }

  /** Whether it is one of the listed data types of PostgreSQL. */
  public boolean builtIn() {
    return schema == null;
  }

  /** A name that no other type has, and that its arrays share. */
  public String qualified() {
    return schema == null ? name : Sql.quote(schema) + "." + Sql.quote(name);
  }

  /** Skips {@code DAY} or {@code DAY TO SECOND (3)}. */
  static int intervalFields(Tokens tokens, int at) {
    if (!isField(tokens.get(at))) {
      return at;
    }
    return modifiers(
        tokens, tokens.is(at + 1, "to") && isField(tokens.get(at + 2)) ? at + 3 : at + 1);
  }

  static int modifiers(Tokens tokens, int at) {
    return tokens.is(at, "(") && onlyNumbers(tokens, at) ? tokens.partner(at) + 1 : at;
  }

  private static boolean isField(Token token) {
    return token.type() == Token.Type.WORD && INTERVAL_FIELDS.contains(token.text());
  }

  private static boolean onlyNumbers(Tokens tokens, int open) {
    for (int i = open + 1; i < tokens.partner(open); i++) {
      if (tokens.get(i).type() != Token.Type.NUMBER && !tokens.is(i, ",")) {
        return false;
      }
    }
    return true;
  }
}
