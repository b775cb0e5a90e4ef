package dev.pmesh.trino.database;

import com.google.common.base.CharMatcher;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TrinoNumber;
import io.trino.spi.type.Type;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A database's column, and how its values become Trino's.
 *
 * @param stored its name in the database, whose case counts
 * @param kind the name of its type there
 */
public record Column(String stored, String kind, Type type) implements ColumnHandle {
  static Column of(String name, String kind, int size, int digits) {
    Type type =
        switch (kind) {
          case "bool" -> BooleanType.BOOLEAN;
          case "int2", "smallserial" -> SmallintType.SMALLINT;
          case "int4", "serial" -> IntegerType.INTEGER;
          case "int8", "bigserial" -> BigintType.BIGINT;
          case "float4" -> RealType.REAL;
          case "float8" -> DoubleType.DOUBLE;
          case "numeric" ->
              size > 0 && size <= Decimals.MAX_PRECISION && digits >= 0 && digits <= size
                  ? DecimalType.createDecimalType(size, digits)
                  : NumberType.NUMBER;
          case "bpchar" ->
              size <= CharType.MAX_LENGTH ? CharType.createCharType(size) : VarcharType.VARCHAR;
          case "date" -> DateType.DATE;
          case "timestamp" -> TimestampType.TIMESTAMP_MICROS;
          case "timestamptz" -> TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
          case "uuid" -> UuidType.UUID;
          case "bytea" -> VarbinaryType.VARBINARY;
          default -> VarcharType.VARCHAR;
        };
    return new Column(name, kind, type);
  }

  String name() {
    return stored.toLowerCase(Locale.ENGLISH);
  }

  /** A value as Trino keeps it, or null. */
  @Nullable Object read(ResultSet row, int index) throws SQLException {
    try {
      return convert(row, index);
    } catch (ArithmeticException | IllegalArgumentException e) {
      throw new TrinoException(
          StandardErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
          stored + " has a value, such as infinity, that Trino's " + type + " cannot hold",
          e);
    }
  }

  private @Nullable Object convert(ResultSet row, int index) throws SQLException {
    if (type instanceof VarcharType || type instanceof CharType) {
      String text = row.getString(index);
      return text == null
          ? null
          : Slices.utf8Slice(
              type instanceof CharType ? CharMatcher.is(' ').trimTrailingFrom(text) : text);
    } else if (type instanceof DateType) {
      LocalDate day = row.getObject(index, LocalDate.class);
      return day == null ? null : (Object) (long) Math.toIntExact(day.toEpochDay());
    } else if (type instanceof TimestampType) {
      LocalDateTime time = row.getObject(index, LocalDateTime.class);
      return time == null
          ? null
          : (Object) ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant(ZoneOffset.UTC));
    } else if (type instanceof TimestampWithTimeZoneType) {
      OffsetDateTime time = row.getObject(index, OffsetDateTime.class);
      return time == null
          ? null
          : LongTimestampWithTimeZone.fromEpochSecondsAndFraction(
              time.toEpochSecond(), time.getNano() * 1000L, TimeZoneKey.UTC_KEY);
    }
    Object value = row.getObject(index);
    if (value instanceof BigDecimal number) {
      return type instanceof DecimalType decimal
          ? decimal.isShort()
              ? (Object) Decimals.encodeShortScaledValue(number, decimal.getScale())
              : Decimals.encodeScaledValue(number, decimal.getScale())
          : TrinoNumber.from(number);
    } else if (kind.equals("numeric") && value != null) {
      throw new ArithmeticException("not a number");
    } else if (value instanceof Float real) {
      return (long) Float.floatToIntBits(real);
    } else if (value instanceof UUID uuid) {
      return UuidType.javaUuidToTrinoUuid(uuid);
    } else if (value instanceof byte[] bytes) {
      return Slices.wrappedBuffer(bytes);
    }
    return value instanceof Integer whole ? (Object) whole.longValue() : value;
  }

  /** Whether the database selects the very rows that Trino would. Their texts differ in order. */
  boolean compares(Domain domain) {
    ValueSet values = domain.getValues();
    boolean whole =
        type instanceof BigintType || type instanceof IntegerType || type instanceof SmallintType;
    boolean listed =
        (kind.equals("text") || kind.equals("varchar") || type instanceof UuidType)
            && values.isDiscreteSet()
            && values.getDiscreteSet().stream()
                .noneMatch(
                    value -> type instanceof VarcharType && ((Slice) value).indexOfByte(0) >= 0);
    return (whole || listed)
        && !domain.isNullAllowed()
        && !values.isAll()
        && values.getRanges().getRangeCount() <= Scan.MOST_RANGES;
  }

  Object parameter(Object value) {
    if (value instanceof Slice slice) {
      return type instanceof UuidType ? UuidType.trinoUuidToJavaUuid(slice) : slice.toStringUtf8();
    }
    return value;
  }
}
