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
 */
public record CopiesView(
    long open,
    List<Stores> stores,
    Map<String, String> owners,
    List<String> gaps,
    List<String> services) {

  /** With an empty path, no recorded flow leads there, but the policy allowed one during a gap. */
  public record Stores(
      List<String> names,
      List<String> path,
      List<String> open,
      List<String> labelled,
      List<String> waived) {}

  /** Takes them from the roots' answer. */
  public static CopiesView of(EarlierCopies copies) {
    List<Stores> stores =
        copies.getStoresList().stream()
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
    return new CopiesView(
        stores.stream()
            .filter(some -> !some.open.isEmpty())
            .mapToLong(some -> some.names.size())
            .sum(),
        stores,
        new TreeMap<>(copies.getOwnersMap()),
        copies.getGapsList(),
        copies.getServicesList());
  }
}
