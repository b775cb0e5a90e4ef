package dev.pmesh.jdbc.internal.guard;

import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.sql.SQLXML;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

/** Copies of the mutable values that the driver takes as parameters. */
final class Snapshots {
  private static final Set<Class<?>> IMMUTABLE =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetTime.class,
          OffsetDateTime.class);

  private Snapshots() {}

  /** A value that later changes to this one do not reach. Null and what is immutable stay. */
  @SuppressWarnings("JavaUtilDate") // JDBC's dates and times extend it.
  static Object of(Object value) throws SQLException {
    if (value == null || IMMUTABLE.contains(value.getClass())) {
      return value;
    } else if (value instanceof BigDecimal derived) {
      return new BigDecimal(derived.unscaledValue(), derived.scale());
    } else if (value instanceof BigInteger derived) {
      return new BigInteger(derived.toByteArray());
    } else if (value instanceof Number number) {
      return new Figure(number);
    } else if (value instanceof java.sql.Array array) {
      return new Answer("getBaseTypeName", array.getBaseTypeName(), array.toString())
          .as(java.sql.Array.class);
    } else if (value instanceof SQLXML xml) {
      return new Answer("getString", xml.getString(), xml.toString()).as(SQLXML.class);
    } else if (value instanceof Date date) {
      return date.clone();
    } else if (value instanceof Calendar calendar) {
      return calendar.clone();
    } else if (value instanceof PGobject object) {
      return object instanceof PGBinaryObject binary
          ? new Binary(object, binary)
          : new Typed(object);
    } else if (value instanceof StringBuilder text) {
      return text.toString();
    } else if (value instanceof Map<?, ?> map) {
      Map<String, @Nullable String> texts = new LinkedHashMap<>();
      map.forEach((key, entry) -> texts.put(key.toString(), Objects.toString(entry, null)));
      return texts;
    }
    return value.getClass().isArray() ? array(value) : value;
  }

  /** For a copy that is set with a target type. The driver takes the text of any other class. */
  static Object textIfUnknown(Object value) {
    boolean known =
        value == null
            || IMMUTABLE.contains(value.getClass())
            || value.getClass().isArray()
            || Stream.of(
                    Number.class,
                    Date.class,
                    PGobject.class,
                    Map.class,
                    java.sql.Array.class,
                    SQLXML.class)
                .anyMatch(type -> type.isInstance(value));
    return known ? value : new Answer("", null, value.toString());
  }

  /** An object of which the driver asks its text, and one thing more. */
  private static final class Answer extends Facade {
    private final String question;
    private final @Nullable String answer;
    private final String text;

    Answer(String question, @Nullable String answer, String text) {
      this.question = question;
      this.answer = answer;
      this.text = text;
    }

    @Override
    @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
      if (!method.getName().equals(question)) {
        throw unsupported("a parameter's " + method.getName());
      }
      return answer;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  /** What a number of any class says now. */
  private static final class Figure extends Number {
    private final int asInt;
    private final long asLong;
    private final float asFloat;
    private final double asDouble;
    private final String text;

    Figure(Number number) {
      asInt = number.intValue();
      asLong = number.longValue();
      asFloat = number.floatValue();
      asDouble = number.doubleValue();
      text = number.toString();
    }

    @Override
    public int intValue() {
      return asInt;
    }

    @Override
    public long longValue() {
      return asLong;
    }

    @Override
    public float floatValue() {
      return asFloat;
    }

    @Override
    public double doubleValue() {
      return asDouble;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  /** What an object says now. A clone would share whatever a subclass makes its text from. */
  private static class Typed extends PGobject {
    Typed(PGobject object) {
      type = object.getType();
      value = object.getValue();
    }
  }

  /** The same for one that the driver may send as bytes. */
  private static final class Binary extends Typed implements PGBinaryObject {
    private final byte[] bytes;

    Binary(PGobject object, PGBinaryObject binary) {
      super(object);
      bytes = new byte[binary.lengthInBytes()];
      if (bytes.length > 0) {
        binary.toBytes(bytes, 0);
      }
    }

    @Override
    public int lengthInBytes() {
      return bytes.length;
    }

    @Override
    public void toBytes(byte[] target, int offset) {
      System.arraycopy(bytes, 0, target, offset, bytes.length);
    }

    @Override
    public void setByteValue(byte[] source, int offset) throws SQLException {
      throw Facade.unsupported("a change of a parameter's copy");
    }
  }

  private static Object array(Object array) throws SQLException {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    if (copy instanceof Object[] elements) {
      for (int i = 0; i < length; i++) {
        Object element = of(elements[i]);
        if (array.getClass().getComponentType().isInstance(element)) {
          elements[i] = element;
        }
      }
    }
    return copy;
  }
}
