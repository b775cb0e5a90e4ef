package dev.pmesh.enforcer.link;

import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import dev.pmesh.policy.internal.review.StraySources;
import dev.pmesh.policy.internal.review.Warning;
import dev.pmesh.protocol.internal.link.Inventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells the roots which tables, columns and topics exist, so that each source names one. */
public final class StoreNames {
  private final Registry registry;
  private final Inventory inventory;
  private final Stock found;

  /** What a database or the brokers have now, under former names too. */
  public StoreNames(Registry registry, Stock found) {
    Map<String, byte[]> pages = new HashMap<>();
    this.registry = registry;
    this.found = found;
    this.inventory =
        new Inventory(
            registry.labels(Inventory.PREFIX).keySet(),
            page -> pages.computeIfAbsent(page, key -> registry.get(key).orElseThrow()));
  }

  /** A sentence for each source that names nothing, now that all such stores should be known. */
  public List<String> problems(Policy policy) {
    Iterable<Stock> all = Iterables.concat(List.of(found), inventory.stocks());
    return StraySources.inForce(policy, all, found.where().kind()).stream()
        .map(Warning::text)
        .toList();
  }

  /** Those that may be meant for what was found. */
  private List<String> slips(Policy policy) {
    List<Warning> here = new ArrayList<>(StraySources.among(policy, List.of(found)));
    if (!here.isEmpty()) {
      here.retainAll(
          StraySources.among(policy, Iterables.concat(List.of(found), inventory.stocks())));
    }
    return here.stream().map(Warning::text).toList();
  }

  /**
   * Registers the names, unless the policy's sources have problems with them.
   *
   * @throws IllegalArgumentException with the problems and their cure
   */
  public void admit(Policy policy) {
    List<String> problems = slips(policy);
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", problems) + "\n" + StraySources.CURE);
    }
    add(known());
  }

  /** All that the roots have been told of that database, or of the brokers. */
  public Stock known() {
    Map<String, Set<String>> known = new HashMap<>();
    for (Stock page : inventory.stocks()) {
      if (page.where().equals(found.where())) {
        page.stores()
            .forEach(
                (store, columns) ->
                    known.computeIfAbsent(store, first -> new HashSet<>()).addAll(columns));
      }
    }
    return new Stock(found.where(), known);
  }

  private void add(Stock known) {
    Map<String, Set<String>> added = new HashMap<>(found.stores());
    known
        .stores()
        .forEach(
            (store, had) ->
                added.computeIfPresent(store, (name, has) -> had.containsAll(has) ? null : has));
    store(registry, new Stock(found.where(), added));
  }

  /** Registers one table that belongs to no enrolled database, by its bare name. */
  public static void addTable(Registry registry, String table, Set<String> columns) {
    store(registry, new Stock(Qualifier.TABLE, Map.of(table, columns)));
  }

  private static void store(Registry registry, Stock added) {
    for (Inventory.Page page : Inventory.pages(added)) {
      // If this fails, a database with the same names has stored the same page.
      registry.compareAndSet(page.valueKey(), null, page.value());
      registry.raise(page.labelKey(), Label.PUBLIC);
    }
  }
}
