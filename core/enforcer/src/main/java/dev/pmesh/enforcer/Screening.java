package dev.pmesh.enforcer;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.enforcer.internal.store.StoreRules;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Screens items ahead of their hand-over, and remembers the labels that have passed. */
@SuppressWarnings("ReferenceEquality") // Seals give the same object for the same label.
final class Screening implements ReadBatch {
  private static final int SLOT_BITS = 6;

  /** Stands for the items that share a result. It is no removal, so that an erasure stops them. */
  private static final Item ANY = Item.of(null, new byte[0]);

  private final Gate gate;
  private final ConsentSkips skips;
  private final @Nullable Passed[] recent = new Passed[1 << SLOT_BITS];
  private final List<Passed> distinct = new ArrayList<>();
  private Policy policy = Policy.EMPTY;
  private boolean remembersAny;
  private boolean gathered;

  private static final class Passed implements Screened {
    final Decision<Screened> decision = new Decision.Allowed<>(this);
    final GuardedStore store;
    final long version;

    /** Those from just before it was judged. */
    final Object choices;

    final Item item;
    final Label own;
    final Label label;

    /** Whether the rules forbid it, and the audit has that. */
    final boolean observed;

    /** How many items of the batch that is being admitted it stands for. */
    int admitting;

    Passed(
        GuardedStore store,
        long version,
        Object choices,
        Item item,
        Label own,
        Label label,
        boolean observed) {
      this.store = store;
      this.version = version;
      this.choices = choices;
      this.item = item;
      this.own = own;
      this.label = label;
      this.observed = observed;
    }

    @Override
    public Label label() {
      return label;
    }

    /** Within a version, only members' choices and the age of a crowd can change the result. */
    boolean stands(Policy held) {
      if (version != held.version()) {
        return false;
      } else if (!held.consent().isUsed() && !held.consent().hasErasures()) {
        return true;
      } else if (choices == choicesOf(held) && !label.subjects().ages()) {
        return true;
      }
      StoreRules rules = store.under(held);
      return (observed ? rules.letsThrough(label) : rules.allows(label))
          && !rules.isErased(item, label);
    }
  }

  Screening(Gate gate) {
    this.gate = gate;
    this.skips = new ConsentSkips(gate);
  }

  /** Not its edition: checks go by newer choices a moment before the enforcer holds that. */
  private static Object choicesOf(Policy policy) {
    return policy.consent().screenFor(List.of()).edition();
  }

  @Override
  public boolean refresh() {
    Policy held = gate.policy();
    boolean changed = held.edition() != policy.edition();
    policy = held;
    if (remembersAny && (changed || held.consent().isUsed())) {
      Arrays.fill(recent, null);
      remembersAny = false;
    }
    return changed;
  }

  @Override
  public Decision<Screened> screen(Store store, Item item, byte @Nullable [] seal) {
    try {
      Label own = ((GuardedStore) store).ownLabel(item, seal);
      return own == null
          ? Decision.denied(store.reject(item, GuardedStore.fault(seal)))
          : screenLabelled(store, item, own);
    } catch (RefusedException refusal) {
      return new Decision.Refused<>(refusal);
    }
  }

  @Override
  public Decision<Screened> screenLabelled(Store store, Item item, Label own) {
    Preconditions.checkState(policy != Policy.EMPTY, "refresh the batch before screening");
    GuardedStore from = (GuardedStore) store;
    StoreRules rules = from.under(policy);
    if (!rules.goesByLabelsAlone()) {
      return judge(from, rules, item, item, own);
    }
    int slot =
        ((own.hashCode() + from.target.nameHash) * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    Passed known = recent[slot];
    if (known != null && known.store == from && known.own.equals(own)) {
      return known.decision;
    }
    Decision<Screened> decision = judge(from, rules, item, ANY, own);
    if (decision instanceof Decision.Allowed<Screened> allowed) {
      recent[slot] = (Passed) allowed.value();
      remembersAny = true;
    }
    return decision;
  }

  private Decision<Screened> judge(
      GuardedStore store, StoreRules rules, Item item, Item kept, Label own) {
    Object choices = choicesOf(policy);
    Label label = rules.labelOf(item, own);
    boolean forbidden = !rules.allows(label);
    Denial denial = forbidden ? tryScreen(label, store.target, store, item) : null;
    denial = denial != null || !forbidden ? denial : tryScreen(label, gate.self(), store, item);
    denial = denial != null ? denial : store.tryErased(policy, item, label);
    if (denial != null) {
      gathered = true;
      return Decision.denied(denial);
    }
    return new Passed(store, policy.version(), choices, kept, own, label, forbidden).decision;
  }

  private @Nullable Denial tryScreen(Label label, Target to, GuardedStore store, Item item) {
    if (to.allows(policy, label)) {
      return null;
    }
    Denial skipped = skips.tryAdd(policy, label, to, store, item);
    return skipped != null ? skipped : gate.tryScreen(label, to, store.name(), item.reference());
  }

  @Override
  public void flush() {
    if (gathered) {
      gathered = false;
      skips.close();
      gate.flushBlocks();
    }
  }

  @Override
  public boolean fits(Label joined) {
    return gate.self().allows(policy, joined);
  }

  @Override
  public boolean stands(List<Screened> items) {
    Policy held = gate.policy();
    Screened last = null;
    for (Screened item : items) {
      if (item != last && !((Passed) item).stands(held)) {
        return false;
      }
      last = item;
    }
    return true;
  }

  @Override
  public Decision<Void> admit(Zone zone, List<Screened> items) {
    return admit(zone, items, Passed::label);
  }

  @Override
  public Decision<Void> admitSealed(Zone zone, List<Screened> items) {
    return admit(zone, items, item -> item.label.apartFromConsent());
  }

  private Decision<Void> admit(Zone zone, List<Screened> items, Function<Passed, Label> gains) {
    try {
      for (Screened item : items) {
        if (((Passed) item).admitting++ == 0) {
          distinct.add((Passed) item);
        }
      }
      return Decision.of(tryAdmit(gate.policy(), zone, gains));
    } catch (RefusedException noLease) {
      return new Decision.Refused<>(noLease);
    } finally {
      for (Passed each : distinct) {
        each.admitting = 0;
      }
      distinct.clear();
    }
  }

  private @Nullable Denial tryAdmit(Policy held, Zone zone, Function<Passed, Label> gains) {
    Label own = zone.label();
    Label all = own;
    for (Passed each : distinct) {
      if (!each.stands(held)) {
        // It is not counted, since the adapter goes on at once.
        return Denial.of(new RefusedException(RefusedException.Reason.STALE_POLICY));
      }
      all = all.join(gains.apply(each));
    }
    boolean several = distinct.size() > 1;
    boolean rises = all != own;
    Denial denial =
        (rises || several) && !gate.self().allows(held, all)
            ? tryTogether(held, zone, rises, gains)
            : null;
    if (denial != null) {
      return denial;
    }
    // A zone that was opened for the batch has all its labels, and one join tells it of the read.
    boolean hasAll = several && !rises;
    if (hasAll) {
      zone.join(own, distinct.get(0).store.bareName);
    }
    for (Passed each : distinct) {
      gate.countRead(each.store.origin, each.label, each.admitting);
      if (!hasAll) {
        zone.join(gains.apply(each), each.store.bareName);
      }
    }
    return null;
  }

  /** A zone that gains nothing is not blocked for what it had already. */
  private @Nullable Denial tryTogether(
      Policy held, Zone zone, boolean withTheZones, Function<Passed, Label> gains) {
    Label items = Label.joinAll(distinct.stream().map(gains).toList());
    Label joined = withTheZones ? items.join(zone.label()) : items;
    // An observer's audit has the label of each item already.
    if (gate.self().allows(held, joined)
        || distinct.stream().anyMatch(each -> each.label.covers(joined))) {
      return null;
    }
    List<AuditEvent.Entry> parts = new ArrayList<>(withTheZones ? zone.trail() : List.of());
    distinct.stream()
        .map(each -> new AuditEvent.Entry(each.store.bareName, each.label.withoutSubjects()))
        .distinct()
        .forEach(parts::add);
    return gate.tryCheck(held, joined, distinct.get(0).store.name(), zone.id(), parts);
  }
}
