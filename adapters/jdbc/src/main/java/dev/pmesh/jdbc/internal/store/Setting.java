package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.pmesh.sql.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The server's settings that the guard rests on, whatever a role, a database or a reload says. */
enum Setting {
  /** Only built-in operators can be reached, and the guard itself qualifies all other names. */
  SEARCH_PATH("pg_catalog") {
    @Override
    void requireReplaceable(Connection connection, String path) throws SQLException {
      for (String entry : Splitter.on(',').trimResults().split(path)) {
        String schema =
            entry.startsWith("\"") ? CharMatcher.is('"').trimFrom(entry) : Ascii.toLowerCase(entry);
        if (schema.equals(Relation.DEFAULT_SCHEMA)) {
          return;
        }
        if (!List.of("pg_catalog", "pg_temp", "$user").contains(schema)) {
          break;
        }
      }
      throw new SQLException(
          "search_path (the driver's currentSchema) is '"
              + path
              + "', but under the guard a name"
              + " with no schema is in public: drop that setting, and name the schema in the SQL",
          REFUSED);
    }

    /** The login's own schema counts only if there is one. */
    @Override
    String query() {
      return "replace("
          + super.query()
          + ", '$user', coalesce("
          + "(SELECT nspname::text FROM pg_namespace WHERE nspname = session_user), '$user'))";
    }
  },

  /** An acknowledged write is on the disk, and on a standby's if there is one. */
  SYNCHRONOUS_COMMIT("on", "remote_apply"),

  /** The warning of an unconfirmed commit arrives. Callers get no notices anyway. */
  CLIENT_MIN_MESSAGES("warning") {
    @Override
    void requireReplaceable(Connection connection, String found) {}
  },

  /** The server reads a literal as the analysis did. */
  STANDARD_CONFORMING_STRINGS("on"),

  /** A batch's values travel in arrays. */
  ARRAY_NULLS("on"),

  /** A written row is found again by its key's text. */
  EXTRA_FLOAT_DIGITS("1", "2", "3"),

  /** Types and defaults are known by their printed names. */
  QUOTE_ALL_IDENTIFIERS("off");

  private static final String REFUSED = "42000";
  private static final String CHOSEN =
      "SELECT 1 FROM pg_settings WHERE name = ? AND source IN ('client', 'session')";

  private final ImmutableList<String> sound;

  Setting(String... sound) {
    this.sound = ImmutableList.copyOf(sound);
  }

  String key() {
    return Ascii.toLowerCase(name());
  }

  /** An expression for its value. */
  String query() {
    return "current_setting('" + key() + "')";
  }

  /** The value to keep in place of the one that a connection came with. */
  String choose(Connection connection, String found) throws SQLException {
    if (sound.contains(found)) {
      return found;
    }
    requireReplaceable(connection, found);
    return sound.get(0);
  }

  /** Nothing is replaced that changes what SQL means, or that the program itself asked for. */
  void requireReplaceable(Connection connection, String found) throws SQLException {
    if (this == STANDARD_CONFORMING_STRINGS
        || this == ARRAY_NULLS
        || !Queries.run(connection, CHOSEN, key()).isEmpty()) {
      throw new SQLException(
          "%s is %s, but the guard needs %s".formatted(key(), found, String.join(" or ", sound)),
          REFUSED);
    }
  }
}
