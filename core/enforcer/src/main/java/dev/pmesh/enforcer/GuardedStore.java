package dev.pmesh.enforcer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.enforcer.internal.store.Stamp;
import dev.pmesh.enforcer.internal.store.StoreRules;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.audit.AuditEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the writes and reads of one store, by the {@link StoreRules} of the version held. */
final class GuardedStore extends PerVersion<StoreRules, RuntimeException> implements Store {
  private static final String ERASED_RULE = "an erased member can have no records";

  private final Gate gate;
  private final String name;
  private final byte[] sealedName;

  /** Null if it is only appended to. */
  private final @Nullable StoreMarks marks;

  final String bareName;
  final Target target;
  final Origin origin;

  GuardedStore(Gate gate, String name, boolean appendOnly) {
    Preconditions.checkArgument(
        Qualifier.of(name).kind().isStore() && !Qualifier.bare(name).isEmpty(),
        "a store is named 'table:NAME' or 'topic:NAME', not '%s'",
        name);
    this.gate = gate;
    this.name = name;
    this.bareName = Qualifier.bare(name);
    this.sealedName = bareName.getBytes(UTF_8);
    this.target = gate.target(name).asStore();
    this.origin = new Origin(name, List.of());
    this.marks = appendOnly ? null : new StoreMarks(gate.peers(), name);
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Prepared(
      GuardedStore store,
      Policy policy,
      Label label,
      byte @Nullable [] key,
      byte @Nullable [] value,
      boolean keepsMembers)
      implements Write {
    @Override
    public byte[] seal(Item item) {
      Preconditions.checkArgument(
          Arrays.equals(key, item.key()) && Arrays.equals(value, item.value()),
          "a write seals only the item that it was prepared for");
      return store.seal(policy, label, item);
    }

    @Override
    public Uncommitted inTransaction() {
      return new Pending(store, label, keepsMembers);
    }
  }

  private record Pending(GuardedStore store, Label label, boolean keepsMembers)
      implements Uncommitted {
    @Override
    public boolean carries(Label other) {
      return keepsMembers
          ? label.portable().covers(other.portable())
          : label.withoutSubjects().covers(other.withoutSubjects());
    }

    @Override
    public Decision<Void> checkCommit(Zone zone, Label deciders) {
      try {
        Policy held = store.gate.policy();
        return Decision.of(store.tryWrite(held, zone, store.under(held).onCommit(deciders)));
      } catch (RefusedException noLease) {
        return new Decision.Refused<>(noLease);
      }
    }
  }

  @Override
  protected StoreRules lookUp(Policy policy) {
    return new StoreRules(policy, name, gate.self().name());
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public StoreRules rules() {
    return under(gate.policy());
  }

  @Override
  public Decision<Write> prepare(Zone zone, Label label, Item item) {
    try {
      Policy policy = gate.policy();
      StoreRules rules = under(policy);
      Label checked = onRequest(rules, label, item);
      if (!rules.isErased(item, checked) && raisesMarks(policy, checked, item)) {
        return prepare(zone, label, item);
      }
      Denial denial = tryMembers(rules, zone, checked, item);
      denial = denial != null ? denial : tryWrite(policy, zone, checked);
      return prepared(denial, policy, label, item);
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  /** Unlike a log's tombstone, a request with no value stores nothing of its key's member. */
  private Label onRequest(StoreRules rules, Label label, Item item) {
    return marks != null && item.value() == null && label.subjects().equals(Subjects.NOBODY)
        ? label
        : rules.onWrite(label, item);
  }

  @Override
  public Decision<Void> ask(Zone zone, Item item) {
    try {
      Policy policy = gate.policy();
      StoreRules rules = under(policy);
      Label label = onRequest(rules, zone.label(), item);
      return Decision.of(rules.allows(label) ? null : gate.trySend(policy, zone, label, target));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public Decision<Void> precheck(Zone zone, Label label, Item item) {
    try {
      Policy policy = gate.policy();
      StoreRules rules = under(policy);
      Denial denial = rules.takes(label) ? null : tryWrite(policy, zone, label);
      return Decision.of(denial != null ? denial : tryMembers(rules, zone, label, item));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public Decision<Write> prepareChecked(Zone zone, Label label, Item item) {
    try {
      Policy policy = gate.policy();
      return raisesMarks(policy, label, item)
          ? prepareChecked(zone, label, item)
          : prepared(tryWrite(policy, zone, label), policy, label, item);
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public byte[] sealUnchecked(Label label, Item item) {
    Preconditions.checkState(marks == null, "each write to %s must be prepared", name);
    return seal(gate.policy(), label, item);
  }

  private byte[] seal(Policy policy, Label label, Item item) {
    Label stored = under(policy).stored(label, item);
    return Stamp.of(sealedName, stored, policy.meaning(label)).seal(item);
  }

  private Decision<Write> prepared(@Nullable Denial denial, Policy policy, Label label, Item item) {
    return denial != null
        ? Decision.denied(denial)
        : new Decision.Allowed<>(
            new Prepared(
                this,
                policy,
                label,
                item.key(),
                item.value(),
                under(policy).leavesMembersToTheLabel(item)));
  }

  /**
   * Has the store-wide labels cover a write that will pass. If that took a rise it took time, so
   * the check starts again.
   */
  private boolean raisesMarks(Policy policy, Label label, Item item) {
    if (marks == null) {
      return false;
    }
    StoreRules rules = under(policy);
    if (!rules.survivesCompaction(label) || !rules.letsThrough(label)) {
      return false;
    }
    if (item.value() != null && !item.expires()) {
      return marks.raise(policy, label, null);
    }
    boolean ofOthers = rules.strangers(label, item).hasMembers();
    return marks.raise(policy, label, ofOthers ? label.about(Subjects.STRANGERS) : label);
  }

  private @Nullable Denial tryWrite(Policy policy, Zone zone, Label label) {
    // A reader of an earlier build would take a stamp that it cannot read for a damaged one.
    if (!policy.knows(label) || !gate.registry().mayWrite(Format.KAFKA_HEADER, Stamp.FORMAT)) {
      return gate.refuse(Reason.STALE_POLICY);
    }
    return under(policy).survivesCompaction(label)
        ? gate.trySend(policy, zone, label, target)
        : gate.reject(zone, label, target, Destination.COMPACTED_RULE);
  }

  /** Blocks an item of an erased member, and a batch's that would hold the others' data. */
  private @Nullable Denial tryMembers(StoreRules rules, Zone zone, Label label, Item item) {
    if (rules.isErased(item, label)) {
      return gate.reject(zone, label, target, ERASED_RULE);
    }
    return rules.strangers(label, item).hasMembers() ? gate.tryMix(zone, label, target) : null;
  }

  @Override
  public Decision<Void> read(Zone zone, Item item, byte @Nullable [] seal) {
    try {
      Policy policy = gate.policy();
      Label own = ownLabel(item, seal);
      return own == null
          ? Decision.denied(reject(item, fault(seal)))
          : Decision.of(tryRead(policy, zone, item, own));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  /** Null if the item is to be rejected. */
  @Nullable Label ownLabel(Item item, byte @Nullable [] seal) {
    Label own = seal == null ? null : open(item, seal, 0, seal.length);
    return own != null ? own : observeUnlabelled(item, fault(seal));
  }

  static String fault(byte @Nullable [] seal) {
    return seal == null ? "missing label" : "damaged label";
  }

  @Override
  public Decision<Void> readLabelled(Zone zone, Item item, Label own) {
    try {
      return Decision.of(tryRead(gate.policy(), zone, item, own));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  private @Nullable Denial tryRead(Policy policy, Zone zone, Item item, Label own) {
    Label label = under(policy).labelOfAnswer(item, own);
    boolean forbidden = !target.allows(policy, label);
    Denial denial = forbidden ? gate.tryCheck(label, target, name, zone.id()) : null;
    // A store that only observes has waited for the audit.
    Policy held = forbidden && denial == null ? gate.policy() : policy;
    denial = denial != null ? denial : tryErased(held, item, label);
    return denial != null ? denial : tryJoin(held, zone, label);
  }

  @Nullable Denial tryErased(Policy policy, Item item, Label label) {
    return under(policy).isErased(item, label) ? reject(item, ERASED_RULE) : null;
  }

  @Override
  public Decision<Void> readAbsence(Zone zone, Item item) {
    try {
      Label removals = marks().read(gate.policy()).removed();
      // That may have asked the roots.
      Policy held = gate.policy();
      return Decision.of(tryWhole(held, zone, under(held).labelOfAnswer(item, removals)));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public boolean coversAbsence(Label label, Item item) {
    try {
      Policy policy = gate.policy();
      Label removals = marks().read(policy).removed();
      StoreRules rules = under(policy);
      return Label.PUBLIC.covers(removals)
          || rules.labelOf(item, label).covers(rules.labelOf(item, removals));
    } catch (RefusedException unknown) {
      return false;
    }
  }

  @Override
  public Decision<Void> readSummary(Zone zone) {
    try {
      Label writes = marks().read(gate.policy()).written();
      // That may have asked the roots.
      Policy held = gate.policy();
      return Decision.of(tryWhole(held, zone, under(held).labelOfAll(writes)));
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public <K> Decision<List<K>> readKeys(Zone zone, List<K> keys, Function<K, Item> items) {
    Denial denial = readSummary(zone).denial();
    if (denial != null) {
      return Decision.denied(denial);
    }
    StoreRules rules = under(gate.lastPolicy());
    return new Decision.Allowed<>(
        rules.hasErasedKeys()
            ? keys.stream().filter(key -> !rules.namesErasedMember(items.apply(key))).toList()
            : keys);
  }

  /** The marks of a name that the policy does not list say nothing of what lies behind it. */
  private @Nullable Denial tryWhole(Policy policy, Zone zone, Label label) {
    return target.under(policy).known()
        ? tryJoin(policy, zone, label)
        : gate.reject(name, gate.self().name(), "the policy does not list the store", zone.id());
  }

  private StoreMarks marks() {
    if (marks == null) {
      throw new IllegalStateException(name + " is append-only, and has no store-wide label");
    }
    return marks;
  }

  /** Raises a zone, unless this service may not have the label together with the zone's. */
  private @Nullable Denial tryJoin(Policy policy, Zone zone, Label label) {
    Label both = label.join(zone.label());
    Denial denial = null;
    if (!gate.self().allows(policy, both)) {
      List<AuditEvent.Entry> parts = new ArrayList<>(zone.trail());
      parts.add(new AuditEvent.Entry(bareName, label));
      denial = gate.tryCheck(policy, both, name, zone.id(), parts);
    }
    if (denial == null) {
      gate.countRead(origin, label, 1);
      zone.join(label, bareName);
    }
    return denial;
  }

  @Override
  public Decision<Void> admit(Label label, String reference) {
    return Decision.of(gate.tryCheck(label, gate.self(), name, reference));
  }

  @Override
  public @Nullable Label open(Item item, ByteBuffer seal) {
    if (seal.hasArray()) {
      int end = seal.arrayOffset() + seal.limit();
      return open(item, seal.array(), end - seal.remaining(), end);
    }
    byte[] copy = new byte[seal.remaining()];
    seal.get(seal.position(), copy);
    return open(item, copy, 0, copy.length);
  }

  private @Nullable Label open(Item item, byte[] array, int from, int to) {
    Stamp stamp;
    try {
      stamp = Stamp.in(sealedName, array, from, to);
    } catch (LabelFormatException damaged) {
      return null;
    }
    return stamp.seals(array, to, item) && gate.boundary().keepsMeaning(stamp.label, stamp.meaning)
        ? stamp.label
        : null;
  }

  @Override
  public @Nullable Label observeUnlabelled(Item item, String fault) {
    return gate.observes() ? gate.observeUnlabelled(name, fault, item.reference()) : null;
  }

  @Override
  public Denial reject(Item item, String rule) {
    return gate.reject(name, gate.self().name(), rule, item.reference());
  }

  @Override
  public String toString() {
    return name;
  }
}
