package dev.pmesh.trino.query;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement has touched, and the checks of that against its client. Its label is worked
 * out anew for each version of the policy.
 */
public final class Query {
  /** What a policy makes of the reads so far. */
  private record Reckoning(long version, Label label, Map<Source, Label> parts) {}

  private final Engine engine;
  private final Boundary boundary;
  private final Request request;
  private final Zone zone;
  private final long era;

  /** Null for the engine's own statements, whose results go nowhere. */
  private final @Nullable Link client;

  private final Map<CatalogSchemaTableName, Source> sources = new HashMap<>();
  private final Map<CatalogSchemaTableName, ConnectorViewDefinition> views = new HashMap<>();
  private final Map<Source, Set<String>> selected = new LinkedHashMap<>();
  private final Set<Source> seenWhole = new HashSet<>();
  private final Map<Source, String> filtered = new HashMap<>();
  private final Map<Source, Label> parts = new LinkedHashMap<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private @Nullable Reckoning reckoning;
  private long refreshed;
  private Screens.@Nullable Screening screening;
  private Screens.@Nullable Screening erased;
  private @Nullable Label input;
  private @Nullable Writing writing;
  private volatile @Nullable FlowException outcome;

  /** A write that has begun. */
  public interface Writing {
    /** Checks the write under what the query has read by now, and raises the table's labels. */
    void raise();

    /** Of the number of rows that it has written. */
    Taint count();

    /** What an error can tell of the table. */
    Taint failure();
  }

  public Query(Engine engine, Link client, Request request) {
    this(engine, client, request, null);
  }

  /** One of the engine's own, which sees only the rows that pass a filter, if it is given one. */
  public static Query own(Engine engine, String sql, @Nullable MemberFilter only) {
    return new Query(engine, null, Request.parse(sql, Map.of(), null, null), only);
  }

  private Query(
      Engine engine, @Nullable Link client, Request request, @Nullable MemberFilter only) {
    this.engine = engine;
    this.boundary = engine.boundary();
    this.client = client;
    this.request = request;
    this.era = engine.commits().era();
    this.refreshed = boundary.lastPolicy().version();
    this.zone = boundary.open(Label.PUBLIC, client == null ? boundary.service() : client.name());
    if (client == null) {
      screening = engine.screens().of(only, Subjects.MIXED);
    }
  }

  public Request request() {
    return request;
  }

  public boolean isOwn() {
    return client == null;
  }

  public Zone zone() {
    return zone;
  }

  /** The block or refusal that has ended it, if any. */
  public @Nullable FlowException outcome() {
    return outcome;
  }

  /** Runs checks, of which the first that fails ends the query. */
  public <T> T checking(Supplier<T> checks) {
    FlowException earlier = outcome;
    if (earlier != null) {
      throw Refusals.of(earlier);
    }
    try {
      return checks.get();
    } catch (FlowException e) {
      outcome = e;
      throw Refusals.of(e);
    }
  }

  public void check(Runnable checks) {
    var unused =
        checking(
            () -> {
              checks.run();
              return true;
            });
  }

  /** The source of that name, which a connector makes when Trino first looks it up. */
  public synchronized <S extends Source> S source(
      CatalogSchemaTableName name, Class<S> type, Supplier<S> first) {
    Source source = sources.computeIfAbsent(name, unknown -> first.get());
    if (!type.isInstance(source)) {
      throw Refusals.forNow(name + " was replaced meanwhile");
    }
    return type.cast(source);
  }

  public synchronized @Nullable Source find(CatalogSchemaTableName name) {
    return sources.get(name);
  }

  public synchronized void addView(CatalogSchemaTableName name, ConnectorViewDefinition view) {
    if (!views
        .computeIfAbsent(name, unknown -> view)
        .getOriginalSql()
        .equals(view.getOriginalSql())) {
      throw Refusals.forNow(name + " was replaced meanwhile");
    }
  }

  synchronized @Nullable ConnectorViewDefinition view(CatalogSchemaTableName name) {
    return views.get(name);
  }

  public synchronized void select(CatalogSchemaTableName name, Set<String> columns) {
    Source source = sources.get(name);
    if (source == null) {
      throw Refusals.untraceable(name + " keeps no labels");
    }
    select(source, columns);
  }

  public synchronized void select(Source source, Set<String> columns) {
    selected.computeIfAbsent(source, first -> new HashSet<>()).addAll(columns);
    if (request.mode() == Request.Mode.MEASURE) {
      seenWhole.add(source);
    }
    changed(source);
  }

  public synchronized void selectWhole(Source source) {
    seenWhole.add(source);
    select(source, Set.of());
  }

  /** Null if no part of the source has been checked. */
  public synchronized @Nullable Set<String> selected(Source source) {
    Set<String> columns = selected.get(source);
    return columns == null ? null : Set.copyOf(columns);
  }

  synchronized Map<Source, Set<String>> selected() {
    return ImmutableMap.copyOf(Maps.transformValues(selected, Set::copyOf));
  }

  /** Checks a source's part again, as its labels may have risen. */
  public synchronized void changed(Source source) {
    if (client == null || !selected.containsKey(source)) {
      return;
    }
    reckoning = null;
    check(
        () -> {
          source.requireLabelled(boundary);
          Label part = part(boundary.policy(), source);
          if (!part.equals(parts.put(source, part))) {
            // The zone only notes where each part came from, for the audit.
            boundary.link(source.name()).receive(zone, "", part::apartFromConsent).orThrow();
            requireHeld(source, part);
            if (client.forbids(part)) {
              client.exit().precheck(zone, part).orThrow();
            }
          }
          if (writing != null) {
            writing.raise();
          }
        });
  }

  private void requireHeld(Source source, Label part) {
    Link table = boundary.link(source.name());
    if (source.isStore() && table.forbids(part.apartFromConsent())) {
      table.send(zone, part.apartFromConsent()).orThrow();
    }
  }

  private Label read(Policy policy, Source source) {
    if (seenWhole.contains(source)) {
      return source.whole().under(policy);
    }
    Label label = source.rows().under(policy);
    for (String column : selected.getOrDefault(source, Set.of())) {
      label = label.join(source.column(column).under(policy));
    }
    return label;
  }

  synchronized Whose whose(Policy policy, Source source) {
    return source.whose(policy, read(policy, source));
  }

  private Label part(Policy policy, Source source) {
    Label label = read(policy, source);
    if (!policy.consent().isUsed()) {
      return label;
    }
    Subjects subjects = source.screened();
    if (subjects == null) {
      Whose whose = source.whose(policy, label);
      subjects = whose.others();
      if (whose.column() != null) {
        Screens.Screening by = screening();
        subjects =
            subjects.join(
                by.filter() == null
                        || (whose.column().equals(filtered.get(source))
                            && request.mode() == Request.Mode.RUN)
                    ? by.subjects()
                    : Subjects.MIXED);
      }
    }
    return label.about(subjects);
  }

  /** The names of all who need the members' consent for what this query reads. */
  public List<String> readers() {
    return Stream.concat(
            Stream.ofNullable(client).map(Link::name),
            request.target().map(Tables::policyName).stream())
        .toList();
  }

  /** One screening serves all scans, so that they agree on who is left out. */
  public synchronized Screens.Screening screening() {
    if (screening == null) {
      Policy policy = boundary.policy();
      screening =
          engine
              .screens()
              .of(
                  policy.consent().screen(readers().stream().map(policy::destination).toList()),
                  policy.choices());
    }
    return screening;
  }

  /** Those who were erased when the write began. A later erasure refuses its commit. */
  public synchronized Screens.Screening erased() {
    if (erased == null) {
      erased = engine.screens().ofErased(boundary.policy().choices());
    }
    return erased;
  }

  /** Says that each scan of the source goes through the {@link #screening}. */
  public synchronized void filters(Source source, String byColumn) {
    filtered.put(source, byColumn);
  }

  public synchronized @Nullable String filteredBy(Source source) {
    return filtered.get(source);
  }

  /** Of all that it has read. */
  public synchronized Label label(Policy policy) {
    if (refreshed != policy.version()) {
      long before = refreshed;
      refreshed = policy.version();
      try {
        List.copyOf(selected.keySet()).forEach(Source::refresh);
      } catch (RuntimeException e) {
        refreshed = before;
        throw e;
      }
    }
    if (reckoning == null || reckoning.version != policy.version()) {
      Map<Source, Label> all = Maps.toMap(selected.keySet(), source -> part(policy, source));
      reckoning = new Reckoning(policy.version(), Label.joinAll(all.values()), all);
      reckoning.parts.forEach(this::requireHeld);
    }
    return reckoning.label;
  }

  /** Whose data it has read in other tables than this one. */
  public synchronized Subjects subjectsBesides(Policy policy, Source table) {
    return selected.keySet().stream()
        .filter(source -> !source.equals(table))
        .map(source -> part(policy, source).subjects())
        .reduce(Subjects.NOBODY, Subjects::join);
  }

  /** Of a reply to the client. That of a write which went well only tells how many rows it had. */
  public synchronized Label ofReply(Policy policy, boolean failed) {
    Label all = label(policy);
    if (writing == null || request.mode() != Request.Mode.RUN || !seenWhole.isEmpty()) {
      return all;
    }
    return failed
        ? all.join(writing.failure().under(policy))
        : writing.count().under(policy).about(all.subjects());
  }

  /** Throws unless the client may have all that the query has read. */
  public synchronized void precheck() {
    if (writing != null) {
      engine.commits().require(era);
    }
    if (client != null) {
      check(
          () -> {
            Label all = label(boundary.policy());
            if (client.forbids(all)) {
              client.exit().precheck(zone, all).orThrow();
            }
          });
    }
  }

  /** Of all that the client may put into a statement: its source, and what it was ever sent. */
  public synchronized Label input() {
    if (input == null) {
      Zone known = boundary.open(Label.PUBLIC, "input");
      if (client != null) {
        check(() -> client.receive(known, "write", () -> null).orThrow());
        zone.join(known.label().apartFromConsent(), client.name());
      }
      input = known.label().withoutSubjects();
      known.end();
    }
    return input;
  }

  public synchronized void begin(Writing write) {
    if (client != null && request.mode() != Request.Mode.ESTIMATE) {
      engine.commits().require(era);
      precheck();
      check(write::raise);
      writing = write;
    }
  }

  /** Checks the write that has begun once more, and commits it. */
  public <T> T commit(Supplier<T> work) {
    if (client == null) {
      return work.get();
    }
    synchronized (this) {
      if (writing == null) {
        throw Refusals.untraceable("its write was not checked");
      }
      precheck();
      check(writing::raise);
    }
    return apartFromErasures(work);
  }

  public <T> T apartFromErasures(Supplier<T> work) {
    return client == null ? work.get() : engine.commits().commit(era, work);
  }

  /** Commits a change of a table that writes no row. */
  public void alter(Runnable work) {
    var unused =
        apartFromErasures(
            () -> {
              work.run();
              return true;
            });
  }

  /**
   * Throws unless the client could read all of a table, with the members' consent. It reads none.
   */
  public void requireAllowed(Source table) {
    if (client != null) {
      check(
          () -> {
            Label all = table.whole().under(boundary.policy()).apartFromConsent();
            if (client.forbids(all)) {
              zone.join(all, table.name());
              client.exit().precheck(zone, all).orThrow();
            }
          });
    }
  }

  public synchronized void warn(String text) {
    warnings.add(text);
  }

  public synchronized List<String> warnings() {
    return List.copyOf(warnings);
  }
}
