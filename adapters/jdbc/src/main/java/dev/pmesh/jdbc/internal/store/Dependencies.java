package dev.pmesh.jdbc.internal.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.syntax.Vocabulary;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the dependencies of one schema's objects to a fixed point, to find every function that
 * using them can run. Each step takes a round trip, and what is not a table is asked for once.
 */
public final class Dependencies {
  private static final String STEP = Queries.resource(Dependencies.class, "dependencies.sql");
  private static final String TYPES_NAMED =
      """
      SELECT oid FROM pg_type, lower(translate(?, '"[]', '')) given
      WHERE oid >= 16384 AND right('.' || given, length(typname) + 1) = '.' || lower(typname)
      """;
  private static final String SIGNATURES =
      """
      SELECT unnest(proargtypes::oid[] || prorettype) FROM pg_proc
      JOIN pg_namespace n ON n.oid = pronamespace WHERE ? IN (proname, nspname || '.' || proname)
      """;

  private static final int MAX_TYPE_NAMES = 1_000;
  static final long FIRST_USER_ID = 16_384;
  private static final Node DATABASE = new Node("database", 0);

  private final String stamp;

  /** Replaced whole, so that it always has all that its nodes lead to. */
  private volatile Map<Node, List<Edge>> known = Map.of();

  private final Cache<String, List<Call>> ofTypeNames =
      CacheBuilder.newBuilder().maximumSize(MAX_TYPE_NAMES).build();

  /** The kinds are those of {@code dependencies.sql}. Only a function has a name. */
  private record Node(String kind, long id, @Nullable String function) {
    Node(String kind, long id) {
      this(kind, id, null);
    }

    boolean leadsOn() {
      return function == null && !kind.equals("extension");
    }
  }

  /**
   * Role and part say which piece of a table, or of the database, leads on: check, and its name.
   */
  private record Edge(Node from, String role, String part, Node to) {}

  /**
   * What a table or a view depends on.
   *
   * @param extended the columns whose types hold one from an extension
   * @param typed the columns whose types are not built in
   */
  record Reach(List<Call> calls, Set<String> extended, Set<String> typed) {
    static final Reach NONE = new Reach(List.of(), Set.of(), Set.of());
  }

  Dependencies(String stamp) {
    this.stamp = stamp;
  }

  void inherit(Dependencies earlier) {
    known = earlier.known;
  }

  /** One step of the search, as the body of a function that the database's triggers call. */
  public static String stepAsFunction() {
    return STEP.replace("?::text[]", "$1").replace("?::int8[]", "$2").replace("(?)", "($3)");
  }

  /** What any statement can run, through additions to the built-in types and names. */
  public List<Call> ofDatabase(Access access) throws SQLException {
    load(access, List.of(DATABASE));
    Set<Call> calls = new LinkedHashSet<>();
    for (Edge edge : edges(DATABASE)) {
      if (!edge.role.equals("overload") || Vocabulary.isHarmlessFunction(edge.part)) {
        String caller = "the " + edge.role + " " + edge.part + " among the built-in ones";
        addCalls(reached(edge.to, node -> true), caller, null, calls);
      }
    }
    return List.copyOf(calls);
  }

  /** What passing values to a function of this name, and using its result, can run. */
  public List<Call> ofSignature(Access access, String function) throws SQLException {
    return ofTypes(access, access.run(SIGNATURES, function), "a type of function " + function);
  }

  /** What reading a parameter can run, whichever type of this name the driver takes it for. */
  public List<Call> ofTypeNamed(Access access, String name) throws SQLException {
    List<Call> calls = ofTypeNames.getIfPresent(name);
    if (calls == null) {
      calls =
          ofTypes(access, access.run(TYPES_NAMED, name), "the type " + name + " of a parameter");
      ofTypeNames.put(name, calls);
    }
    return calls;
  }

  List<Call> ofTypes(Access access, List<String> ids, String caller) throws SQLException {
    List<Node> types =
        ids.stream()
            .map(id -> new Node("type", Long.parseLong(id)))
            .filter(type -> type.id >= FIRST_USER_ID)
            .toList();
    load(access, types);
    Set<Call> calls = new LinkedHashSet<>();
    types.forEach(type -> addCalls(reached(type, node -> true), caller, null, calls));
    return List.copyOf(calls);
  }

  /** Tells each table what it depends on. */
  void resolve(Access access, List<Table> tables) throws SQLException {
    Map<Node, List<Edge>> parts =
        load(access, tables.stream().flatMap(Dependencies::withPartitions).toList());
    for (Table table : tables) {
      table.resolve(
          reach(
              table.name(),
              withPartitions(table)
                  .flatMap(node -> parts.getOrDefault(node, List.of()).stream())
                  .toList()));
    }
  }

  private static Stream<Node> withPartitions(Table table) {
    return table.prints().stream().map(print -> new Node("relation", print.relation()));
  }

  private Reach reach(String relation, List<Edge> parts) {
    Set<Call> calls = new LinkedHashSet<>();
    Set<String> extended = new HashSet<>();
    Set<String> typed = new HashSet<>();
    for (Edge edge : parts) {
      boolean column = edge.role.equals("column");
      if (column) {
        typed.add(edge.part);
      }
      // A column of an extension's type cannot be used at all, so that type's code never runs.
      List<Node> nodes = reached(edge.to, node -> !column || !isExtension(node));
      if (column && nodes.stream().anyMatch(this::isExtension)) {
        extended.add(edge.part);
      }
      String role = column ? "type of column" : edge.role.replace("default", "default of column");
      String caller = "the " + role + " " + edge.part + " of " + relation;
      // Like a default of no column, a trigger bears only on writes.
      String defaultOf =
          edge.role.equals("default") ? edge.part : edge.role.equals("trigger") ? "" : null;
      addCalls(nodes, caller, defaultOf, calls);
    }
    return new Reach(List.copyOf(calls), Set.copyOf(extended), Set.copyOf(typed));
  }

  private boolean isExtension(Node type) {
    return edges(type).stream().anyMatch(edge -> edge.to.kind.equals("extension"));
  }

  private static void addCalls(
      List<Node> nodes, String caller, @Nullable String defaultOf, Set<Call> calls) {
    for (Node node : nodes) {
      if (node.function != null && !(node.id < FIRST_USER_ID && isListed(node.function))) {
        calls.add(new Call(node.function, caller, defaultOf));
      }
    }
  }

  static boolean isListed(String builtIn) {
    String name = builtIn.substring(builtIn.indexOf('.') + 1);
    return Vocabulary.isHarmlessFunction(name) || name.equals(Vocabulary.NEXTVAL);
  }

  private List<Node> reached(Node start, Predicate<Node> passable) {
    return ImmutableList.copyOf(
        Traverser.<Node>forGraph(
                node ->
                    passable.test(node) ? Iterables.transform(edges(node), Edge::to) : List.of())
            .breadthFirst(start));
  }

  private List<Edge> edges(Node node) {
    return known.getOrDefault(node, List.of());
  }

  /** Gives the edges of all that it had to ask for. */
  @CanIgnoreReturnValue
  private Map<Node, List<Edge>> load(Access access, Collection<Node> nodes) throws SQLException {
    Map<Node, List<Edge>> found = new HashMap<>();
    Set<Node> pending = new LinkedHashSet<>(nodes);
    pending.removeIf(known::containsKey);
    while (!pending.isEmpty()) {
      pending.forEach(node -> found.put(node, new ArrayList<>()));
      List<Edge> step =
          access.list(
              STEP,
              Dependencies::edge,
              pending.stream().map(Node::kind).toArray(String[]::new),
              pending.stream().mapToLong(Node::id).toArray(),
              stamp);
      pending.clear();
      for (Edge edge : step) {
        found.computeIfAbsent(edge.from, from -> new ArrayList<>()).add(edge);
        if (edge.to.leadsOn() && !found.containsKey(edge.to) && !known.containsKey(edge.to)) {
          pending.add(edge.to);
        }
      }
    }
    remember(Maps.filterKeys(found, node -> !node.kind.equals("relation")));
    return found;
  }

  private synchronized void remember(Map<Node, List<Edge>> more) {
    if (!more.isEmpty()) {
      known =
          ImmutableMap.<Node, List<Edge>>builder().putAll(known).putAll(more).buildKeepingLast();
    }
  }

  private static Edge edge(ResultSet row) throws SQLException {
    String function = row.getString("proname");
    return new Edge(
        new Node(row.getString("kind"), row.getLong("id")),
        row.getString("role"),
        row.getString("part"),
        new Node(
            row.getString("to_kind"),
            row.getLong("to_id"),
            function == null ? null : Relation.displayName(row.getString("nspname"), function)));
  }
}
