package dev.pmesh.jdbc.internal.store;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Vocabulary;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tests a policy's word that functions are pure against one schema. It reads each function, and all
 * that this may call. A name in a body stands for all that have it, as the search path is unknown.
 * One that filled a column is read as it was then.
 */
final class Purity {
  private static final String FUNCTIONS = Queries.resource(Purity.class, "functions.sql");
  private static final String TYPES =
      "SELECT oid FROM pg_type WHERE oid >= 16384 AND (typname = ANY (?::name[]) OR oid = ANY (?::text[]::oid[]))";
  private static final String RELATIONS = "SELECT 1 FROM pg_class WHERE relname = ?::name";

  /** Built-in functions that run a query, or reach files, statistics, sequences or settings. */
  private static final Pattern REACHES_OUT =
      Pattern.compile(
          ".*_to_xml.*|ts_stat.*|ts(query)?_rewrite.*|(be_)?lo(_.*|read|write)|(curr|last|set)val.*"
              + "|set_config.*|pg_(?!typeof|column_size|size_|input_|client_encoding|sleep|trigger_depth).*");

  /** PostgreSQL's own extensions whose functions read no rows, though some are not immutable. */
  private static final Set<String> HARMLESS_EXTENSIONS =
      Vocabulary.words("citext fuzzystrmatch hstore ltree pg_trgm pgcrypto unaccent uuid-ossp");

  /**
   * Its other ones whose immutable functions read none. Nothing shows what any other C code does.
   */
  private static final Set<String> COMPUTING_EXTENSIONS =
      Vocabulary.words("btree_gin btree_gist cube earthdistance intarray isn seg");

  private final Dependencies dependencies;
  private final String stamp;
  private final Map<Subject, Optional<String>> flaws = new ConcurrentHashMap<>();
  private final Set<Subject> withBodies = ConcurrentHashMap.newKeySet();

  private record Subject(String name, Call.@Nullable Past past) {
    @Nullable String functions() {
      return past == null ? null : past.functions();
    }
  }

  /** From a row of {@code functions.sql}. */
  private record Function(
      long id,
      String name,
      String language,
      boolean immutable,
      @Nullable String extension,
      String symbol,
      @Nullable String text,
      List<String> parts,
      List<String> types) {}

  Purity(Dependencies dependencies, String stamp) {
    this.dependencies = dependencies;
    this.stamp = stamp;
  }

  /** The refusal for a function among these that is not seen to be pure. */
  Optional<UntraceableException> refusal(Access access, Collection<Call> calls)
      throws SQLException {
    for (Call call : calls.stream().sorted(Comparator.comparing(Call::function)).toList()) {
      String function = call.function();
      Subject subject = new Subject(function, call.past());
      Optional<String> flaw = flaws.get(subject);
      if (flaw == null) {
        flaw = search(access, subject);
        flaws.put(subject, flaw);
      }
      if (flaw.isPresent()) {
        return Optional.of(
            UntraceableException.unsupported(
                "function " + function,
                "pure_functions names it, but "
                    + (call.past() == null ? "" : "in " + call.caller() + ", ")
                    + flaw.get()));
      }
    }
    return Optional.empty();
  }

  /** Whether a call that has passed leads to a body, which could come to call something else. */
  boolean hasBody(Call call) {
    return call.past() == null && withBodies.contains(new Subject(call.function(), null));
  }

  /**
   * Reads a trigger's function, and all that this may call. They may use tables.
   *
   * @return why it cannot be traced
   */
  Optional<String> read(Access access, String function, Routine routine) throws SQLException {
    Subject subject = new Subject(function, null);
    return search(
        access, subject, find(access, subject, List.of(function), Set.of(), Set.of()), routine);
  }

  /** Why an operator that is not built in, but has one of these symbols, is not pure. */
  Optional<String> ofOperators(Access access, Set<String> symbols) throws SQLException {
    Subject subject = new Subject("", null);
    return search(access, subject, find(access, subject, List.of(), Set.of(), symbols), null);
  }

  private Optional<String> search(Access access, Subject subject) throws SQLException {
    List<Function> named = find(access, subject, List.of(subject.name), Set.of(), Set.of());
    return named.isEmpty() && subject.past != null
        ? Optional.of("its text was not recorded")
        : search(access, subject, named, null);
  }

  private Optional<String> search(
      Access access, Subject subject, List<Function> first, @Nullable Routine routine)
      throws SQLException {
    Deque<Function> pending = new ArrayDeque<>(first);
    Set<Long> seen = new HashSet<>();
    for (Function next = pending.poll(); next != null; next = pending.poll()) {
      String flaw = seen.add(next.id) ? examine(access, subject, next, pending, routine) : null;
      if (flaw != null) {
        return Optional.of(next.name + " " + flaw);
      }
    }
    return Optional.empty();
  }

  /** Gives what is wrong with the function itself, or else adds those that it may call. */
  private @Nullable String examine(
      Access access,
      Subject subject,
      Function function,
      Deque<Function> pending,
      @Nullable Routine routine)
      throws SQLException {
    if (routine != null
        && function.id >= Dependencies.FIRST_USER_ID
        && !function.name.equals(subject.name)) {
      routine.namesOwnObjects = true;
    }
    if (REACHES_OUT.matcher(function.symbol).matches()) {
      return "reads more than its arguments";
    } else if (function.id < Dependencies.FIRST_USER_ID
        || HARMLESS_EXTENSIONS.contains(Objects.toString(function.extension))) {
      return null;
    } else if (function.language.equals("c")
        && !(function.immutable
            && COMPUTING_EXTENSIONS.contains(Objects.toString(function.extension)))) {
      return "is written in C, and is no immutable function of an extension that the guard knows";
    } else if (!Set.of("internal", "c", "sql", "plpgsql").contains(function.language)) {
      return "is written in " + function.language + ", which the guard cannot read";
    } else if (function.text == null) {
      return "uses a table";
    }
    withBodies.add(subject);
    FunctionBody body;
    try {
      body = new FunctionBody(function.text);
    } catch (UntraceableException e) {
      return "has a body that the guard cannot read";
    }
    for (String command : body.commands) {
      if (routine == null || !Routine.COMMANDS.contains(command)) {
        return "uses the word " + command;
      }
    }
    if (routine != null) {
      if (body.names.contains("pmesh") || body.names.contains(StoredLabel.COLUMN)) {
        return "names the guard's own column or schema";
      }
      routine.add(body, function.name.equals(subject.name));
    }
    for (String relation : routine == null ? body.relations : Set.<String>of()) {
      // Outside the scope of its WITH clause, the name would be the table's.
      if (!body.queries.contains(relation) || !access.run(RELATIONS, relation).isEmpty()) {
        return "reads " + relation;
      }
    }
    Set<String> named = new HashSet<>(function.parts);
    List<String> types = access.run(TYPES, array(body.names), array(function.types));
    if (routine != null && !types.isEmpty()) {
      routine.namesOwnObjects = true;
    }
    dependencies.ofTypes(access, types, "").forEach(call -> named.add(call.function()));
    for (Function called : find(access, subject, named, body.calls, body.operators)) {
      // The guard's own are on no search path.
      if (!called.name.startsWith("pmesh.") || body.names.contains("pmesh")) {
        pending.add(called);
      }
    }
    return null;
  }

  /** Functions by the names that a policy gives them, by names in any schema, and by operators. */
  private List<Function> find(
      Access access,
      Subject subject,
      Collection<String> named,
      Set<String> unqualified,
      Set<String> operators)
      throws SQLException {
    return access.list(
        FUNCTIONS,
        Purity::function,
        subject.functions(),
        stamp,
        array(named),
        array(unqualified),
        array(operators));
  }

  private static Function function(ResultSet row) throws SQLException {
    return new Function(
        row.getLong("id"),
        Relation.displayName(row.getString("schema"), row.getString("name")),
        row.getString("language"),
        row.getBoolean("immutable"),
        row.getString("extension"),
        row.getString("symbol"),
        row.getString("text"),
        List.of((String[]) row.getArray("parts").getArray()),
        List.of((String[]) row.getArray("types").getArray()));
  }

  private static String[] array(Collection<String> texts) {
    return texts.toArray(String[]::new);
  }
}
