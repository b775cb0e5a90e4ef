package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.collect.ImmutableSet;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.Effects.Manner;
import dev.pmesh.jdbc.internal.store.Effects.Source;
import dev.pmesh.jdbc.internal.store.Firing;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What a statement writes beyond the rows that it labels itself: by MERGE, inside WITH, or through
 * its {@link Effects}. See journal/ordinary-sql.md.
 *
 * @param footprint the statement's inputs, and then all that its effects read
 * @param assigned the columns that may be set in such rows
 * @param needsPath whether its triggers look for names on the search path
 */
public record IndirectWrites(
    Footprint footprint,
    List<Written> targets,
    List<Firing> firings,
    Map<Table, Set<String>> assigned,
    boolean needsPath) {

  /** A written table, and the places among the footprint's inputs of all that have a say in it. */
  public record Written(Input whole, Manner manner, List<Integer> deciders) {}

  /** Takes a way to make an input of some columns of a table, and of all its rows or none. */
  public static IndirectWrites of(
      Analysis analysis, Footprint own, Effects effects, Function<Source, Input> input) {
    List<Source> sources = List.copyOf(effects.all());
    List<Input> inputs = new ArrayList<>(own.inputs());
    sources.forEach(source -> inputs.add(input.apply(source)));
    int first = own.inputs().size();
    boolean byKey = goesByKeyAlone(analysis) && effects.early().isEmpty();
    List<Written> targets = new ArrayList<>();
    Map<Table, Set<String>> assigned = new HashMap<>();
    effects
        .written()
        .forEach(
            (table, manner) -> {
              IntStream deciders =
                  IntStream.concat(
                      IntStream.range(0, byKey && manner != Manner.ANY ? 0 : first),
                      effects.deciders(table).stream().mapToInt(s -> first + sources.indexOf(s)));
              Input whole =
                  input.apply(
                      new Source(table, ImmutableSet.copyOf(table.relation().columnNames()), true));
              targets.add(new Written(whole, manner, deciders.boxed().toList()));
              assigned.put(table, effects.assigned(table));
            });
    Footprint all = new Footprint(inputs, own.views(), own.relations(), own.check());
    return new IndirectWrites(all, targets, effects.firings(), assigned, effects.needsPath());
  }

  /** If so, what a row refers to decides its fate, whatever the row at the far end holds. */
  private static boolean goesByKeyAlone(Analysis analysis) {
    if (analysis.kind() != Analysis.Kind.DELETE
        || analysis.scans().size() > 1
        || !analysis.views().isEmpty()) {
      return false;
    }
    Scan scan = analysis.scans().get(0);
    return scan.uses().entrySet().stream()
        .filter(use -> !use.getValue().equals(Set.of(Scan.Clause.RETURNING)))
        .allMatch(use -> scan.table().primaryKey().contains(use.getKey()));
  }

  public List<Input> written() {
    return targets.stream().map(Written::whole).toList();
  }

  public Conveyance conveyance(Policy policy, Plan plan) {
    return new Conveyance(policy, plan, firings, assigned);
  }
}
