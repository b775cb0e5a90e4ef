package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Token;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;

/**
 * Runs a statement that the guard cannot trace, for a service that only observes. It is sent as it
 * is, and the server then says which tables it may have used. Its result, and the whole of each
 * table that it wrote, get the labels of all their rows and columns before anything is committed.
 */
final class Untraced {
  private static final String ORIGIN = "an SQL statement";
  private static final Set<String> WRITES = Set.of("insert", "update", "delete");
  private static final Set<String> OTHERS =
      Set.of("select", "values", "table", "(", "merge", "call");

  /** Stands in for the statement wherever a plan is needed. */
  private static final String NOTHING = "SELECT 1";

  /** Under 'untraced', the trigger for writes past the guard gives new rows an empty label. */
  private static final String SET_MODE =
      "SELECT current_setting('search_path'), set_config('search_path', ?, true), set_config('pmesh.guard', ?, true)";

  private static final String SETTERS =
      "SELECT 1 FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'pmesh'::regnamespace AND prosrc ~* 'set_config' LIMIT 1";

  /** Stands in for the plan of such a statement's result. */
  private static final class Result extends Plan {
    private final int width;
    private final boolean writes;

    Result(Plan nothing, Footprint footprint, int width, boolean writes) {
      super(nothing.analysis(), footprint, null);
      this.width = width;
      this.writes = writes;
    }

    @Override
    public int width() {
      return width;
    }

    @Override
    public boolean writes() {
      return writes;
    }
  }

  private final Session session;
  private final Gate gate;

  /** The label of what such statements may have left in the connection's settings. */
  private Label settings = Label.PUBLIC;

  Untraced(Session session, Gate gate) {
    this.session = session;
    this.gate = gate;
  }

  /** Whether a statement is to run all the same, after this error. */
  boolean takes(String sql, SQLException error) {
    if (!gate.observes()
        || error instanceof PSQLException
        || !"42000".equals(error.getSQLState())) {
      return false;
    }
    try {
      List<String> verbs = Script.verbs(sql);
      return verbs.size() == 1 && (WRITES.containsAll(verbs) || OTHERS.containsAll(verbs));
    } catch (UntraceableException unreadable) {
      return false;
    }
  }

  /**
   * As {@link GeneratedKeys#returning}. With no names, it gives all columns, as the driver does.
   */
  static @Nullable String returning(String sql, Object wanted) throws SQLException {
    if (!WRITES.containsAll(Script.verbs(sql))) {
      return null;
    }
    if (tokens(sql).stream().anyMatch(token -> token.is("returning"))) {
      return sql;
    }
    List<String> columns = wanted instanceof String[] named ? List.of(named) : List.of();
    return GeneratedKeys.returning(Script.split(sql).get(0), "", columns, false);
  }

  private static List<Token> tokens(String sql) {
    return new Lexer(sql, Lexer.Dialect.JDBC).nextStatement();
  }

  /** The text as it is, but with a question mark for each numbered parameter. */
  private static Sql forTheDriver(String sql) {
    Sql.Builder text = Sql.builder();
    int copied = 0;
    for (Token token : tokens(sql)) {
      if (token.type() == Token.Type.PARAMETER) {
        text.add(sql.substring(copied, token.offset()))
            .add(Sql.of("?", Integer.valueOf(token.text())));
        copied =
            token.offset() + 1 + (sql.charAt(token.offset()) == '$' ? token.text().length() : 0);
      }
    }
    return text.add(sql.substring(copied)).build();
  }

  /** Its columns, or else its parameters. It does not run. */
  @Nullable Object describe(String text, Parameters parameters, boolean columns)
      throws SQLException {
    Sql sql = forTheDriver(text);
    Work<Optional<Object>> ask =
        () -> {
          PreparedStatement statement = session.runner().describe(sql, parameters);
          if (!columns) {
            int count = sql.parameters().stream().reduce(0, Math::max);
            return Optional.of(
                Descriptions.parameters(statement.getParameterMetaData(), count, sql));
          }
          ResultSetMetaData found = statement.getMetaData();
          return Optional.ofNullable(Descriptions.columns(found, found == null ? 0 : width(found)));
        };
    return session.transaction().atomically(() -> unguarded(ask)).orElse(null);
  }

  /** In a transaction, whose failure also ends the settings. */
  private <T> T unguarded(Work<T> work) throws SQLException {
    String path = session.own().run(SET_MODE, "public", "untraced").get(0);
    T result = work.run();
    session.own().run(SET_MODE, path, "on");
    return result;
  }

  Outcome run(String sql, Parameters parameters, SQLException refusal) throws SQLException {
    Zone zone = gate.zone();
    observe(zone.label(), refusal);
    // It waits for a standby, and joins the labels of the parameters.
    Outcome unused = session.execute(NOTHING, parameters);
    Sql text = forTheDriver(sql);
    return session.planned(
        NOTHING,
        (plans, nothing) -> {
          try {
            return session
                .transaction()
                .atomically(() -> labelled(plans, nothing, text, parameters, refusal));
          } catch (PSQLException error) {
            if (Stop.of(error) == null) {
              // A transaction that has failed no longer tells what it used.
              gain(gate.policy().anything());
            }
            throw error;
          }
        });
  }

  private Outcome labelled(
      Plans plans, Plan nothing, Sql sql, Parameters parameters, SQLException refusal)
      throws SQLException {
    Runner runner = session.runner();
    List<Usage> before = Usage.soFar(session.own());

    // A plan that the server keeps may hold what a function read for an earlier one.
    runner.unprepared = true;
    PreparedStatement done = unguarded(() -> runner.run(sql, parameters));
    session.awaitPrimary(plans);

    List<Input> written = new ArrayList<>();
    Footprint footprint = footprint(plans, before, written, refusal);
    session.requireSwept(footprint);
    List<String> changed = written.stream().map(input -> input.table().name()).toList();
    if (OpaqueCalls.mayBeReachedFrom(sql.text() + " " + changed, session.own())) {
      gain(gate.policy().anything());
    }
    RowLabels rows = session.probe(footprint, parameters);
    Clearance clearance = new Clearance(session.readers(), footprint, rows).deliver();
    List<Table> tables = footprint.inputs().stream().map(Input::table).toList();
    gain(
        settings.join(
            plans
                .locks()
                .read(session.own(), session.access(), gate.policy(), tables, List.of(), true)
                .label()));
    Label label = gate.zone().label();
    observe(label, refusal);

    if (Ascii.toLowerCase(sql.text()).contains("set_config")
        || !session.own().run(SETTERS).isEmpty()) {
      settings = label;
    }
    for (Input table : written) {
      new TableLabels(session, plans, table).wroteAnyRow(Label.PUBLIC);
      clearance.countInto(table.store());
    }
    ResultSet result = done.getResultSet();
    if (result == null) {
      return Outcome.count(Math.max(0, done.getLargeUpdateCount()));
    }
    var plan = new Result(nothing, footprint, width(result.getMetaData()), !written.isEmpty());
    return Outcome.of(plan, result, clearance, Runner.count(result));
  }

  /** Also lists the tables that were written. It throws the refusal for one that keeps no label. */
  private Footprint footprint(
      Plans plans, List<Usage> before, List<Input> written, SQLException refusal)
      throws SQLException {
    List<Input> inputs = new ArrayList<>();
    List<Table> views = new ArrayList<>();
    for (Usage usage : Usage.soFar(session.own())) {
      if (!usage.mayBeReadSince(before)) {
        continue;
      }
      Access access = session.access().beside(session.own());
      Table table = plans.schema().find(access, usage.schema(), usage.name()).orElse(null);
      if (table != null && table.relation().definition() != null) {
        views.add(table);
        continue;
      }
      Input whole = table == null || table.id() == 0 ? null : plans.whole(access, table.relation());
      if (usage.mayBeWrittenSince(before)) {
        if (whole == null || usage.defers()) {
          throw refusal;
        }
        written.add(whole);
      }
      if (whole != null && whole.table().extendedColumns().isEmpty()) {
        inputs.add(whole);
      } else {
        gain(gate.policy().anything());
      }
    }
    List<Table> relations = Footprint.relations(inputs, views);
    return new Footprint(inputs, views, relations, plans.check(relations));
  }

  /** A star brings the label's column, which is hidden if it is the last. */
  private static int width(ResultSetMetaData columns) throws SQLException {
    int count = columns.getColumnCount();
    return count > 0 && columns.getColumnLabel(count).equals(StoredLabel.COLUMN)
        ? count - 1
        : count;
  }

  private void gain(Label label) {
    session.readers().gain(label, ORIGIN);
  }

  private void observe(Label label, SQLException refusal) throws SQLException {
    String why = String.valueOf(refusal.getMessage());
    if (!gate.observeUntraced(label, ORIGIN, why, gate.zone().id())) {
      throw refusal;
    }
  }
}
