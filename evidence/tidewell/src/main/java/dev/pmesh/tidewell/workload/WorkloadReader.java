package dev.pmesh.tidewell.workload;

import com.google.common.collect.ImmutableMap;
import dev.pmesh.tidewell.workload.Names.Kind;
import dev.pmesh.tidewell.workload.Workload.Hot;
import dev.pmesh.tidewell.workload.Workload.Members;
import dev.pmesh.tidewell.workload.Workload.Origin;
import dev.pmesh.tidewell.workload.Workload.RatePoint;
import dev.pmesh.tidewell.workload.Workload.Service;
import dev.pmesh.tidewell.workload.Workload.Span;
import dev.pmesh.tidewell.workload.Workload.Table;
import dev.pmesh.tidewell.workload.Workload.Tag;
import dev.pmesh.tidewell.workload.Workload.Topic;
import dev.pmesh.tidewell.workload.Workload.Warehouse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/** Turns the JSON of a workload file into a {@link Workload}, scaling as it goes. */
final class WorkloadReader {
  private static final double DAY = 86_400;
  private static final int MAX_TABLES = 200_000;

  /** PostgreSQL returns at most 1,664 columns, and a query selects two from each table. */
  private static final int MAX_WIDTH = 800;

  private static final ImmutableMap<String, Double> WITHDRAWN =
      ImmutableMap.of("ads", 0.15, "training", 0.1);
  private static final double WITHDRAWALS_A_SECOND = 100;

  private final Field file;
  private final Shaping shaping;
  private final double duration;
  private final double squeeze;
  private final Names names = new Names();
  private final StepReader steps = new StepReader(names);
  private final List<Flow> flows = new ArrayList<>();

  WorkloadReader(Field file, Shaping shaping) {
    this.file = file;
    this.shaping = shaping;
    file.get("schema").whole(1, 1, 1);
    double written = file.get("duration_s").number(0.1, DAY);
    this.duration = shaping.seconds() > 0 ? shaping.seconds() : written;
    this.squeeze = duration / written;
  }

  Workload read() {
    Field policy = file.get("policy");
    List<String> purposes =
        policy.get("purposes").items().stream()
            .map(purpose -> names.declare(Kind.PURPOSE, purpose.name()))
            .distinct()
            .toList();
    Map<String, Set<String>> allow =
        section(Kind.CATEGORY, policy.get("allow"), (name, list) -> allowed(list, purposes));
    Map<String, Service> services = section(Kind.SERVICE, file.get("services"), this::service);
    Map<String, Rules.Declassifier> declassifiers =
        section(Kind.DECLASSIFIER, policy.get("declassifiers"), (name, d) -> declassifier(d));
    Members members = members(file.get("members"));
    Map<String, Table> tables =
        section(Kind.TABLE, file.get("tables"), (name, t) -> table(name, purpose(t), t));
    Map<String, Topic> topics = section(Kind.TOPIC, file.get("topics"), this::topic);
    Map<String, String> sinks = section(Kind.SINK, file.get("sinks"), (name, s) -> purpose(s));
    Warehouse warehouse = warehouse();
    readFlows(warehouse);
    List<Event> timeline =
        new ArrayList<>(new TimelineReader(names, flows, this::time).read(file.get("timeline")));
    if (shaping.consent()) {
      timeline.add(0, withdrawals(purposes));
    }
    Map<String, Span> windows = new LinkedHashMap<>();
    file.get("windows").entries().forEach((n, w) -> windows.put(n, span(w.first(), w.second())));
    return new Workload(
        file.get("name").present() ? file.get("name").text() : "unnamed",
        (long) file.get("seed").number(-9e18, 9e18, 0),
        duration,
        file.get("round_trip_ms").number(0, 1000, 0),
        rate(file.get("rate")),
        windows,
        members,
        new Rules(purposes, allow, declassifiers),
        services,
        tables,
        warehouse,
        topics,
        sinks,
        List.copyOf(flows),
        steps.all(),
        timeline.stream().filter(this::happens).toList());
  }

  private Event withdrawals(List<String> purposes) {
    List<String> optOut = List.copyOf(WITHDRAWN.keySet());
    if (!purposes.containsAll(optOut)) {
      throw file.get("policy").get("purposes").error("--consent needs the purposes " + optOut);
    }
    return new Event.Withdrawals(
        0, duration, WITHDRAWALS_A_SECOND, optOut, Double.POSITIVE_INFINITY, WITHDRAWN);
  }

  private boolean happens(Event event) {
    return event instanceof Event.Fault
        ? shaping.faults()
        : !(shaping.allowAll() && event instanceof Event.Change);
  }

  private <T> Map<String, T> section(
      Kind kind, Field section, BiFunction<String, Field, T> reader) {
    Map<String, T> read = new LinkedHashMap<>();
    section
        .entries()
        .forEach(
            (declared, field) -> {
              String name = names.declare(kind, declared);
              read.put(name, reader.apply(name, field));
            });
    return read;
  }

  private Set<String> allowed(Field list, List<String> purposes) {
    List<String> written = list.list(purpose -> names.resolve(Kind.PURPOSE, purpose));
    return new LinkedHashSet<>(shaping.allowAll() ? purposes : written);
  }

  private Rules.Declassifier declassifier(Field field) {
    return new Rules.Declassifier(
        names.resolve(Kind.SERVICE, field.get("service")),
        names.categories(field.get("remove")),
        names.categories(field.get("add")));
  }

  private String purpose(Field owner) {
    return names.resolve(Kind.PURPOSE, owner.get("purpose"));
  }

  private Service service(String name, Field field) {
    int instances = shaping.scaled(field.get("instances").whole(1, 100_000, 1));
    return new Service(
        name, purpose(field), instances, (int) field.get("cpu_us").number(0, 1e7, 0));
  }

  private Table table(String name, String purpose, Field field) {
    return new Table(name, purpose, origin(field), StepReader.size(field.get("bytes")));
  }

  private Topic topic(String name, Field field) {
    // Files may name a queue, but every queue has a share of each topic.
    var unused = field.get("queue").whole(0, 7, 0);
    return new Topic(
        name,
        purpose(field),
        shaping.scaled(field.get("partitions").whole(1, 100_000, 1)),
        StepReader.size(field.get("bytes")));
  }

  private Origin origin(Field field) {
    Set<String> groups = file.get("members").get("tags").entries().keySet();
    return new Origin(
        names.categories(field.get("label")),
        field.get("tags").list(group -> group.among(groups, "tag group")));
  }

  private Members members(Field field) {
    Map<String, List<Tag>> tags = new LinkedHashMap<>();
    field.get("tags").entries().forEach((group, list) -> tags.put(group, tags(list)));
    return new Members(
        shaping.scaled(field.get("count").whole(1, 2_000_000_000)),
        field.get("actor_zipf").number(0, 100, 0),
        field.get("target_zipf").number(0, 100, 0),
        field.get("hot").list(this::hot),
        tags);
  }

  private List<Tag> tags(Field group) {
    List<Tag> tags =
        group.list(t -> new Tag(names.resolve(Kind.CATEGORY, t.first()), t.second().number(0, 1)));
    // Shares are written with a few digits, so a full group can round to a little over 1.
    if (tags.stream().mapToDouble(Tag::share).sum() > 1.01) {
      throw group.error("the shares add up to more than 1");
    }
    return tags;
  }

  private Hot hot(Field field) {
    Field move = field.get("move_every_s");
    double every = move.present() ? time(move) : 0;
    return new Hot(
        span(field.get("from_s"), field.get("to_s")),
        field.get("share").number(0, 1),
        field.get("keys").whole(1, Integer.MAX_VALUE),
        every > 0 ? every : Double.POSITIVE_INFINITY);
  }

  private Warehouse warehouse() {
    Map<String, List<Table>> pools = new LinkedHashMap<>();
    int total = 0;
    for (Field group : file.get("warehouse").items()) {
      String pool = group.get("pool").name();
      int count = group.get("count").whole(1, MAX_TABLES);
      total += count;
      if (total > MAX_TABLES) {
        throw group.error("the warehouse has more than " + MAX_TABLES + " tables");
      }
      Table like = table(pool, Rules.CARRY, group);
      List<Table> tables = pools.computeIfAbsent(pool, unused -> new ArrayList<>());
      for (int i = 0; i < count; i++) {
        String name = names.fresh(Kind.TABLE, pool + "_" + tables.size());
        tables.add(new Table(name, like.purpose(), like.origin(), like.size()));
      }
    }
    int rows = pools.isEmpty() ? 1 : file.get("warehouse_rows").whole(1, 2_000_000_000);
    return new Warehouse(shaping.scaled(rows), pools);
  }

  private void readFlows(Warehouse warehouse) {
    for (Field f : named(file.get("requests"))) {
      flows.add(
          new Flow.Request(
              flows.size(),
              f.get("name").name(),
              steps.root(f),
              f.get("weight").number(0, 1e12, 1),
              origin(f),
              f.get("deadline_ms").whole(1, 600_000, 1000),
              span(f.get("from_s"), f.get("to_s"))));
    }
    if (flows.isEmpty()) {
      throw file.get("requests").error("needs at least one request");
    }
    for (Field f : named(file.get("consumers"))) {
      flows.add(
          new Flow.Consumer(
              flows.size(),
              f.get("name").name(),
              steps.root(f),
              names.resolve(Kind.TOPIC, f.get("topic")),
              f.get("batch").whole(1, 100_000, 1),
              f.get("max_wait_ms").whole(0, 60_000, 0)));
    }
    for (Field f : named(file.get("queries"))) {
      List<Flow.Width> widths =
          f.get("widths")
              .list(w -> new Flow.Width(w.first().whole(1, MAX_WIDTH), w.second().number(0, 1e12)));
      if (widths.stream().noneMatch(width -> width.weight() > 0)) {
        throw f.get("widths").error("needs at least one [tables, weight] with a weight above 0");
      }
      flows.add(
          new Flow.Query(
              flows.size(),
              f.get("name").name(),
              steps.root(f),
              f.get("per_request").number(0, 1000),
              f.get("pool").among(warehouse.pools().keySet(), "pool"),
              widths,
              f.get("table_zipf").number(0, 100, 0),
              Math.min(f.get("rows").whole(1, 1_000_000), warehouse.rows())));
    }
  }

  private static List<Field> named(Field list) {
    Set<String> seen = new HashSet<>();
    for (Field item : list.items()) {
      if (!seen.add(item.get("name").name())) {
        throw item.get("name").error("'" + item.get("name").name() + "' is used twice");
      }
    }
    return list.items();
  }

  private List<RatePoint> rate(Field field) {
    List<RatePoint> points =
        field.list(p -> new RatePoint(time(p.first()), p.second().number(0, 1e4)));
    for (int i = 1; i < points.size(); i++) {
      if (points.get(i).second() < points.get(i - 1).second()) {
        throw field.items().get(i).error("the points must be in order of time");
      }
    }
    return points.isEmpty() ? List.of(new RatePoint(0, 1)) : points;
  }

  private Span span(Field from, Field to) {
    Span span = new Span(from.present() ? time(from) : 0, to.present() ? time(to) : duration);
    if (span.to() < span.from()) {
      throw to.error("the span ends before it starts");
    }
    return span;
  }

  private double time(Field seconds) {
    return seconds.number(0, DAY) * squeeze;
  }
}
