package dev.pmesh.audit.copies;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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
        names.forEach(name -> others.putAll(name, names));
      }
    }
  }

  /** The sources, and then their other names. */
  List<String> of(List<String> sources) {
    return Stream.concat(sources.stream(), sources.stream().flatMap(s -> others.get(s).stream()))
        .distinct()
        .toList();
  }
}
