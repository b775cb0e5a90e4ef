package dev.pmesh.query.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.query.wire.Message;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.sql.Types;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** A type that the engine knows by its number. Values of other types are sent as text. */
public final class PgType {
  private static final Map<String, PgType> BY_NAME = new HashMap<>();
  private static final Map<Integer, PgType> BY_OID = new HashMap<>();

  public static final PgType TEXT = define("text", Oid.TEXT, Oid.TEXT_ARRAY, -1, Scalars.TEXT);

  /** A parameter whose type is for the warehouse to work out. */
  public static final PgType UNSPECIFIED = new PgType("unknown", Oid.UNSPECIFIED, -1, null);

  /** Any other type, such as an enum. Clients are told that it is text. */
  private static final PgType OTHER = new PgType(UNSPECIFIED.name, Oid.TEXT, -1, Scalars.TEXT);

  private static final PgType OTHERS =
      new PgType(
          UNSPECIFIED.name, Oid.TEXT_ARRAY, -1, new ArrayCodec(Oid.TEXT, Scalars.TEXT).codec());

  static {
    define("bool", Oid.BOOL, Oid.BOOL_ARRAY, 1, Scalars.BOOL);
    // The driver has its own names for columns that have a sequence.
    BY_NAME.put("smallserial", define("int2", Oid.INT2, Oid.INT2_ARRAY, 2, Scalars.INT2));
    BY_NAME.put("serial", define("int4", Oid.INT4, Oid.INT4_ARRAY, 4, Scalars.INT4));
    BY_NAME.put("bigserial", define("int8", Oid.INT8, Oid.INT8_ARRAY, 8, Scalars.INT8));
    define("float4", Oid.FLOAT4, Oid.FLOAT4_ARRAY, 4, Scalars.FLOAT4);
    define("float8", Oid.FLOAT8, Oid.FLOAT8_ARRAY, 8, Scalars.FLOAT8);
    define("numeric", Oid.NUMERIC, Oid.NUMERIC_ARRAY, -1, Scalars.NUMERIC);
    define("varchar", Oid.VARCHAR, Oid.VARCHAR_ARRAY, -1, Scalars.TEXT);
    define("bpchar", Oid.BPCHAR, Oid.BPCHAR_ARRAY, -1, Scalars.TEXT);
    define("json", Oid.JSON, Oid.JSON_ARRAY, -1, Scalars.TEXT);
    define("jsonb", Oid.JSONB, Oid.JSONB_ARRAY, -1, Scalars.JSONB);
    define("bytea", Oid.BYTEA, Oid.BYTEA_ARRAY, -1, Scalars.BYTEA);
    define("uuid", Oid.UUID, Oid.UUID_ARRAY, 16, Scalars.UUIDS);
    define("date", Oid.DATE, Oid.DATE_ARRAY, 4, Times.DATE);
    define("time", Oid.TIME, Oid.TIME_ARRAY, 8, Times.TIME);
    define("timetz", Oid.TIMETZ, Oid.TIMETZ_ARRAY, 12, Times.TIMETZ);
    define("timestamp", Oid.TIMESTAMP, Oid.TIMESTAMP_ARRAY, 8, Times.TIMESTAMP);
    define("timestamptz", Oid.TIMESTAMPTZ, Oid.TIMESTAMPTZ_ARRAY, 8, Times.TIMESTAMP);
    define("interval", Oid.INTERVAL, Oid.INTERVAL_ARRAY, 16, Times.INTERVAL);
    // Drivers look other types up in the catalog, and need these two for that.
    define("oid", Oid.OID, Oid.OID_ARRAY, 4, Scalars.OID);
    define("char", Oid.CHAR, Oid.CHAR_ARRAY, 1, Scalars.CHAR);
    // The driver sends these as bytes. In results they are text.
    BY_OID.put(Oid.POINT, new PgType("point", Oid.POINT, 16, Scalars.POINT));
    BY_OID.put(Oid.BOX, new PgType("box", Oid.BOX, 32, Scalars.BOX));
  }

  private final String name;
  private final int oid;
  private final int size;
  private final @Nullable Codec codec;

  private PgType(String name, int oid, int size, @Nullable Codec codec) {
    this.name = name;
    this.oid = oid;
    this.size = size;
    this.codec = codec;
  }

  private static PgType define(String name, int oid, int arrayOid, int size, Codec codec) {
    register(new PgType("_" + name, arrayOid, -1, new ArrayCodec(oid, codec).codec()));
    return register(new PgType(name, oid, size, codec));
  }

  private static PgType register(PgType type) {
    BY_NAME.put(type.name, type);
    BY_OID.put(type.oid, type);
    return type;
  }

  /** What clients are told of the type with this name in PostgreSQL and this number in JDBC. */
  public static PgType described(String name, int jdbcType) {
    // Semicolons part the elements of an array of boxes.
    return BY_NAME.getOrDefault(
        name, jdbcType == Types.ARRAY && !name.equals("_box") ? OTHERS : OTHER);
  }

  /** Whether the warehouse must work out a parameter's type. */
  public boolean isInferred() {
    return name.equals(UNSPECIFIED.name);
  }

  public static PgType withOid(int oid) {
    return BY_OID.getOrDefault(oid, UNSPECIFIED);
  }

  public String name() {
    return name;
  }

  public int oid() {
    return oid;
  }

  /** The length of every binary value, or -1 if it varies. */
  public int size() {
    return size;
  }

  /** A value from the warehouse, in the format that the client asked for. */
  public byte[] encode(String text, boolean binary) throws SQLException {
    return binary ? codec().encoder().toBinary(text) : text.getBytes(UTF_8);
  }

  /** A value from the client, as text for the warehouse. */
  public String decode(byte[] value, boolean binary) throws SQLException {
    try {
      if (binary && size > 0 && value.length != size) {
        throw new BufferUnderflowException();
      }
      return binary
          ? codec().decoder().toText(ByteBuffer.wrap(value))
          : Message.utf8(ByteBuffer.wrap(value));
    } catch (BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException e) {
      throw new SQLException("incorrect binary data for type " + name, "22P03", e);
    }
  }

  private Codec codec() throws SQLException {
    if (codec == null) {
      throw new SQLException("a parameter of this type must be sent as text", "0A000");
    }
    return codec;
  }
}
