package dev.pmesh.redis.internal;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.ListedStores;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The stores of one server: one for each keyspace that the policy lists by name. A key's keyspace
 * follows from its name alone, so no change of the policy moves it from its store-wide labels.
 */
public final class Keyspaces {
  private static final String PREFIX = "redis.";
  private static final Pattern NAME = Pattern.compile("[\\w.-]+");

  final Boundary boundary;
  private final ListedStores stores;

  public Keyspaces(Boundary boundary, String server) {
    this.boundary = boundary;
    this.stores = new ListedStores(boundary, qualifier(server));
  }

  /** What the policy writes before a server's keyspaces. */
  public static Qualifier qualifier(String server) {
    Preconditions.checkArgument(
        NAME.matcher(server).matches(),
        "a Redis server's name has only letters, digits and '_.-', unlike '%s'",
        server);
    return Qualifier.database(PREFIX + server);
  }

  /** The names of the servers that a policy has entries for. */
  public static List<String> servers(Policy policy) {
    String start = Qualifier.TABLE.name(PREFIX);
    return policy.rules().destinations().names().stream()
        .map(name -> Qualifier.of(name).text())
        .filter(qualifier -> qualifier.startsWith(start))
        .map(qualifier -> qualifier.substring(start.length(), qualifier.length() - 1))
        .distinct()
        .toList();
  }

  @Nullable Store find(byte[] key) {
    return stores.find(KeyItem.keyspace(key));
  }

  Store of(Zone zone, byte[] key) {
    return Denied.unless(stores.get(zone, KeyItem.keyspace(key)));
  }

  Collection<Store> all() {
    return Denied.unless(stores.all());
  }
}
