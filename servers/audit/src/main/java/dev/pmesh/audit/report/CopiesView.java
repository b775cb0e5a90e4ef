package dev.pmesh.audit.report;

import dev.pmesh.protocol.wire.EarlierCopies;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * {@link EarlierCopies} for people and for JSON, with the open stores first.
 *
 * @param open how many stores and entries are neither labelled nor waived
 * @param services those that the data passed
 * @param memory those with a process that may still hold some
 */
public record CopiesView(
    long open,
    List<Stores> stores,
    Map<String, String> owners,
    List<String> gaps,
    List<String> services,
    List<Stores> memory) {

  /** With an empty path, no recorded flow leads there, but the policy allowed one during a gap. */
  public record Stores(
      List<String> names,
      List<String> path,
      List<String> open,
      List<String> labelled,
      List<String> waived) {}

  /** Takes them from the roots' answer. */
  public static CopiesView of(EarlierCopies copies) {
    List<Stores> stores = openFirst(copies.getStoresList());
    return new CopiesView(
        stores.stream()
            .filter(some -> !some.open.isEmpty())
            .mapToLong(some -> some.names.size())
            .sum(),
        stores,
        new TreeMap<>(copies.getOwnersMap()),
        copies.getGapsList(),
        copies.getServicesList(),
        openFirst(copies.getMemoryList()));
  }

  /** The services whose processes a commit must label, which only their restart undoes. */
  public List<String> toRestart() {
    return memory.stream()
        .filter(some -> !some.open.isEmpty())
        .flatMap(some -> some.names.stream())
        .toList();
  }

  private static List<Stores> openFirst(List<EarlierCopies.Stores> entries) {
    return entries.stream()
        .map(
            s ->
                new Stores(
                    s.getNamesList(),
                    s.getPathList(),
                    s.getOpenList(),
                    s.getLabelledList(),
                    s.getWaivedList()))
        .sorted(Comparator.comparing(some -> some.open.isEmpty()))
        .toList();
  }
}
