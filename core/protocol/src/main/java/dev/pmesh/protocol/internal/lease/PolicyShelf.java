package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.PolicyUpdate;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A grantor's last few versions, so that each update is encoded once for all its holders. */
final class PolicyShelf {
  private static final int KEPT = 4;
  private static final long NO_BASE = -1;

  private final NavigableMap<Long, Policy> older = new TreeMap<>();
  private final Map<Long, PolicyUpdate> updates = new HashMap<>();
  private Policy newest = Policy.EMPTY;

  long version() {
    return newest.version();
  }

  void add(Policy policy) {
    if (newest.version() > 0) {
      older.put(newest.version(), newest);
    }
    if (older.size() > KEPT) {
      older.pollFirstEntry();
    }
    newest = policy;
    updates.clear();
  }

  /** A delta if the version is still here, and otherwise the whole policy. */
  PolicyUpdate from(long version) {
    return updates.computeIfAbsent(older.containsKey(version) ? version : NO_BASE, this::encode);
  }

  PolicyUpdate whole() {
    return from(NO_BASE);
  }

  private PolicyUpdate encode(long base) {
    PolicyUpdate.Builder update = PolicyUpdate.newBuilder().setVersion(newest.version());
    Policy from = older.get(base);
    return from == null
        ? update.setContent(ByteString.copyFrom(newest.encode())).build()
        : update.setBase(base).setContent(ByteString.copyFrom(newest.deltaFrom(from))).build();
  }
}
