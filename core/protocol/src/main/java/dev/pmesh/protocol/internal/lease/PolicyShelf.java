package dev.pmesh.protocol.internal.lease;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.PolicyUpdate;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A grantor's last few editions, so that each update is encoded once for all its holders. */
public final class PolicyShelf {
  /** The version of {@link Format#CHOICES} that has single keys, pieces and packed imports. */
  public static final int KEYED_CHOICES = 3;

  private static final int VERSIONS_KEPT = 5;
  private static final int EDITIONS_KEPT = 1_024;
  private static final int MOST_PUSHED_WHOLE = 64 << 10;
  private static final long NO_BASE = -1;

  /** An edition without its choices, which may be large. */
  private record Kept(Policy rules, Choices.Mark choices) {
    long version() {
      return rules.version();
    }
  }

  private final NavigableMap<Long, Kept> kept = new TreeMap<>();
  private final Map<Long, PolicyUpdate> updates = new HashMap<>();
  private Policy current = Policy.EMPTY;
  private boolean keyed;

  /** A policy in force, as one message that every build reads. */
  public static PolicyUpdate pack(Policy policy) {
    return pack(policy, false);
  }

  /** The same for a reader that may know {@link #KEYED_CHOICES}. */
  public static PolicyUpdate pack(Policy policy, boolean keyed) {
    PolicyShelf shelf = new PolicyShelf();
    shelf.keyed = keyed;
    shelf.add(policy);
    return shelf.whole();
  }

  /** Whether every process reads {@link #KEYED_CHOICES}. */
  public static boolean mayKey(Formats inUse) {
    return FormatsInUse.mayWrite(inUse, Format.CHOICES, KEYED_CHOICES);
  }

  /** Encoded choices as one string, with no copy. */
  public static ByteString wrap(List<ByteBuffer> pieces) {
    return ByteString.copyFrom(pieces.stream().map(UnsafeByteOperations::unsafeWrap).toList());
  }

  /** Sends choices in the newest format that all holders read. */
  void obey(Formats inUse) {
    keyed = mayKey(inUse);
  }

  public static Policy unpack(PolicyUpdate whole) {
    return whole.getVersion() == 0 ? Policy.EMPTY : apply(whole, Policy.EMPTY);
  }

  long version() {
    return current.edition();
  }

  void add(Policy policy) {
    kept.put(policy.edition(), new Kept(policy.compiled(), policy.choices().mark()));
    boolean newRules = policy.version() != current.version();
    while (kept.size() > EDITIONS_KEPT
        || (newRules
            && kept.values().stream().mapToLong(one -> one.version()).distinct().count()
                > VERSIONS_KEPT)) {
      kept.pollFirstEntry();
    }
    current = policy;
    updates.clear();
  }

  /**
   * A delta if the edition is still here, or lies between two of one version, since a grantor need
   * not have had each. Otherwise the whole policy.
   */
  PolicyUpdate from(long edition) {
    Map.Entry<Long, Kept> below = kept.floorEntry(edition);
    Map.Entry<Long, Kept> above = kept.ceilingEntry(edition);
    if (below == null
        || above == null
        || below.getValue().version() != above.getValue().version()) {
      return whole();
    }
    PolicyUpdate delta = updates.computeIfAbsent(edition, base -> delta(base, below.getValue()));
    return delta != null ? delta : whole();
  }

  /**
   * What to send unasked to the holders of an edition. If that would be all of many choices, they
   * get a {@link #hint}, as most have the edition from another grantor.
   */
  PolicyUpdate pushFrom(long edition) {
    PolicyUpdate update = from(edition);
    return update.hasBase() || update.getChoices().size() <= MOST_PUSHED_WHOLE
        ? update
        : hint(update.getVersion());
  }

  /** An update that fits no holder, and so has one fetch what it lacks. */
  public static PolicyUpdate hint(long edition) {
    return PolicyUpdate.newBuilder().setVersion(edition).setBase(edition).build();
  }

  private @Nullable PolicyUpdate delta(long base, Kept from) {
    Kept newest = kept.lastEntry().getValue();
    Optional<List<ByteBuffer>> choices =
        newest.choices() != from.choices()
            ? current.choices().since(from.choices, keyed)
            : Optional.of(List.of());
    return choices.map(some -> encode(from.rules, some).setBase(base).build()).orElse(null);
  }

  PolicyUpdate whole() {
    boolean none = current.choices().mark() == Choices.NONE.mark();
    return updates.computeIfAbsent(
        NO_BASE,
        first -> encode(Policy.EMPTY, none ? List.of() : current.choices().encode(keyed)).build());
  }

  private PolicyUpdate.Builder encode(Policy from, List<ByteBuffer> choices) {
    PolicyUpdate.Builder update = PolicyUpdate.newBuilder().setVersion(current.edition());
    if (current.version() != from.version()) {
      update.setContent(ByteString.copyFrom(current.deltaFrom(from)));
    }
    return update.setChoices(wrap(choices));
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
            base.choices().applyDelta(update.getChoices().asReadOnlyByteBufferList()));
  }
}
