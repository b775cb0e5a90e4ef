package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.PolicyUpdate;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A grantor's last few editions, so that each update is encoded once for all its holders. */
public final class PolicyShelf {
  private static final int VERSIONS_KEPT = 5;
  private static final int EDITIONS_KEPT = 64;
  private static final long NO_BASE = -1;

  private final NavigableMap<Long, Policy> kept = new TreeMap<>();
  private final Map<Long, PolicyUpdate> updates = new HashMap<>();
  private Policy newest = Policy.EMPTY;

  /** A policy in force, as one message. */
  public static PolicyUpdate pack(Policy policy) {
    PolicyShelf shelf = new PolicyShelf();
    shelf.add(policy);
    return shelf.whole();
  }

  public static Policy unpack(PolicyUpdate whole) {
    return whole.getVersion() == 0 ? Policy.EMPTY : apply(whole, Policy.EMPTY);
  }

  long version() {
    return newest.edition();
  }

  void add(Policy policy) {
    kept.put(policy.edition(), policy);
    while (kept.size() > EDITIONS_KEPT
        || kept.values().stream().mapToLong(Policy::version).distinct().count() > VERSIONS_KEPT) {
      kept.pollFirstEntry();
    }
    newest = policy;
    updates.clear();
  }

  /**
   * A delta if the edition is still here, or lies between two of one version, since a grantor need
   * not have had each. Otherwise the whole policy.
   */
  PolicyUpdate from(long edition) {
    Map.Entry<Long, Policy> below = kept.floorEntry(edition);
    Map.Entry<Long, Policy> above = kept.ceilingEntry(edition);
    if (below == null
        || above == null
        || below.getValue().version() != above.getValue().version()) {
      return whole();
    }
    return updates.computeIfAbsent(edition, base -> encode(below.getValue()).setBase(base).build());
  }

  PolicyUpdate whole() {
    return updates.computeIfAbsent(NO_BASE, none -> encode(Policy.EMPTY).build());
  }

  private PolicyUpdate.Builder encode(Policy from) {
    PolicyUpdate.Builder update = PolicyUpdate.newBuilder().setVersion(newest.edition());
    if (newest.version() != from.version()) {
      update.setContent(ByteString.copyFrom(newest.deltaFrom(from)));
    }
    if (newest.choices() != from.choices()) {
      update.setChoices(
          UnsafeByteOperations.unsafeWrap(newest.choices().deltaFrom(from.choices())));
    }
    return update;
  }

  /**
   * Whether an update leads on from a policy. Mere choices do so from any edition since their base.
   */
  static boolean fits(PolicyUpdate update, Policy held) {
    long edition = held.edition();
    return update.getVersion() > edition
        && (!update.hasBase()
            || update.getBase() == edition
            || (update.getBase() < edition && update.getContent().isEmpty()));
  }

  /** The edition that an update which {@link #fits} leads to. */
  static Policy apply(PolicyUpdate update, Policy held) {
    Policy base = update.hasBase() ? held : Policy.EMPTY;
    Policy rules =
        update.hasBase() && update.getContent().isEmpty()
            ? held
            : base.applyDelta(update.getContent().toByteArray());
    // What was compiled from the version held must go on following the choices.
    return (rules.version() == held.version() ? held : rules)
        .inForce(
            update.getVersion(),
            base.choices().applyDelta(update.getChoices().asReadOnlyByteBuffer()));
  }
}
