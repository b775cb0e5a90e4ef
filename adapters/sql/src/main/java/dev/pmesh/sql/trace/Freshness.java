package dev.pmesh.sql.trace;

import com.google.common.base.Ascii;
import dev.pmesh.sql.Relation;
import java.util.regex.Pattern;

/**
 * Whether an expression gives a value that it never gave before. Being volatile is not enough, as
 * {@code clock_timestamp()::date} and {@code nextval('s') % 4} show.
 */
enum Freshness {
  /** Nobody can ask for a value that it would have given. */
  RANDOM,
  SEQUENCE,
  NONE;

  private static final Pattern LITERAL = Pattern.compile("'[^']*'");
  private static final Pattern SCHEMA = Pattern.compile("\\w+\\.");
  private static final Pattern NEXT = Pattern.compile("\\bnextval\\s*\\(");
  private static final Pattern DRAW =
      Pattern.compile(
          "\\b(gen_random_uuid|uuidv[47]|uuid_generate_v(1|1mc|4|7))\\s*\\(\\s*\\)"
              + "|\\bmd5[\\s(]+random\\s*\\(\\s*\\)[\\s)]*::\\s*text");

  /** What keeps different values apart. The figures of a length are not among it. */
  private static final Pattern WRAPPING =
      Pattern.compile(
          "[\\s(),?]|::|\\|\\||\\b(cast|as|text|varchar|character varying|uuid|regclass|int|integer"
              + "|bigint|concat|replace|lower|upper|md5)\\b");

  /** Whole expressions without their brackets. A length is safe only if no prefix uses it up. */
  private static final Pattern IDIOM =
      Pattern.compile(
          "gen_random_uuid ?:: ?(varchar|character varying) (3[6-9]|[4-9]\\d|[1-9]\\d{2,})"
              + "|md5 random ?:: ?text ?\\|\\| ?clock_timestamp ?:: ?text( ?:: ?uuid)?");

  private static final Pattern BRACKETS = Pattern.compile("[\\s()]+");

  static Freshness of(String expression) {
    String bare = LITERAL.matcher(Ascii.toLowerCase(expression)).replaceAll(" ").replace("\"", "");
    String calls = SCHEMA.matcher(bare).replaceAll("");
    if (IDIOM.matcher(BRACKETS.matcher(calls).replaceAll(" ").strip()).matches()) {
      return RANDOM;
    }
    String rest = NEXT.matcher(DRAW.matcher(calls).replaceAll(" ")).replaceAll(" ");
    if (rest.equals(calls) || !WRAPPING.matcher(rest).replaceAll("").isEmpty()) {
      return NONE;
    }
    return DRAW.matcher(calls).find() ? RANDOM : SEQUENCE;
  }

  static Freshness ofDefault(Relation.Default value) {
    return value.isVolatile() ? of(value.text()) : NONE;
  }
}
