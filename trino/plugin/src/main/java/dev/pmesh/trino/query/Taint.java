package dev.pmesh.trino.query;

import com.google.common.collect.ImmutableSet;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;

/**
 * A label, and the names in {@code sources} that it stems from. So a copy follows a source that
 * gains a category later.
 *
 * @param fixed has no subjects
 */
public record Taint(Label fixed, ImmutableSet<String> sources) {
  public static final Taint NONE = new Taint(Label.PUBLIC, ImmutableSet.of());

  public static Taint of(Label label) {
    return new Taint(label.withoutSubjects(), ImmutableSet.of());
  }

  /** The name has its qualifier. */
  public static Taint ofSource(String name) {
    return new Taint(Label.PUBLIC, ImmutableSet.of(name));
  }

  public static Taint joinAll(Iterable<Taint> all) {
    Label fixed = Label.PUBLIC;
    ImmutableSet.Builder<String> sources = ImmutableSet.builder();
    for (Taint each : all) {
      fixed = fixed.join(each.fixed);
      sources.addAll(each.sources);
    }
    return new Taint(fixed, sources.build());
  }

  public Taint join(Taint other) {
    return joinAll(List.of(this, other));
  }

  public Label under(Policy policy) {
    Label label = fixed;
    for (String name : sources) {
      label = label.join(policy.source(name).orElse(Label.PUBLIC));
      for (String field : FieldSources.inside(policy, name)) {
        label = label.join(policy.source(field).orElseThrow());
      }
    }
    return label;
  }

  /** The same, which keeps what its sources say now even if the roots lose that. */
  public Taint settled(Policy policy) {
    return new Taint(under(policy), sources);
  }
}
