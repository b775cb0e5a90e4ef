package dev.pmesh.enforcer.adapter;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stores under one qualifier that the policy lists by name, such as a server's buckets. No star
 * stands for one: a request chooses the name, so it could otherwise take data to the audit and the
 * roots, and an erasure could not know them all.
 */
@CheckReturnValue
public final class ListedStores {
  private static final String UNNAMED = "NAME";

  private record Listed(long version, Map<String, Store> stores) {}

  private final Boundary boundary;
  private final Qualifier qualifier;
  private volatile Listed listed = new Listed(-1, Map.of());

  public ListedStores(Boundary boundary, Qualifier qualifier) {
    Preconditions.checkState(
        !boundary.isOnTrial(), "an instance on trial has no store: give it the stock client");
    this.boundary = boundary;
    this.qualifier = qualifier;
  }

  /** Their bare names. */
  public static List<String> names(Policy policy, Qualifier qualifier) {
    return policy.rules().destinations().names().stream()
        .filter(name -> Qualifier.of(name).equals(qualifier) && !name.endsWith("*"))
        .map(Qualifier::bare)
        .toList();
  }

  /**
   * By its bare name, or null if it is not listed.
   *
   * @throws RefusedException if there is no lease
   */
  public @Nullable Store find(String name) {
    return stores().get(name);
  }

  /** The same, where one that is not listed is blocked, and the audit says what to list. */
  public Decision<Store> get(Zone zone, String name) {
    Store store = find(name);
    return store != null
        ? new Decision.Allowed<>(store)
        : unlisted(Label.PUBLIC.covers(zone.label()) ? name : UNNAMED);
  }

  /** It is blocked if there is none. */
  public Decision<Collection<Store>> all() {
    Collection<Store> all = List.copyOf(stores().values());
    return all.isEmpty() ? unlisted(UNNAMED) : new Decision.Allowed<>(all);
  }

  private <T> Decision<T> unlisted(String name) {
    String rule = "an unlisted store: list \"%s\" by name".formatted(qualifier.name(name));
    return Decision.denied(
        boundary.store(qualifier.name(UNNAMED)).reject(Item.of(null, null), rule));
  }

  private Map<String, Store> stores() {
    Policy policy = boundary.policy();
    Listed known = listed;
    if (known.version != policy.version()) {
      Map<String, Store> stores = new HashMap<>();
      for (String name : names(policy, qualifier)) {
        Store kept = known.stores.get(name);
        stores.put(name, kept == null ? boundary.store(qualifier.name(name)) : kept);
      }
      known = new Listed(policy.version(), stores);
      listed = known;
    }
    return known.stores;
  }
}
