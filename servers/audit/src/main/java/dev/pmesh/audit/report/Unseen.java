package dev.pmesh.audit.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where data can go on with no enforcer to count it, however complete the counts are.
 *
 * @param sinks those that got the data, and have no enforcer
 * @param stores the tables and topics that hold it, which a client with no enforcer may have read
 */
public record Unseen(List<String> sinks, List<String> stores) {
  private static final int MAX_NAMED = 10;

  /** For the flows of a category, or of all if it is null. */
  static Unseen of(List<FlowCount> flows, Policy policy, @Nullable String category) {
    Set<String> sinks = new TreeSet<>();
    Set<String> stores = new TreeSet<>();
    for (FlowCount flow : flows) {
      if (isStore(policy, flow.source())) {
        stores.add(Qualifier.bare(flow.source()));
      }
      if (flow.outcome().tookPlace()) {
        if (isStore(policy, flow.destination())) {
          stores.add(Qualifier.bare(flow.destination()));
        } else if (policy.destination(flow.destination()).kind() != Kind.SERVICE) {
          sinks.add(flow.destination());
        }
      }
    }
    // A store may hold it from before, and never have been read through the mesh.
    List<Label> wanted = Categories.under(policy, category);
    for (String source : policy.rules().sources().names()) {
      Label held = policy.source(source).orElseThrow();
      if (category == null ? !held.equals(Label.PUBLIC) : wanted.stream().anyMatch(held::covers)) {
        String table = source.replaceFirst("\\.[^.]*$", "");
        if (isStore(policy, source) || isStore(policy, table)) {
          stores.add(Qualifier.bare(policy.destination(table).known() ? table : source));
        }
      }
    }
    return new Unseen(List.copyOf(sinks), List.copyOf(stores));
  }

  private static boolean isStore(Policy policy, String name) {
    return Qualifier.of(name).kind().isStore()
        || policy.namesakes(name).anyMatch(each -> policy.destination(each).kind().isStore());
  }

  /** The same in words. */
  @JsonProperty
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (!sinks.isEmpty()) {
      notes.add("where it went from " + some(sinks) + ", where labels end.");
    }
    if (!stores.isEmpty()) {
      notes.add(
          "who read "
              + some(stores)
              + " with no enforcer, as a superuser, a replication role or a backup can. 'pmesh doctor' names such logins.");
    }
    notes.add("what a program behind a sidecar wrote to its own files and sockets.");
    return notes;
  }

  private static String some(List<String> names) {
    int more = names.size() - MAX_NAMED;
    return String.join(", ", names.subList(0, Math.min(MAX_NAMED, names.size())))
        + (more > 0 ? " and " + more + " more" : "");
  }
}
