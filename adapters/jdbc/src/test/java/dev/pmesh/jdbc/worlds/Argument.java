package dev.pmesh.jdbc.worlds;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.postgresql.util.PGobject;

/** A parameter's value as text, and the way in which a client sets it. */
record Argument(Setter setter, Type type, String text) {
  interface Binding {
    void bind(PreparedStatement statement, int place, Argument argument) throws SQLException;
  }

  record Setter(String name, Binding binding) {}

  private static final Setter UNTYPED = object("String", JDBCType.OTHER, Argument::text);
  private static final Setter TYPED = object("PGobject", Argument::typed);
  private static final Setter NULL = new Setter("setNull", (s, i, a) -> s.setNull(i, Types.OTHER));
  private static final Setter LONG =
      new Setter("setLong", (s, i, a) -> s.setLong(i, a.number().longValue()));
  private static final Setter INT =
      new Setter("setInt", (s, i, a) -> s.setInt(i, a.number().intValue()));
  private static final Setter DECIMAL =
      new Setter("setBigDecimal", (s, i, a) -> s.setBigDecimal(i, a.number()));
  private static final Setter DOUBLE =
      new Setter("setDouble", (s, i, a) -> s.setDouble(i, a.number().doubleValue()));
  private static final Setter STRING = new Setter("setString", (s, i, a) -> s.setString(i, a.text));
  private static final Setter DATE = object("LocalDate", a -> a.time().toLocalDate());
  private static final Setter LOCAL = object("LocalDateTime", Argument::time);
  private static final Setter OFFSET =
      object("OffsetDateTime", a -> a.time().atZone(ZoneId.systemDefault()).toOffsetDateTime());
  private static final Setter ID = object("UUID", a -> UUID.fromString(a.text));

  /** Takes the elements with bars between them. */
  static final Setter ARRAY =
      new Setter(
          "setArray",
          (s, i, a) ->
              s.setArray(i, s.getConnection().createArrayOf(a.type.sql, a.text.split("\\|", -1))));

  private static final List<Setter> OF_NUMBERS =
      List.of(
          LONG,
          INT,
          DECIMAL,
          DOUBLE,
          new Setter("setShort", (s, i, a) -> s.setShort(i, a.number().shortValue())),
          new Setter("setByte", (s, i, a) -> s.setByte(i, a.number().byteValue())),
          new Setter("setFloat", (s, i, a) -> s.setFloat(i, a.number().floatValue())),
          new Setter(
              "setObject(BigDecimal, NUMERIC, 0)",
              (s, i, a) -> s.setObject(i, a.number(), Types.NUMERIC, 0)),
          new Setter(
              "setObject(String, OTHER, 0)", (s, i, a) -> s.setObject(i, a.text, Types.OTHER, 0)),
          object("Long", a -> a.number().longValue()),
          object("Double", a -> a.number().doubleValue()),
          object("BigInteger", a -> a.number().toBigInteger()),
          object("Long", JDBCType.DOUBLE, a -> a.number().longValue()),
          object("Long", JDBCType.INTEGER, a -> a.number().longValue()),
          object("String", JDBCType.BIGINT, Argument::text),
          object("String", JDBCType.REAL, Argument::text),
          object("Double", JDBCType.BIGINT, a -> a.number().doubleValue()),
          object("65536 + Integer", JDBCType.SMALLINT, a -> 65536 + a.number().intValue()));

  private static final List<Setter> OF_STRINGS =
      List.of(
          STRING,
          object("String", Argument::text),
          object("String", JDBCType.CHAR, Argument::text),
          object("String", JDBCType.LONGVARCHAR, Argument::text),
          new Setter(
              "setCharacterStream",
              (s, i, a) -> s.setCharacterStream(i, new StringReader(a.text), a.text.length())));

  private static final List<Setter> OF_TIMES =
      List.of(
          DATE,
          LOCAL,
          OFFSET,
          new Setter("setDate", (s, i, a) -> s.setDate(i, Date.valueOf(a.time().toLocalDate()))),
          new Setter("setTimestamp", (s, i, a) -> s.setTimestamp(i, Timestamp.valueOf(a.time()))),
          object("LocalDateTime", JDBCType.TIMESTAMP, Argument::time));

  /** What a client would ordinarily use. */
  static Setter usual(Type type) {
    return switch (type.base()) {
      case INT2, INT4 -> INT;
      case INT8 -> LONG;
      case NUMERIC -> DECIMAL;
      case FLOAT8 -> DOUBLE;
      case TEXT, VARCHAR -> STRING;
      case DATE -> DATE;
      case TIMESTAMP -> LOCAL;
      case TIMESTAMPTZ -> OFFSET;
      case UUID -> ID;
      case BOOL -> new Setter("setBoolean", (s, i, a) -> s.setBoolean(i, a.text.equals("true")));
      case BYTEA -> new Setter("setBytes", (s, i, a) -> s.setBytes(i, a.text.getBytes(UTF_8)));
      default -> Type.BUILT_IN.contains(type) ? TYPED : UNTYPED;
    };
  }

  /** All that can send a value of this type. */
  static List<Setter> possible(Type type) {
    List<Setter> own =
        switch (type.family) {
          case NUMBER -> OF_NUMBERS;
          case STRING -> OF_STRINGS;
          case TIME -> OF_TIMES;
          default -> List.of(usual(type));
        };
    return Stream.concat(own.stream(), Stream.of(UNTYPED, TYPED, TYPED, NULL)).toList();
  }

  void bind(PreparedStatement statement, int place) throws SQLException {
    setter.binding.bind(statement, place, this);
  }

  @Override
  public String toString() {
    return setter.name + " " + type.cast() + " " + Type.quote(text);
  }

  private interface Conversion {
    Object of(Argument argument) throws SQLException;
  }

  private static Setter object(String name, Conversion value) {
    return new Setter("setObject(" + name + ")", (s, i, a) -> s.setObject(i, value.of(a)));
  }

  private static Setter object(String name, JDBCType as, Conversion value) {
    return new Setter(
        "setObject(" + name + ", " + as + ")",
        (s, i, a) -> s.setObject(i, value.of(a), as.getVendorTypeNumber()));
  }

  private BigDecimal number() {
    return new BigDecimal(text);
  }

  private LocalDateTime time() {
    return LocalDateTime.parse(text.contains(" ") ? text.replace(' ', 'T') : text + "T00:00");
  }

  /** The guard's connections have no schema in their path, so a user's type is given with its. */
  private PGobject typed() throws SQLException {
    PGobject object = new PGobject();
    boolean own = type != Type.IGNORING_CASE && !Type.BUILT_IN.contains(type);
    object.setType(own ? "public." + type.sql : type.base().sql);
    object.setValue(text);
    return object;
  }
}
