package dev.pmesh.query.session;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.pmesh.query.wire.Replies;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A session's settings, and SET, RESET and SHOW. A value that would not be honoured is refused. */
final class Settings {
  private static final String PERMITTED_ROWS = "pmesh.permitted_rows";
  private static final String ISOLATION = "default_transaction_isolation";
  private static final String MESSAGES = "client_min_messages";
  private static final String PRESENT_ISOLATION = "transaction_isolation";
  private static final String READ_ONLY = "transaction_read_only";
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([\\w.]+)=((?:\\\\.|[^\\s\\\\])*+)\\s*");

  /**
   * One setting.
   *
   * @param accepted the values that may be given, in lower case
   * @param kept whether the value given replaces the initial one, rather than spelling it
   */
  private record Setting(
      String name, String initial, String accepted, boolean kept, boolean reported) {}

  private static final ImmutableMap<String, Setting> KNOWN =
      List.of(
              new Setting(PERMITTED_ROWS, "off", "on|off|true|false", true, true),
              new Setting("application_name", "", ".{0,200}", true, true),
              new Setting("TimeZone", "UTC", "[\\w/+:-]{1,64}", true, true),
              new Setting("statement_timeout", "0", "\\d{1,9} ?(ms|s|min)?", true, false),
              new Setting(
                  ISOLATION,
                  "read committed",
                  "read committed|repeatable read|serializable",
                  true,
                  false),
              new Setting(
                  MESSAGES, "notice", "debug[1-5]?|log|info|notice|warning|error", true, false),
              new Setting(
                  "client_encoding",
                  "UTF8",
                  "\\W*(utf[\\W_]?8|unicode|sql_?ascii)\\W*",
                  false,
                  true),
              new Setting("DateStyle", "ISO, MDY", "iso(, ?mdy)?", false, true),
              new Setting("IntervalStyle", "postgres", "postgres", false, true),
              new Setting("standard_conforming_strings", "on", "on", false, true),
              new Setting("extra_float_digits", "1", "[1-3]", false, false),
              new Setting("search_path", "public", "public", false, false),
              new Setting("integer_datetimes", "on", "on", false, true),
              new Setting("server_encoding", "UTF8", "utf8", false, true),
              new Setting(PRESENT_ISOLATION, "", "(?!)", false, false),
              new Setting(READ_ONLY, "off", "(?!)", false, false),
              new Setting("max_identifier_length", "63", "(?!)", false, false),
              new Setting(ServerVersion.NUMBER, "", "(?!)", false, false),
              new Setting(ServerVersion.NAME, "", "(?!)", false, true))
          .stream()
          .collect(ImmutableMap.toImmutableMap(s -> Ascii.toLowerCase(s.name), s -> s));

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, String> ofTransaction = new HashMap<>();
  private final Map<String, String> reported = new HashMap<>();

  private record Savepoint(
      String name, long number, Map<String, String> values, Map<String, String> modes) {}

  /** The latest first. */
  private final Deque<Savepoint> savepoints = new ArrayDeque<>();

  private long savepointsMade;
  private Map<String, String> committed = Map.of();
  private Map<String, String> atStartup = Map.of();

  /** Applies the parameters of the startup message, to which RESET returns. */
  void start(ServerVersion version, Map<String, String> parameters) throws SQLException {
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      switch (parameter.getKey()) {
        case "user", "database" -> {} // The certificate says who it is, and there is one database.
        case "options" -> options(parameter.getValue());
        default -> set(parameter.getKey(), parameter.getValue());
      }
    }
    values.putAll(version.settings());
    atStartup = Map.copyOf(values);
    committed = atStartup;
  }

  private void options(String options) throws SQLException {
    int end = 0;
    for (Matcher option = OPTION.matcher(options); option.find(); end = option.end()) {
      set(option.group(1), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    if (!options.substring(end).isBlank()) {
      throw new SQLException("options must have the form -c name=value", "42601");
    }
  }

  /** Carries out SET or RESET. */
  void change(Tokens tokens) throws SQLException {
    if (tokens.is(0, "reset", "all")) {
      reset();
      return;
    }
    if (tokens.is(1, "local")) {
      throw new SQLException("SET LOCAL is not supported", "0A000");
    }
    int at = tokens.skip(1, "session");
    int level = tokens.skip(at, "characteristics", "as", "transaction", "isolation", "level");
    if (level > at) {
      set(ISOLATION, value(tokens, level));
      return;
    }
    String name = name(tokens, at);
    at = tokens.is(at, "time", "zone") ? at + 2 : tokens.afterDotted(at);
    at = tokens.skip(tokens.skip(at, "to"), "=");
    if (tokens.is(0, "reset") || tokens.is(at, "default")) {
      values.compute(setting(name).name, (key, old) -> atStartup.get(key));
    } else {
      set(name, value(tokens, at));
    }
  }

  void reset() {
    restore(atStartup);
  }

  private void restore(Map<String, String> earlier) {
    values.clear();
    values.putAll(earlier);
  }

  /** The name of the setting that SHOW asks for. */
  String shown(Tokens tokens) throws SQLException {
    return tokens.is(1, "transaction", "isolation", "level")
        ? PRESENT_ISOLATION
        : setting(name(tokens, 1)).name;
  }

  String get(String name) throws SQLException {
    String initial = name.equals(PRESENT_ISOLATION) ? isolationAtStart() : setting(name).initial;
    return ofTransaction.getOrDefault(name, values.getOrDefault(name, initial));
  }

  /** A new default holds from the next transaction on. */
  private String isolationAtStart() throws SQLException {
    return committed.getOrDefault(ISOLATION, setting(ISOLATION).initial);
  }

  /** Notes the modes in BEGIN or SET TRANSACTION, once the warehouse has accepted them. */
  void noteModes(Tokens tokens) {
    for (int at = 0; at < tokens.size(); at++) {
      if (tokens.is(at, "isolation", "level")) {
        int end = at + (tokens.is(at + 2, "serializable") ? 3 : 4);
        ofTransaction.put(PRESENT_ISOLATION, tokens.text(new Span(at + 2, end)));
      } else if (tokens.is(at, "read", "only") || tokens.is(at, "read", "write")) {
        ofTransaction.put(READ_ONLY, tokens.is(at + 1, "only") ? "on" : "off");
      }
    }
  }

  /** Keeps what the transaction has set, or undoes it. */
  void endTransaction(boolean commit) {
    ofTransaction.clear();
    savepoints.clear();
    if (commit) {
      committed = Map.copyOf(values);
    } else {
      restore(committed);
    }
  }

  void noteSavepoint(String name) {
    savepoints.push(
        new Savepoint(name, ++savepointsMade, Map.copyOf(values), Map.copyOf(ofTransaction)));
  }

  /** The number of the innermost savepoint, or zero. A later one has a higher number. */
  long savepoint() {
    return savepoints.isEmpty() ? 0 : savepoints.element().number;
  }

  void noteRelease(String savepoint) {
    dropAfter(savepoint);
    savepoints.pop();
  }

  void noteRollbackTo(String savepoint) {
    dropAfter(savepoint);
    restore(savepoints.element().values);
  }

  /** The warehouse has accepted the name, so it is there. Modes do not outlast a release either. */
  private void dropAfter(String savepoint) {
    while (!savepoints.element().name.equals(savepoint)) {
      savepoints.pop();
    }
    ofTransaction.clear();
    ofTransaction.putAll(savepoints.element().modes);
  }

  boolean permittedRowsOnly() throws SQLException {
    return get(PERMITTED_ROWS).equals("on");
  }

  boolean isReadOnly() throws SQLException {
    return get(READ_ONLY).equals("on");
  }

  boolean wantsWarnings() throws SQLException {
    return !Ascii.equalsIgnoreCase(get(MESSAGES), "error");
  }

  int isolation() throws SQLException {
    return switch (isolationAtStart()) {
      case "serializable" -> Connection.TRANSACTION_SERIALIZABLE;
      case "repeatable read" -> Connection.TRANSACTION_REPEATABLE_READ;
      default -> Connection.TRANSACTION_READ_COMMITTED;
    };
  }

  /** Zero for no limit. */
  long timeoutMillis() throws SQLException {
    return millis(get("statement_timeout"));
  }

  private static long millis(String value) {
    long unit = value.endsWith("min") ? 60_000 : value.matches("[\\d ]+s") ? 1000 : 1;
    return unit * Long.parseLong(value.replaceAll("\\D", ""));
  }

  /** Tells the client of the settings that drivers track, where they have changed. */
  void report(Replies replies) {
    for (Setting setting : KNOWN.values()) {
      String value = values.getOrDefault(setting.name, setting.initial);
      if (setting.reported && !value.equals(reported.put(setting.name, value))) {
        replies.status(setting.name, value);
      }
    }
  }

  private void set(String name, String value) throws SQLException {
    Setting setting = setting(name);
    if (!Ascii.toLowerCase(value).matches(setting.accepted)
        || (setting.name.equals("TimeZone") && zone(value) == null)) {
      throw new SQLException("the engine does not support this value of " + setting.name, "22023");
    }
    if (setting.kept) {
      values.put(setting.name, printed(setting.name, value));
    }
  }

  /** A value as PostgreSQL shows it, however it was written. */
  private static String printed(String name, String value) {
    String lower = Ascii.toLowerCase(value);
    return switch (name) {
      case "application_name" -> value;
      case "TimeZone" -> lower.equals("utc") ? "UTC" : value;
      case PERMITTED_ROWS -> lower.matches("on|true") ? "on" : "off";
      case "statement_timeout" -> duration(millis(lower));
      default -> lower;
    };
  }

  /** In the largest unit that leaves no rest, up to minutes. */
  private static String duration(long millis) {
    if (millis % 1000 != 0) {
      return millis + "ms";
    }
    return millis == 0 ? "0" : millis % 60_000 == 0 ? millis / 60_000 + "min" : millis / 1000 + "s";
  }

  private static @Nullable ZoneId zone(String name) {
    try {
      return ZoneId.of(Ascii.equalsIgnoreCase(name, "utc") ? "UTC" : name);
    } catch (DateTimeException unknown) {
      return null;
    }
  }

  private static Setting setting(String name) throws SQLException {
    Setting setting = KNOWN.get(Ascii.toLowerCase(name));
    if (setting == null) {
      throw new SQLException(
          "unrecognized configuration parameter \""
              + name
              + "\": the engine has only a few of PostgreSQL's",
          "42704");
    }
    return setting;
  }

  private static String name(Tokens tokens, int at) {
    return tokens.is(at, "time", "zone") ? "TimeZone" : String.join(".", tokens.dotted(at));
  }

  private static String value(Tokens tokens, int from) {
    StringBuilder value = new StringBuilder();
    for (int i = from; i < tokens.size(); i++) {
      String text = tokens.get(i).text();
      boolean quoted = tokens.get(i).type() == Token.Type.STRING;
      value.append(i == from || tokens.is(i, ",") ? "" : " ");
      value.append(
          quoted
              ? text.substring(text.indexOf('\'') + 1, text.length() - 1).replace("''", "'")
              : text);
    }
    return value.toString();
  }
}
