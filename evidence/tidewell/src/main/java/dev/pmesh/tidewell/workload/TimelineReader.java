package dev.pmesh.tidewell.workload;

import dev.pmesh.tidewell.workload.Event.Change;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Names.Kind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Reads the timeline. */
final class TimelineReader {
  private static final List<String> CHANGES = words(Change.Op.values());
  private static final List<String> OPS =
      Stream.of(CHANGES, List.of("request", "withdraw"), words(Fault.Op.values()))
          .flatMap(List::stream)
          .toList();

  private final Names names;
  private final List<Flow> flows;
  private final ToDoubleFunction<Field> time;

  TimelineReader(Names names, List<Flow> flows, ToDoubleFunction<Field> time) {
    this.names = names;
    this.flows = flows;
    this.time = time;
  }

  List<Event> read(Field timeline) {
    return timeline.list(this::event).stream()
        .sorted(Comparator.comparingDouble(Event::at))
        .toList();
  }

  private Event event(Field entry) {
    String op = entry.get("op").among(OPS, "op");
    double at = time.applyAsDouble(entry.get("at_s"));
    if (op.equals("request")) {
      return new Event.Probe(at, flow(Flow.Request.class, entry.get("kind"), "request"));
    }
    if (op.equals("withdraw")) {
      return withdrawals(entry, at);
    }
    return CHANGES.contains(op) ? change(entry, at) : fault(entry, at);
  }

  private Event withdrawals(Field entry, double at) {
    Field purposes = entry.get("purposes");
    if (purposes.items().isEmpty()) {
      throw purposes.error("needs at least one purpose");
    }
    List<String> named = purposes.list(purpose -> names.resolve(Kind.PURPOSE, purpose));
    Map<String, Double> already = new HashMap<>();
    entry
        .get("already")
        .entries()
        .forEach(
            (purpose, share) -> {
              Field name = share.withText(purpose);
              name.among(purposes.list(Field::text), "purpose of this withdrawal");
              already.put(names.resolve(Kind.PURPOSE, name), share.number(0, 1));
            });
    Field back = entry.get("grant_after_s");
    return new Event.Withdrawals(
        at,
        time.applyAsDouble(entry.get("for_s")),
        entry.get("per_s").number(0, 100_000),
        named,
        back.present() ? time.applyAsDouble(back) : Double.POSITIVE_INFINITY,
        already);
  }

  private Change change(Field entry, double at) {
    Change.Op op = entry.get("op").constant(Change.Op.class, "op");
    if (op == Change.Op.REVOKE_DECLASSIFIER) {
      return new Change(at, op, List.of(), names.resolve(Kind.DECLASSIFIER, entry.get("name")));
    }
    Field rules = entry.get("rules");
    if (rules.items().isEmpty()) {
      throw rules.error("needs at least one [category, purpose]");
    }
    if (op != Change.Op.BAD_POLICY) {
      return new Change(at, op, rules.list(this::rule), "");
    }
    if (rules.items().stream().allMatch(this::isValid)) {
      throw rules.error("a bad policy must name an unknown category or purpose");
    }
    return new Change(at, op, rules.list(this::badRule), "");
  }

  private Rules.Rule rule(Field pair) {
    return new Rules.Rule(
        names.resolve(Kind.CATEGORY, pair.first()), names.resolve(Kind.PURPOSE, pair.second()));
  }

  private Rules.Rule badRule(Field pair) {
    return new Rules.Rule(Names.flat(pair.first().text()), Names.flat(pair.second().text()));
  }

  private boolean isValid(Field pair) {
    return names.knows(Kind.CATEGORY, pair.first().text())
        && names.knows(Kind.PURPOSE, pair.second().text());
  }

  private Fault fault(Field entry, double at) {
    Fault.Op op = entry.get("op").constant(Fault.Op.class, "op");
    Field role = entry.get("role");
    List<String> parts = List.of(role.text().split(":", 2));
    Fault.Role kind = role.withText(parts.get(0)).constant(Fault.Role.class, "role");
    Field away = entry.get("away_from");
    Field by = entry.get("by_s");
    Field backup = entry.get("backup_at_s");
    double backupAt = op == Fault.Op.RESTORE ? time.applyAsDouble(backup) : 0;
    if (backupAt > at) {
      throw backup.error("the backup must be taken before the restore");
    }
    Field from = entry.get("from");
    boolean fromDump =
        from.present() && from.among(List.of("copy", "dump"), "backup").equals("dump");
    if (fromDump && (op != Fault.Op.RESTORE || kind != Fault.Role.STORE)) {
      throw from.error("only a restore of a store can load a dump");
    }
    return new Fault(
        at,
        op,
        entry.get("for_s").present() ? time.applyAsDouble(entry.get("for_s")) : 0,
        kind,
        subject(kind, role, parts),
        entry.get("count").whole(1, 1_000_000, 0),
        entry.get("share").number(0, 1, 0),
        !away.present() || away.among(List.of("policy", "all"), "side").equals("all"),
        backupAt,
        fromDump,
        switch (op) {
          case REWIND -> time.applyAsDouble(by);
          // The size of a step is not a time in the run, so it is not squeezed.
          case CLOCK_STEP -> by.number(-1e9, 1e9);
          case STARVE -> entry.get("by").number(0.01, 0.99);
          default -> 0;
        },
        op == Fault.Op.SLOW_DISK ? entry.get("fsync_ms").number(0, 60_000) : 0,
        entry.get("delay_ms").number(0, 60_000, 0),
        entry.get("loss").number(0, 1, 0));
  }

  private String subject(Fault.Role kind, Field role, List<String> parts) {
    boolean named = kind == Fault.Role.SERVICE || kind == Fault.Role.CONSUMER;
    if (named != (parts.size() == 2)) {
      throw role.error(named ? "needs ':NAME' or ':*'" : "only service and consumer take a name");
    }
    if (!named || parts.get(1).equals("*")) {
      return named ? "*" : "";
    }
    Field name = role.withText(parts.get(1));
    return kind == Fault.Role.SERVICE
        ? names.resolve(Kind.SERVICE, name)
        : flow(Flow.Consumer.class, name, "consumer").name();
  }

  private <F extends Flow> F flow(Class<F> kind, Field name, String what) {
    List<F> all = flows.stream().filter(kind::isInstance).map(kind::cast).toList();
    List<String> known = all.stream().map(Flow::name).toList();
    return all.get(known.indexOf(name.among(known, what)));
  }

  private static List<String> words(Enum<?>[] constants) {
    return Arrays.stream(constants).map(c -> c.name().toLowerCase(Locale.ROOT)).toList();
  }
}
