package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** KEYS, SCAN or INFO. Each has the store-wide labels of all the keyspaces that it can tell of. */
final class Listing extends Call {
  private final Keyspaces keyspaces;
  private final String name;
  private final Collection<Store> stores;

  Listing(Keyspaces keyspaces, Zone zone, String name, byte[][] arguments) {
    super(zone, arguments);
    this.keyspaces = keyspaces;
    this.name = name;
    byte[] pattern = pattern(name, arguments);
    this.stores =
        pattern != null && KeyItem.keyspaceEnd(pattern) > 0
            ? List.of(keyspaces.of(zone, pattern))
            : keyspaces.all();
    stores.forEach(store -> Denied.unless(store.ask(zone, Item.of(null, null))));
  }

  private static byte @Nullable [] pattern(String name, byte[][] arguments) {
    byte[] pattern = name.equals("KEYS") && arguments.length > 1 ? arguments[1] : null;
    for (int at = 2; name.equals("SCAN") && at + 1 < arguments.length; at += 2) {
      pattern = Session.word(arguments[at]).equals("MATCH") ? arguments[at + 1] : pattern;
    }
    return pattern;
  }

  @Override
  Object check(Object reply) {
    if (!(reply instanceof List<?> list)) {
      var unused = shown(List.of());
      return reply;
    }
    return name.equals("KEYS") ? shown(list) : List.of(list.get(0), shown((List<?>) list.get(1)));
  }

  /** Leaves out notes, and the keys of erased members and of keyspaces that are not listed. */
  private List<byte[]> shown(List<?> found) {
    Map<Store, List<byte[]>> byStore = new HashMap<>();
    stores.forEach(store -> byStore.put(store, new ArrayList<>()));
    for (Object each : found) {
      List<byte[]> own = byStore.get(keyspaces.find((byte[]) each));
      if (own != null && !Stored.isNote((byte[]) each)) {
        own.add((byte[]) each);
      }
    }
    List<byte[]> shown = new ArrayList<>();
    byStore.forEach(
        (store, keys) ->
            shown.addAll(Denied.unless(store.readKeys(requireNonNull(zone), keys, KeyItem::of))));
    return shown;
  }
}
