package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Parameters.Encoded;
import dev.pmesh.jdbc.internal.guard.plan.Parameters.Value;
import dev.pmesh.sql.Limits;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.temporal.Temporal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PGobject;
import org.postgresql.util.StreamWrapper;

/**
 * Has the driver encode a parameter when it is set, as it would for a statement of its own. So the
 * guard judges the very type and value that the server gets, whatever becomes of the caller's
 * object.
 */
final class Encoder {
  private static final Field ENCODED = encodedField();

  private final BaseConnection driver;
  private @Nullable PreparedStatement scratch;

  Encoder(BaseConnection driver) {
    this.driver = driver;
  }

  /** Whether the driver sends strings as {@code varchar}, and does not leave their type open. */
  boolean typesStrings() {
    return driver.getStringVarcharFlag() && driver.getPreferQueryMode() != PreferQueryMode.SIMPLE;
  }

  /** Records a call of one of {@link PreparedStatement}'s setters. */
  void set(Parameters values, Method setter, Object[] arguments) throws SQLException {
    int number = (Integer) arguments[0];
    String name = setter.getName();
    Object given = arguments[1];
    if (number < 1 || number > Limits.PARAMETERS) {
      throw new SQLException("there is no parameter " + number, "22023");
    } else if (name.endsWith("lob") || given instanceof Blob || given instanceof Clob) {
      throw Facade.unsupported("a large object");
    }
    Object plain = given instanceof byte[] bytes ? bytes.clone() : Streams.read(name, arguments);
    String type = name.equals("setNull") ? "" : Parameters.typeOf(plain);
    Encoded encoded = null;
    if (type.isEmpty()
        || plain == null
        || plain instanceof Temporal
        || (arguments.length > 2 && !Streams.isStream(given))) {
      encoded = encode(setter, arguments);
      String declared = Ascii.toLowerCase(Oid.toString(encoded.oid()));
      boolean asGiven =
          declared.equals(type) && arguments.length < 4 && !(plain instanceof Temporal);
      plain = asGiven ? plain : decoded(encoded, given);
      type = declared;
    }
    type = type.equals("varchar") && !typesStrings() ? Parameters.UNTYPED : type;
    // Last, as reading the value may have raised it.
    Zone zone = Zone.find().orElse(null);
    values.set(number, new Value(type, plain, encoded, zone, zone == null ? null : zone.label()));
  }

  private Encoded encode(Method setter, Object[] arguments) throws SQLException {
    if (scratch == null) {
      scratch = driver.prepareStatement("?");
    }
    ParameterList list = parametersOf(scratch);
    String named = named(setter, arguments);
    try {
      arguments[0] = 1;
      Facade.forward(scratch, setter, arguments);
      Object data = list.getValues()[0];
      data = data instanceof StreamWrapper bytea ? bytea.getBytes() : data;
      boolean isNull = !(data instanceof String || data instanceof byte[]);
      return new Encoded(list.getTypeOIDs()[0], isNull ? null : data, named);
    } catch (SQLException e) {
      if (named == null) {
        throw e;
      }
      // The driver finds fewer types than the guard, which may have a better reason to refuse it.
      return new Encoded(Oid.VOID, e, named);
    } finally {
      list.clear();
    }
  }

  /** The name by which the driver looks the value's type up, if the caller gives one. */
  private static @Nullable String named(Method setter, Object[] arguments) throws SQLException {
    if (arguments[1] instanceof PGobject typed) {
      return typed.getType();
    } else if (arguments[1] instanceof Array array) {
      return array.getBaseTypeName();
    }
    return setter.getName().equals("setNull") && arguments.length > 2
        ? (String) arguments[2]
        : null;
  }

  /** Of the values that are sent as bytes, only integers and arrays of them are read. */
  private static @Nullable Object decoded(Encoded encoded, @Nullable Object given) {
    if (!(encoded.data() instanceof byte[] bytes)) {
      return encoded.data() instanceof String text ? text : null;
    } else if (given instanceof long[] || given instanceof int[] || given instanceof Number[]) {
      return Arrays.deepToString(new Object[] {given});
    }
    return switch (encoded.oid()) {
      case Oid.INT8 -> ByteBuffer.wrap(bytes).getLong();
      case Oid.INT4 -> ByteBuffer.wrap(bytes).getInt();
      case Oid.INT2 -> ByteBuffer.wrap(bytes).getShort();
      default -> null;
    };
  }

  static void bind(@Nullable Object plain, PreparedStatement statement, int position)
      throws SQLException {
    if (plain instanceof Long number) {
      statement.setLong(position, number);
    } else if (plain instanceof String text) {
      statement.setString(position, text);
    } else {
      statement.setObject(position, plain);
    }
  }

  static void bind(Value value, PreparedStatement statement, int position) throws SQLException {
    Encoded encoded = value.encoded();
    if (encoded == null) {
      bind(value.plain(), statement, position);
    } else if (encoded.data() instanceof SQLException failure) {
      throw failure;
    } else if (encoded.data() instanceof String text) {
      parametersOf(statement).setStringParameter(position, text, encoded.oid());
    } else if (encoded.data() instanceof byte[] bytes && encoded.oid() == Oid.BYTEA) {
      statement.setBytes(position, bytes);
    } else if (encoded.data() instanceof byte[] bytes) {
      parametersOf(statement).setBinaryParameter(position, bytes, encoded.oid());
    } else {
      parametersOf(statement).setNull(position, encoded.oid());
    }
  }

  private static ParameterList parametersOf(PreparedStatement statement) throws SQLException {
    try {
      return (ParameterList) ENCODED.get(statement.unwrap(PGStatement.class));
    } catch (IllegalAccessException e) {
      throw new LinkageError("the field was made accessible", e);
    }
  }

  private static Field encodedField() {
    try {
      Class<?> statement = Class.forName("org.postgresql.jdbc.PgPreparedStatement");
      Field field = statement.getDeclaredField("preparedParameters");
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of the driver hides its parameters", e);
    }
  }
}
