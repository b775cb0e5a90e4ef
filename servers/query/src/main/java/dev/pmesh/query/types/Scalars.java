package dev.pmesh.query.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableBiMap;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import dev.pmesh.query.wire.Message;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import org.postgresql.util.ByteConverter;
import org.postgresql.util.PGbytea;

/** Codecs for numbers, text and bytes. */
final class Scalars {
  static final Codec BOOL =
      new Codec(
          text -> new byte[] {(byte) (text.equals("t") ? 1 : 0)}, in -> in.get() == 0 ? "f" : "t");
  static final Codec INT2 =
      new Codec(text -> Shorts.toByteArray(Short.parseShort(text)), in -> "" + in.getShort());
  static final Codec INT4 =
      new Codec(text -> Ints.toByteArray(Integer.parseInt(text)), in -> "" + in.getInt());
  static final Codec INT8 =
      new Codec(text -> Longs.toByteArray(Long.parseLong(text)), in -> "" + in.getLong());
  static final Codec OID =
      new Codec(
          text -> Ints.toByteArray(Integer.parseUnsignedInt(text)),
          in -> Integer.toUnsignedString(in.getInt()));

  /** The catalog's type of one byte. */
  static final Codec CHAR = new Codec(Scalars::oneByte, Scalars::oneByte);

  static final Codec FLOAT4 =
      new Codec(
          text -> Ints.toByteArray(Float.floatToIntBits(Float.parseFloat(text))),
          in -> "" + in.getFloat());
  static final Codec FLOAT8 =
      new Codec(
          text -> Longs.toByteArray(Double.doubleToLongBits(Double.parseDouble(text))),
          in -> "" + in.getDouble());
  static final Codec NUMERIC = new Codec(Scalars::numeric, Scalars::numeric);
  static final Codec TEXT = new Codec(text -> text.getBytes(UTF_8), Message::utf8);
  static final Codec JSONB =
      new Codec(
          text -> ("\1" + text).getBytes(UTF_8),
          in -> Message.utf8(in.position(in.position() + 1)));
  static final Codec BYTEA =
      new Codec(
          text -> PGbytea.toBytes(text.getBytes(UTF_8)),
          in -> "\\x" + HexFormat.of().formatHex(Codec.remaining(in)));
  static final Codec UUIDS =
      new Codec(
          text -> HexFormat.of().parseHex(text.replace("-", "")),
          in -> new UUID(in.getLong(), in.getLong()).toString());

  static final Codec POINT = new Codec(Scalars::neverSent, Scalars::point);
  static final Codec BOX = new Codec(Scalars::neverSent, in -> point(in) + "," + point(in));

  /** The sign words of the numeric values that are not numbers. */
  private static final ImmutableBiMap<String, Long> NOT_FINITE =
      ImmutableBiMap.of("NaN", 0xC000_0000L, "Infinity", 0xD000_0000L, "-Infinity", 0xF000_0000L);

  private Scalars() {}

  private static byte[] neverSent(String text) {
    throw new IllegalStateException("only a parameter has this type");
  }

  /** Zero is printed as nothing, and what is not ASCII in octal. */
  private static byte[] oneByte(String text) {
    int value =
        text.length() > 1 ? Integer.parseInt(text.substring(1), 8) : (text + "\0").charAt(0);
    return new byte[] {(byte) value};
  }

  private static String oneByte(ByteBuffer in) {
    int value = Byte.toUnsignedInt(in.get());
    return value == 0
        ? ""
        : value < 128 ? Character.toString(value) : "\\" + Integer.toOctalString(value);
  }

  private static String point(ByteBuffer in) {
    return "(" + in.getDouble() + "," + in.getDouble() + ")";
  }

  private static byte[] numeric(String text) {
    Long special = NOT_FINITE.get(text);
    if (special != null) {
      return Longs.toByteArray(special);
    }
    BigDecimal value = new BigDecimal(text);
    // The driver gives zero a weight of -1, where PostgreSQL sends nothing but the scale.
    return value.signum() == 0 ? Longs.toByteArray(value.scale()) : ByteConverter.numeric(value);
  }

  private static String numeric(ByteBuffer in) {
    byte[] bytes = Codec.remaining(in);
    String special = NOT_FINITE.inverse().get(Longs.fromByteArray(bytes) & 0xFFFF_0000L);
    return special != null ? special : ((BigDecimal) ByteConverter.numeric(bytes)).toPlainString();
  }
}
