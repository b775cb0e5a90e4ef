package dev.pmesh.sql;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import dev.pmesh.sql.syntax.TypeName;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The only ground on which a statement takes less than its tables' high-water labels: a key of a
 * type in this list, compared with a literal or a parameter of that type. The server then compares
 * as the key's index does, so one value equals one key at most, and the same one in every
 * statement.
 */
public enum KeyType {
  INTEGER("int2 int4 int8", ""),
  NUMERIC("numeric", "int2 int4 int8"),
  TEXT("text varchar", ""),
  CHAR("bpchar", "varchar"),
  UUID("uuid", ""),
  BYTES("bytea", ""),
  BOOLEAN("bool", ""),
  DATE("date", ""),
  TIMESTAMP("timestamp", ""),
  TIMESTAMPTZ("timestamptz", ""),
  ENUM("", "");

  /** A time, or an array of them, in figures. A word such as {@code today} reads the clock. */
  private static final Pattern FIGURES = Pattern.compile("[-+0-9:./ TZ{},\"']*");

  private final ImmutableSet<String> own;

  /** Types whose values the server turns into this one before it compares. */
  private final ImmutableSet<String> narrower;

  KeyType(String own, String narrower) {
    this.own = ImmutableSet.copyOf(Vocabulary.words(own));
    this.narrower = ImmutableSet.copyOf(Vocabulary.words(narrower));
  }

  /** Null if the column's type is not listed, or its collation is not deterministic. */
  public static @Nullable KeyType of(Column column) {
    if (!column.exact() || column.enumerated()) {
      return column.exact() ? ENUM : null;
    }
    TypeName type = TypeName.of(column.type());
    return Arrays.stream(values())
        .filter(listed -> !type.array() && listed.own.contains(type.qualified()))
        .findFirst()
        .orElse(null);
  }

  /** Whether a value may have this type, which goes by its own name, such as {@code int8}. */
  public boolean takesType(String type) {
    return own.contains(type) || narrower.contains(type);
  }

  /** Whether a value may be this number, written without quotes. */
  public boolean takesNumber(String number) {
    return this == NUMERIC || (this == INTEGER && Longs.tryParse(number) != null);
  }

  /** Whether a value may be this text, which the server reads in the key's type. */
  public boolean takesText(String text) {
    return !isTime() || FIGURES.matcher(text).matches();
  }

  public boolean isTime() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  /** Whether all columns of this type sort alike. Text has collations, and each enum its order. */
  public boolean hasOneOrder() {
    return this != TEXT && this != CHAR && this != ENUM;
  }
}
