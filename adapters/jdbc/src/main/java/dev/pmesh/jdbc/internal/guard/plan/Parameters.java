package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The caller's parameters, kept so that they can be judged, and bound to several statements. */
public final class Parameters {
  /** The server reads such a value in the type that its place in the statement calls for. */
  public static final String UNTYPED = "unspecified";

  private static final long BYTES_PER_VALUE = 32;

  private static final Set<String> TEXTS = Set.of("varchar", "text", "bpchar", "uuid", UNTYPED);

  /** As {@code setObject} sends them. By the exact class, as a subclass may be mutable. */
  private static final Map<Class<?>, String> TYPES =
      Map.ofEntries(
          Map.entry(Long.class, "int8"),
          Map.entry(Integer.class, "int4"),
          Map.entry(Short.class, "int2"),
          Map.entry(Double.class, "float8"),
          Map.entry(BigDecimal.class, "numeric"),
          Map.entry(String.class, "varchar"),
          Map.entry(UUID.class, "uuid"),
          Map.entry(byte[].class, "bytea"),
          Map.entry(Boolean.class, "bool"),
          Map.entry(LocalDate.class, "date"),
          Map.entry(LocalDateTime.class, "timestamp"),
          Map.entry(OffsetDateTime.class, "timestamptz"));

  private @Nullable Value[] values;

  /**
   * One of them.
   *
   * @param type as the driver declares it, such as {@code int8} or {@code int8_array}, or empty
   * @param plain the very value as an object or a text, or null if it is none or cannot be read
   * @param encoded as the driver sends it, or null if that is for {@code setObject} to work out
   * @param label that of the zone that set it, which need not be the one that executes
   */
  public record Value(
      String type,
      @Nullable Object plain,
      @Nullable Encoded encoded,
      @Nullable Zone zone,
      @Nullable Label label) {
    boolean isNull() {
      return encoded == null ? plain == null : encoded.data == null;
    }
  }

  /**
   * The data is a text, bytes, null or the driver's error. A value may name its type, which may be
   * any there is.
   */
  public record Encoded(int oid, @Nullable Object data, @Nullable String namedType) {}

  public Parameters() {
    this(new Value[4]);
  }

  private Parameters(@Nullable Value[] values) {
    this.values = values;
  }

  /** For a driver that sends them in the types that {@code setObject} gives. */
  public static Parameters of(List<@Nullable Object> given) {
    Value[] values = new Value[given.size()];
    Arrays.setAll(values, i -> new Value(typeOf(given.get(i)), given.get(i), null, null, null));
    return new Parameters(values);
  }

  /** Empty unless it is of one of the usual classes. */
  public static String typeOf(@Nullable Object value) {
    return value == null ? UNTYPED : TYPES.getOrDefault(value.getClass(), "");
  }

  public Parameters copy() {
    return new Parameters(values.clone());
  }

  /** A copy with more values from some number on, which are the guard's. */
  public Parameters withOwn(int number, List<Object> own) {
    Parameters more = copy();
    for (int i = 0; i < own.size(); i++) {
      more.set(number + i, new Value("", own.get(i), null, null, Label.PUBLIC));
    }
    return more;
  }

  public void clear() {
    Arrays.fill(values, null);
  }

  public void set(int number, Value value) {
    if (number > values.length) {
      values = Arrays.copyOf(values, Math.max(number, 2 * values.length));
    }
    values[number - 1] = value;
  }

  /** Null if it is not set. */
  public @Nullable Value get(int number) {
    return number <= values.length ? values[number - 1] : null;
  }

  boolean isNull(int number) {
    Value value = get(number);
    return value != null && value.isNull();
  }

  @Nullable Object plain(int number) {
    Value value = get(number);
    return value == null ? null : value.plain;
  }

  /** A value that a column of any type would store as it is spelt here. Else null. */
  @Nullable Object id(int number) {
    Value value = get(number);
    return value != null && (!(value.plain instanceof String) || TEXTS.contains(value.type))
        ? value.plain
        : null;
  }

  /** A parameter's value, if it is an integer or spells one. */
  @Nullable Long integer(int number) {
    Object plain = id(number);
    return plain instanceof Long exact ? exact : Longs.tryParse(String.valueOf(plain));
  }

  /** Whether two parameters are known to have one value. */
  boolean areSame(int first, int second) {
    Value a = get(first);
    Value b = get(second);
    return a != null
        && b != null
        && a.plain != null
        && !a.type.isEmpty()
        && a.type.equals(b.type)
        && Objects.deepEquals(a.plain, b.plain);
  }

  /** No less than the driver sends for one of them. */
  public long bytes(int number) {
    Value value = get(number);
    Object data = value == null ? null : value.encoded != null ? value.encoded.data : value.plain;
    if (data instanceof byte[] binary) {
      return BYTES_PER_VALUE + 2L * binary.length;
    }
    boolean small = data == null || data instanceof Long || data instanceof Integer;
    return BYTES_PER_VALUE + (small ? 0 : 3L * String.valueOf(data).length());
  }

  /** The types that values name themselves. */
  public List<String> namedTypes() {
    List<String> names = List.of();
    for (Value value : values) {
      String name = value == null || value.encoded == null ? null : value.encoded.namedType;
      if (name != null && !names.contains(name)) {
        names = Stream.concat(names.stream(), Stream.of(name)).toList();
      }
    }
    return names;
  }

  /** Whether a parameter has a value that its key takes, so that its range holds. */
  public boolean fits(KeyRange.Parameter parameter) {
    Value value = get(parameter.number());
    if (value == null) {
      return false;
    }
    KeyType key = parameter.type();
    String type = value.type.replace("_array", "");
    return (key.takesType(type)
            || type.equals(UNTYPED)
            || (parameter.cast() && KeyType.TEXT.takesType(type)))
        && (!key.isTime()
            || value.isNull()
            || (value.plain != null && key.takesText(value.plain.toString())));
  }

  /** The label of the values that other zones than one have set. */
  public Label setOutside(Zone zone, Runnable ifInNoZone) {
    Label label = Label.PUBLIC;
    for (Value value : values) {
      if (value != null && value.label == null) {
        ifInNoZone.run();
      } else if (value != null && value.label != null && value.zone != zone) {
        label = label.join(value.label);
      }
    }
    return label;
  }

  public boolean holdNoZonesData() {
    return Arrays.stream(values).allMatch(value -> value == null || value.label == null);
  }
}
