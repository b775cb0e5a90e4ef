package dev.pmesh.sql.trace;

import com.google.common.base.Ascii;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Write.Padding;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  private static final String PRINTED_NEXT = "nextval\\('([^']+)'::regclass\\)";

  /** As the server prints them. The groups are the sequence and a width, or it and the zeros. */
  private static final Pattern PADDED =
      Pattern.compile(
          ("(?<![\\w.$])(?:lpad\\(\\(%1$s\\)::text, (\\d{1,3}), '0'::text\\)"
                  + "|to_char\\(%1$s, '(?:FM|fm)?(0+)'::text\\))")
              .formatted(PRINTED_NEXT));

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

  /** Null unless padding alone keeps the first key column's default from being a sequence's. */
  static @Nullable Padding padding(Relation table) {
    List<String> key = table.primaryKey();
    Relation.Default first = key.isEmpty() ? null : table.keyDefaults().get(key.get(0));
    Matcher padded = PADDED.matcher(first == null ? "" : first.text());
    if (of(padded.replaceFirst("nextval()")) != SEQUENCE || !padded.find(0)) {
      return null;
    }
    return padded.group(1) != null
        ? new Padding(padded.group(1), Integer.parseInt(padded.group(2)))
        : new Padding(padded.group(3), padded.group(4).length());
  }
}
