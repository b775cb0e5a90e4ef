package dev.pmesh.audit.copies;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The names that one table or column has had. Its flows are recorded under that of their time. */
final class Aliases {
  private final SetMultimap<String, String> others = HashMultimap.create();

  Aliases(List<FlowCount> flows) {
    for (FlowCount flow : flows) {
      if (flow.outcome() == FlowCount.Outcome.RENAMED) {
        List<String> names = new ArrayList<>(flow.through());
        names.add(flow.source());
        names.forEach(name -> others.putAll(Qualifier.bare(name), names));
      }
    }
  }

  /** The sources, and then their other names. */
  List<String> of(List<String> sources) {
    List<String> spelt =
        sources.stream().flatMap(name -> Qualifier.spellings(name).stream()).toList();
    return Stream.concat(spelt.stream(), spelt.stream().flatMap(this::othersOf))
        .distinct()
        .toList();
  }

  /** A column also goes by each name of its table. */
  private Stream<String> othersOf(String source) {
    List<String> names = new ArrayList<>(others.get(source));
    for (int dot = source.indexOf('.'); dot >= 0; dot = source.indexOf('.', dot + 1)) {
      String column = source.substring(dot);
      others.get(source.substring(0, dot)).forEach(table -> names.add(table + column));
    }
    return names.stream();
  }
}
