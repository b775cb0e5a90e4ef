package dev.pmesh.jdbc.internal.guard;

import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Limits;
import java.io.InputStream;
import java.io.Reader;
import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.ByteStreamWriter;
import org.postgresql.util.PGobject;

/** The caller's parameters, kept so that they can be bound to several statements. */
final class Parameters {
  private static final long BYTES_PER_VALUE = 32;

  private @Nullable Value[] values;

  private interface Binder {
    void bind(PreparedStatement statement, int position) throws SQLException;
  }

  /**
   * The label is that of the zone that set it, which need not be the one that executes, or null if
   * none did.
   */
  private record Value(
      Binder binder,
      @Nullable Object plain,
      @Nullable Object given,
      boolean isNull,
      @Nullable String type,
      @Nullable String namedType,
      @Nullable ArrayType arrayType,
      @Nullable Zone zone,
      @Nullable Label label) {}

  Parameters() {
    this(new Value[4]);
  }

  private Parameters(@Nullable Value[] values) {
    this.values = values;
  }

  /** Only to be asked about. They are neither copied nor bound. */
  static Parameters of(List<@Nullable Object> given) throws SQLException {
    Value[] values = new Value[given.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] =
          value("setObject", new Object[] {i + 1, given.get(i)}, (statement, position) -> {}, null);
    }
    return new Parameters(values);
  }

  Parameters copy() {
    return new Parameters(values.clone());
  }

  /** A copy with one more value, which is the guard's. */
  Parameters withOwn(int number, long[] keys) {
    Value[] more = Arrays.copyOf(values, Math.max(number, values.length));
    Binder binder = (statement, position) -> statement.setObject(position, keys);
    more[number - 1] = new Value(binder, null, keys, false, null, null, null, null, Label.PUBLIC);
    return new Parameters(more);
  }

  void clear() {
    Arrays.fill(values, null);
  }

  /** Records a call of one of {@link PreparedStatement}'s setters. */
  void set(Method setter, Object[] arguments) throws SQLException {
    int number = (Integer) arguments[0];
    if (number < 1 || number > Limits.PARAMETERS) {
      throw new SQLException("there is no parameter " + number, "22023");
    }
    if (number > values.length) {
      values = Arrays.copyOf(values, Math.max(number, 2 * values.length));
    }
    Binder binder = binder(setter, arguments);
    values[number - 1] = value(setter.getName(), arguments, binder, Zone.find().orElse(null));
  }

  private static Value value(String setter, Object[] arguments, Binder binder, @Nullable Zone zone)
      throws SQLException {
    boolean none = setter.equals("setNull");
    return new Value(
        binder,
        none || isCutShort(arguments) ? null : arguments[1],
        arguments[1],
        none || arguments[1] == null,
        ParameterTypes.of(setter, arguments),
        ParameterTypes.named(setter, arguments),
        ArrayType.of(setter, arguments),
        zone,
        zone == null ? null : zone.label());
  }

  /** Whether the driver is asked for a type or a scale that may not hold an integer whole. */
  private static boolean isCutShort(Object[] arguments) {
    if (arguments.length < 3 || !(arguments[2] instanceof Integer type)) {
      return false;
    }
    return arguments.length > 3
        || type == Types.TINYINT
        || (type == Types.SMALLINT && !(arguments[1] instanceof Short))
        || (type == Types.INTEGER && !(arguments[1] instanceof Integer));
  }

  boolean isNull(int number) {
    Value value = find(number);
    return value != null && value.isNull;
  }

  boolean isSet(int number) {
    return number <= values.length && values[number - 1] != null;
  }

  void bind(int number, PreparedStatement statement, int position) throws SQLException {
    Value value = find(number);
    if (value == null) {
      throw new SQLException("no value for parameter " + number, "22023");
    }
    value.binder.bind(statement, position);
  }

  /** A parameter's value, if it is an integer or spells one. */
  @Nullable Long integer(int number) {
    Value value = find(number);
    Object plain = value == null || value.type == null ? null : value.plain;
    if (plain instanceof Long exact) {
      return exact;
    }
    return plain instanceof Number || plain instanceof String
        ? Longs.tryParse(plain.toString())
        : null;
  }

  /** Null if a parameter is not set, or no array would give it the type that the driver does. */
  @Nullable ArrayType arrayType(int number) {
    Value value = find(number);
    return value == null ? null : value.arrayType;
  }

  @Nullable Object plain(int number) {
    Value value = find(number);
    return value == null ? null : value.plain;
  }

  /** Whether two parameters are known to have one value. */
  boolean areSame(int first, int second) {
    Value a = find(first);
    Value b = find(second);
    return a != null
        && b != null
        && a.type != null
        && a.type.equals(b.type)
        && Stream.of(Number.class, String.class, UUID.class, Temporal.class, byte[].class)
            .anyMatch(whole -> whole.isInstance(a.plain))
        && Objects.deepEquals(a.plain, b.plain);
  }

  /** No less than the driver sends for some of them, if they are of a key's type. */
  long bytes(List<Integer> numbers) {
    long bytes = 0;
    for (int number : numbers) {
      Value value = find(number);
      bytes += bytes(value == null ? null : value.given);
    }
    return bytes;
  }

  private static long bytes(@Nullable Object value) {
    if (value instanceof byte[] binary) {
      return BYTES_PER_VALUE + 2L * binary.length;
    } else if (value instanceof Object[] elements) {
      return Arrays.stream(elements).mapToLong(Parameters::bytes).sum();
    } else if (value != null && value.getClass().isArray()) {
      return BYTES_PER_VALUE * java.lang.reflect.Array.getLength(value);
    } else if (value == null || value instanceof Long || value instanceof Integer) {
      return BYTES_PER_VALUE;
    }
    return BYTES_PER_VALUE + 3L * String.valueOf(value.toString()).length();
  }

  /** The types that values name themselves, which may be any in the database. */
  List<String> namedTypes() {
    List<String> names = List.of();
    for (Value value : values) {
      if (value != null && value.namedType != null && !names.contains(value.namedType)) {
        names = Stream.concat(names.stream(), Stream.of(value.namedType)).toList();
      }
    }
    return names;
  }

  /** Whether a parameter has a value that its key takes, so that its range holds. */
  boolean fits(KeyRange.Parameter parameter, boolean typedStrings) {
    Value value = find(parameter.number());
    if (value == null || value.type == null) {
      return false;
    }
    KeyType key = parameter.type();
    boolean fits =
        key.takesType(value.type)
            || value.type.equals(ParameterTypes.UNTYPED)
            || (parameter.cast() && KeyType.TEXT.takesType(value.type))
            || (value.arrayType == ArrayType.VARCHAR && !typedStrings);
    return fits && (!key.isTime() || isInFigures(key, value.given));
  }

  private static boolean isInFigures(KeyType key, @Nullable Object time) {
    boolean text = time instanceof String || time instanceof PGobject || time instanceof Array;
    return text ? key.takesText(String.valueOf(time)) : !(time instanceof Object[]);
  }

  private @Nullable Value find(int number) {
    return number <= values.length ? values[number - 1] : null;
  }

  void joinInto(Zone zone, Readers readers) {
    for (Value value : values) {
      if (value == null) {
        continue;
      }
      if (value.label == null) {
        readers.requireObserved(
            "a parameter was set outside one; set it in the zone that its value comes from");
      } else if (value.zone != zone) {
        zone.join(value.label, "a statement's parameter");
      }
    }
  }

  boolean holdNoZonesData() {
    return Arrays.stream(values).allMatch(value -> value == null || value.label == null);
  }

  /** Puts copies in place of mutable arguments. The usual setters are called without reflection. */
  private static Binder binder(Method setter, Object[] arguments) throws SQLException {
    Object value = arguments[1];
    return switch (setter.getName()) {
      case "setLong" -> (statement, position) -> statement.setLong(position, (Long) value);
      case "setInt" -> (statement, position) -> statement.setInt(position, (Integer) value);
      case "setString" -> (statement, position) -> statement.setString(position, (String) value);
      case "setBytes" -> {
        byte[] copy = value == null ? null : ((byte[]) value).clone();
        arguments[1] = copy;
        yield (statement, position) -> statement.setBytes(position, copy);
      }
      default -> reflective(setter, arguments);
    };
  }

  private static Binder reflective(Method setter, Object[] arguments) throws SQLException {
    Object value = arguments[1];
    String name = setter.getName();
    if (name.endsWith("lob") || value instanceof Blob || value instanceof Clob) {
      throw Facade.unsupported("a large object");
    }
    if (value instanceof InputStream || value instanceof Reader) {
      Object read = Streams.read(name, arguments);
      return (statement, position) -> statement.setObject(position, read);
    }
    if (value instanceof ByteStreamWriter writer) {
      arguments[1] = Streams.written(writer, arguments[0]);
    }
    // The driver reads a value at once, so callers reuse theirs between a batch's entries.
    for (int i = 1; i < arguments.length; i++) {
      arguments[i] = Snapshots.of(arguments[i]);
    }
    if (name.equals("setObject") && arguments.length > 2) {
      arguments[1] = Snapshots.textIfUnknown(arguments[1]);
    }
    return (statement, position) -> {
      arguments[0] = position;
      Facade.forward(statement, setter, arguments);
    };
  }
}
