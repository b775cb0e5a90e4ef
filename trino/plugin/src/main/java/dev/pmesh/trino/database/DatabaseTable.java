package dev.pmesh.trino.database;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.GuardedConnection;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import dev.pmesh.trino.query.Source;
import dev.pmesh.trino.query.Tables;
import dev.pmesh.trino.query.Taint;
import dev.pmesh.trino.query.Whose;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.type.Type;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A database's table as one query reads it. The guard tells its labels, by raising a zone. */
final class DatabaseTable implements Source {
  private final Database database;
  private final Query query;
  private final String from;
  private final String bare;
  private final String name;
  private final Map<String, Column> handles;

  // All these are under the query's lock, and only rise.
  private Label rows = Label.PUBLIC;
  private final Map<String, Label> columns = new HashMap<>();
  private Subjects subjects = Subjects.NOBODY;
  private boolean marked;

  private final Set<Scan> scans = ConcurrentHashMap.newKeySet();

  DatabaseTable(Database database, Query query, SchemaTableName table, List<Column> all) {
    this.database = database;
    this.query = query;
    this.from = Tables.quoted(table.getSchemaName()) + "." + Tables.quoted(table.getTableName());
    this.bare =
        (table.getSchemaName().equals("public") ? "" : table.getSchemaName() + ".")
            + table.getTableName();
    this.name = Qualifier.database(database.enrolment()).name(bare);
    this.handles = Maps.uniqueIndex(all, Column::name);
  }

  Query query() {
    return query;
  }

  Map<String, Column> handles() {
    return handles;
  }

  Zone newZone() {
    return database.boundary().open(Label.PUBLIC, query.zone().id());
  }

  /**
   * The guard checks results against the reader too, and leaves out the rows that need its consent.
   */
  Connection connect() throws SQLException {
    Policy policy = database.boundary().policy();
    List<String> readers = query.readers();
    Screen all = policy.consent().screen(readers.stream().map(policy::destination).toList());
    Connection connection = database.connect();
    connection
        .unwrap(GuardedConnection.class)
        .setReader(
            readers.stream()
                .filter(
                    reader ->
                        policy.consent().screen(List.of(policy.destination(reader))).equals(all))
                .findFirst()
                .orElse(readers.get(0)));
    return connection;
  }

  PreparedStatement prepare(Connection connection, Scan scan, List<Column> read, String suffix)
      throws SQLException {
    Set<String> checked = query.selected(this);
    if (checked == null
        || !Stream.concat(read.stream(), scan.where().getDomains().orElseThrow().keySet().stream())
            .allMatch(column -> checked.contains(column.name()))) {
      throw Refusals.untraceable("its plan reads more of " + name + " than its analysis showed");
    }
    return scan.prepare(connection, from, read, suffix);
  }

  /** Finds the labels that a scan would have, and reads no row. */
  void probe(Scan scan) {
    scans.add(scan);
    Zone zone = newZone();
    try {
      query.check(
          () ->
              Database.in(
                  zone,
                  () -> {
                    try (Connection connection = connect()) {
                      probe(connection, scan);
                    }
                    return true;
                  }));
    } finally {
      zone.end();
    }
  }

  /** A write asks for each column by itself, so that the others do not get its label. */
  void probe(Connection connection, Scan scan) {
    List<Column> read =
        Objects.requireNonNullElse(query.selected(this), Set.<String>of()).stream()
            .map(handles::get)
            .toList();
    if (query.request().target().isEmpty()) {
      learn(labelOf(connection, scan, read), null);
    } else {
      boolean strangers = Subjects.STRANGERS.equals(highWater().subjects());
      synchronized (query) {
        marked |= strangers;
      }
      learn(labelOf(connection, scan, List.of()), null);
      read.forEach(column -> learn(labelOf(connection, scan, List.of(column)), column.name()));
    }
    query.changed(this);
  }

  private Label highWater() {
    String key = "sql/" + database.enrolment() + "/tables/" + bare;
    return database.boundary().registry().labels(key).getOrDefault(key, Label.PUBLIC);
  }

  private Label labelOf(Connection connection, Scan scan, List<Column> read) {
    Zone zone = newZone();
    try {
      return Database.in(
          zone,
          () -> {
            try (PreparedStatement statement = prepare(connection, scan, read, " LIMIT 0");
                ResultSet none = statement.executeQuery()) {
              return zone.label();
            }
          });
    } finally {
      zone.end();
    }
  }

  private void learn(Label label, @Nullable String column) {
    synchronized (query) {
      if (column == null) {
        rows = rows.join(label.withoutSubjects());
      } else {
        columns.merge(column, label.withoutSubjects(), Label::join);
      }
    }
  }

  /** Takes in the label of a scan, before its rows or its error move on. */
  void learn(Label scanned) {
    synchronized (query) {
      if (!columns.values().stream().reduce(rows, Label::join).covers(scanned.withoutSubjects())) {
        learn(scanned, null);
      }
      subjects = subjects.join(scanned.subjects());
      query.changed(this);
    }
  }

  /** Only the guard knows the sources under a view, or of a column's former names. */
  @Override
  public void refresh() {
    List.copyOf(scans).forEach(this::probe);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public List<String> columns() {
    return List.copyOf(handles.keySet());
  }

  @Override
  public @Nullable Type type(String column) {
    return handles.containsKey(column) ? handles.get(column).type() : null;
  }

  @Override
  public Taint rows() {
    return Taint.of(rows).join(Taint.ofSource(name));
  }

  @Override
  public Taint column(String column) {
    return Taint.of(columns.getOrDefault(column, Label.PUBLIC))
        .join(Taint.ofSource(name + "." + requireNonNull(handles.get(column)).stored()));
  }

  @Override
  public Taint whole() {
    return Taint.joinAll(
        Lists.asList(rows(), handles.keySet().stream().map(this::column).toArray(Taint[]::new)));
  }

  @Override
  public Whose whose(Policy policy, Label read) {
    Optional<String> member =
        Whose.listedColumn(policy, name)
            .map(column -> column.toLowerCase(Locale.ENGLISH))
            .filter(handles::containsKey);
    return member.isPresent()
        ? new Whose(member.get(), marked ? Subjects.MIXED : Subjects.NOBODY)
        : new Whose(null, Label.PUBLIC.about(subjects).portable().subjects());
  }

  @Override
  public Subjects screened() {
    return subjects;
  }

  @Override
  public Set<String> unlisted(Policy policy) {
    return policy.consent().subject(name).isPresent() ? Set.of() : Set.of(name);
  }

  /** The guard checks that, also for the tables under a view. */
  @Override
  public boolean isStore() {
    return false;
  }
}
