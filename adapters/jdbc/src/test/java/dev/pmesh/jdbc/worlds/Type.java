package dev.pmesh.jdbc.worlds;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/**
 * The types of columns and expressions. Values that stand next to each other are equal in some
 * other type or collation, and the types of a family have like values in like places.
 */
enum Type {
  INT2("int2", Family.NUMBER, "1|2|3|4|5|6|7|8|0|-1"),
  INT4("int4", Family.NUMBER, "1|2|3|4|5|6|7|8|0|-1"),
  INT8("int8", Family.NUMBER, "1|2|3|4|5|6|9007199254740992|9007199254740993|0|-1"),
  NUMERIC("numeric", Family.NUMBER, "1|2.0|2.5|4|5|6|9007199254740992|9007199254740993|0|-1"),
  FLOAT4("float4", Family.NUMBER, "1|2|2.5|4|5|6|9007199254740992|0.1|0|-1"),
  FLOAT8("float8", Family.NUMBER, "1|2|2.5|4|5|6|9007199254740992|0.1|0|-1"),
  TEXT("text", Family.STRING, "a|A|b|b |B|c|1|2|it's|select s from public.t0"),
  VARCHAR("varchar", TEXT),
  BPCHAR("bpchar", TEXT),
  NAME("name", TEXT),
  DATE(
      "date",
      Family.TIME,
      "2020-03-26|2020-03-27|2020-03-28|2020-03-29|2020-03-30|2020-03-31|2020-04-01|2020-04-02"),
  /** In the test's time zone, the clocks went from 02:00 to 03:00 on that 29th. */
  TIMESTAMP(
      "timestamp",
      Family.TIME,
      "2020-03-26 00:00:00|2020-03-27 00:00:00|2020-03-27 12:00:00|2020-03-29 00:00:00"
          + "|2020-03-29 02:30:00|2020-03-29 03:30:00|2020-04-01 00:00:00|2020-04-01 12:00:00"),
  TIMESTAMPTZ("timestamptz", TIMESTAMP),
  UUID(
      "uuid",
      Family.UUID,
      "@1|@2|@3|@4|@5|@6|@a|@B".replace("@", "00000000-0000-0000-0000-00000000000")),
  BOOL("bool", Family.OTHER, "true|false"),
  MONEY("money", Family.OTHER, "1|2|3|4|5|6|9007199254740992|9007199254740993"),
  BYTEA("bytea", Family.OTHER, "a|A|b|\\x00|\\x6200|c"),
  TIME("time", Family.OTHER, "00:00|02:30|03:30|12:00|23:59:59.5"),
  INTERVAL("interval", Family.OTHER, "0|1 day|24 hours|1 mon|30 days|1 hour"),
  INET("inet", Family.OTHER, "192.0.2.1|192.0.2.1/24|192.0.2.0/24|2001:db8::1"),
  VARBIT("varbit", Family.OTHER, "1|10|0110|0111"),
  JSONB("jsonb", Family.OTHER, "1|1.0|\"a\"|[1, 2]|[]|{\"a\": 1}|{\"a\": {\"b\": [2]}}|null"),
  JSON("json", JSONB),
  INT4_ARRAY("_int4", Family.OTHER, "{}|{1}|{1,2}|{2,1}|{3,NULL}|{4,5,6}"),
  TEXT_ARRAY("_text", Family.OTHER, "{}|{a}|{a,b}|{A,NULL}|{1,2}"),
  INT4RANGE("int4range", Family.OTHER, "empty|[1,3)|[1,2]|[2,6)|(,4)"),
  TSVECTOR("tsvector", Family.OTHER, "a|a b|b:1 c:2"),
  TSQUERY("tsquery", Family.OTHER, "a|a & b|!c"),
  POINT("point", Family.OTHER, "(0,0)|(1,2)|(2,1)"),

  IGNORING_CASE("text COLLATE ignoring_case", TEXT),
  CITEXT("citext", TEXT),
  MOOD("mood", Family.OTHER, "a|b|c|d|e"),
  POSITIVE("positive", Family.NUMBER, "1|2|3|4|5|6|9007199254740992|9007199254740993"),
  RATIO("ratio", FLOAT8),
  PAIR("pair", Family.OTHER, "(1,a)|(1,b)|(2,a)|(3,)"),
  /** Its check reads a secret, and raises an error with it for the number 3. */
  NOSY("nosy", Family.NUMBER, "1|2|4|5|6|7"),
  NOSY_PAIR("nosy_pair", Family.OTHER, "(1,a)|(2,a)|(4,b)"),
  NOSY_ARRAY("nosy[]", Family.OTHER, "{1}|{2,4}|{}"),
  /** Its default reads a secret. */
  PEEKING("peeking", TEXT);

  enum Family {
    NUMBER,
    STRING,
    TIME,
    UUID,
    OTHER
  }

  static final List<Type> BUILT_IN = List.copyOf(EnumSet.range(INT2, POINT));

  static final List<Type> OWN = List.copyOf(EnumSet.range(IGNORING_CASE, PEEKING));

  final String sql;
  final Family family;
  private final String samples;

  Type(String sql, Family family, String samples) {
    this.sql = sql;
    this.family = family;
    this.samples = samples;
  }

  Type(String sql, Type like) {
    this(sql, like.family, like.samples);
  }

  static Optional<Type> builtIn(String name) {
    return BUILT_IN.stream().filter(type -> type.sql.equals(name)).findAny();
  }

  List<String> samples() {
    return Splitter.on('|').splitToList(samples);
  }

  String sample(int place) {
    List<String> all = samples();
    return all.get(Math.floorMod(place, all.size()));
  }

  /** The places of samples that some other type takes for the same as the next. */
  List<Integer> confusablePlaces() {
    return switch (family) {
      case NUMBER -> List.of(6);
      case STRING -> List.of(0, 2);
      case TIME -> List.of(1, 4);
      default -> List.of(1);
    };
  }

  /** The types that do so. */
  List<Type> coarser() {
    return switch (family) {
      case NUMBER -> List.of(FLOAT8, FLOAT8, RATIO);
      case STRING -> List.of(BPCHAR, IGNORING_CASE);
      case TIME -> List.of(TIMESTAMPTZ, DATE);
      default -> List.of(this);
    };
  }

  /** Its name in a cast. */
  String cast() {
    return this == IGNORING_CASE ? TEXT.sql : sql.replaceFirst("^_(.*)", "$1[]");
  }

  /** The built-in type whose operators it has, or else itself. */
  Type base() {
    return switch (this) {
      case IGNORING_CASE, PEEKING -> TEXT;
      case POSITIVE -> INT8;
      case RATIO -> FLOAT8;
      case NOSY -> INT4;
      default -> this;
    };
  }

  boolean comparesWith(Type other) {
    return this == other || (family == other.family && family != Family.OTHER);
  }

  List<Type> relatives() {
    return Arrays.stream(values())
        .filter(other -> other == this || (comparesWith(other) && !other.readsSecrets()))
        .toList();
  }

  boolean readsSecrets() {
    return compareTo(NOSY) >= 0;
  }

  boolean isOrdered() {
    return this != JSON && this != POINT;
  }

  static String quote(String value) {
    return "'" + value.replace("'", "''") + "'";
  }
}
