package dev.pmesh.tidewell.plan;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pmesh.tidewell.workload.Event;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.Collection;
import java.util.List;

/** Writes a workload's rules as the policy file that an admin would apply. */
public final class PolicyText {
  // A workload's own names have no dots, so these cannot clash with any of them.
  /** The members' devices: a caller without an enforcer, whose replies end at a sink. */
  public static final String MEMBERS = "tidewell.members";

  /** The service that the query engine's nodes are. */
  public static final String ENGINE = "tidewell.query";

  /** The purpose of a reply to the member who asked, which every category allows. */
  private static final String REPLY = "tidewell.reply";

  /** Names the member of each event, in a run with consent. */
  public static final String MEMBER_HEADER = "m";

  /** The owner of every category. */
  public static final String OWNER = "privacy";

  /** The recorder, the meters, the load generator, and the entry services' load shedding. */
  private static final List<String> HEAP_EXEMPT =
      List.of(
          "dev.pmesh.tidewell.service.Recorder",
          "dev.pmesh.tidewell.meter.*",
          "dev.pmesh.tidewell.load.*");

  private final Workload workload;
  private final boolean carriers;

  public PolicyText(Workload workload) {
    this.workload = workload;
    this.carriers =
        workload.rules().allow().values().stream().allMatch(p -> p.contains(Rules.CARRY))
            && workload.timeline(Event.Change.class).stream()
                .filter(change -> change.op() == Event.Change.Op.TIGHTEN)
                .flatMap(change -> change.rules().stream())
                .noneMatch(rule -> rule.purpose().equals(Rules.CARRY));
  }

  public String of(Rules rules) {
    return document(rules).toPrettyString();
  }

  /** The policy with rules added whose names it does not declare. */
  public String spoiled(Rules rules, List<Rules.Rule> bad) {
    ObjectNode policy = document(rules);
    for (Rules.Rule rule : bad) {
      if (policy.path("categories").get(rule.category()) instanceof ObjectNode category) {
        category.withArrayProperty("deny").add(rule.purpose());
      } else {
        policy.withObjectProperty("sources").withArrayProperty(MEMBERS).add(rule.category());
      }
    }
    return policy.toPrettyString();
  }

  private ObjectNode document(Rules rules) {
    ObjectNode policy = Json.MAPPER.createObjectNode();
    list(policy, "purposes", rules.purposes()).add(REPLY);
    list(policy, "heap_exempt", HEAP_EXEMPT);
    ObjectNode categories = policy.putObject("categories");
    rules
        .allow()
        .forEach(
            (c, p) -> list(categories.putObject(c).put("owner", OWNER), "allow", p).add(REPLY));

    ObjectNode to = policy.putObject("destinations");
    ObjectNode sources = policy.putObject("sources");
    purpose(to, MEMBERS, "sink", REPLY);
    to.withObjectProperty(MEMBERS).put("stateless", true);
    sources.putArray(MEMBERS);

    carrier(to, ENGINE, "service");
    workload.services().forEach((name, s) -> destination(to, name, "service", s.purpose()));
    workload.topics().forEach((name, t) -> destination(to, name, "topic", t.purpose()));
    workload.sinkPurposes().forEach((name, purpose) -> purpose(to, name, "sink", purpose));
    for (Table table : workload.tables().values()) {
      destination(to, table.name(), "table", table.purpose());
      list(sources, table.name(), table.origin().label());
    }
    for (Table table : workload.warehouse().tables()) {
      carrier(to, table.name(), "table");
      list(sources, table.name(), table.origin().label());
    }

    if (!workload.needingConsent().isEmpty()) {
      workload
          .needingConsent()
          .forEach(p -> policy.withObjectProperty("consent").put(p, "opt_out"));
      ObjectNode subjects = policy.putObject("subjects");
      workload.tables().keySet().forEach(table -> subjects.put(table, "id"));
      workload.topics().keySet().forEach(topic -> subjects.put(topic, MEMBER_HEADER));
    }

    ObjectNode declassifiers = policy.putObject("declassifiers");
    rules
        .declassifiers()
        .forEach(
            (name, d) -> {
              ObjectNode entry = declassifiers.putObject(name);
              list(entry, "by", List.of(d.service()));
              list(entry, "remove", d.remove());
              list(entry, "add", d.add());
              list(entry, "approved_by", List.of(OWNER));
            });
    return policy;
  }

  /** A destination that carries is a carrier, as long as every category always allows that. */
  private void destination(ObjectNode all, String name, String kind, String purpose) {
    if (carriers && purpose.equals(Rules.CARRY)) {
      carrier(all, name, kind);
    } else {
      purpose(all, name, kind, purpose);
    }
  }

  private static void carrier(ObjectNode all, String name, String kind) {
    all.putObject(name).put("kind", kind).put("carrier", true);
  }

  private static void purpose(ObjectNode all, String name, String kind, String purpose) {
    list(all.putObject(name).put("kind", kind), "purposes", List.of(purpose));
  }

  private static ArrayNode list(ObjectNode parent, String key, Collection<String> values) {
    ArrayNode list = parent.putArray(key);
    values.stream().distinct().forEach(list::add);
    return list;
  }
}
