package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Members;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.PackedLists.Rows;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Sifts the audit's choices where imports are among them. The order of a member's choices matters
 * only if she has both granted and refused. Those go to {@link RecordedChoices} one by one, as do
 * all single ones, and the others stay in their lists.
 */
final class RecordedImports {
  /** A single choice is a list of one. */
  private record Found(PackedChoices list, boolean own, boolean single) {}

  private final RecordedChoices singles;
  private final Choices known;
  private final long wholeUpTo;
  private final long edition;

  /** Oldest first, for each {@linkplain Members#part part} of the members. */
  private final Map<Integer, List<Found>> parts = new TreeMap<>();

  RecordedImports(Ledger ledger, RecordedChoices singles) {
    this.singles = singles;
    known = ledger.choices();
    edition = ledger.inForce().edition();
    wholeUpTo = ledger.refusalsWholeUpTo();
  }

  void add(AuditEvent event, long millis) {
    boolean single = !PackedLists.isList(event);
    PackedChoices list = single ? listOf(StampedChoices.of(event)) : PackedLists.of(event);
    long first = list.getStepsCount() > 0 ? list.getSteps(0) : list.getKeys(0);
    parts
        .computeIfAbsent(Members.part(first), part -> new ArrayList<>())
        .add(new Found(list, singles.isOwn(event, millis), single));
  }

  private static PackedChoices listOf(StampedChoice choice) {
    return PackedChoices.newBuilder()
        .setAction(choice.getAction())
        .setPurpose(choice.getPurpose())
        .setStamp(choice.getStamp())
        .addKeys(choice.getMember())
        .addChecks(choice.getCheck())
        .build();
  }

  /** Hands on the choices whose order matters, and gives those others that the roots lack. */
  List<PackedChoices> sift() {
    List<PackedChoices> lacking = new ArrayList<>();
    for (List<Found> part : parts.values()) {
      long[] granted = members(part, true);
      long[] refused = members(part, false);
      for (Found found : part) {
        Rows rows = Rows.of(found.list);
        long[] opposed = isGrant(found) ? refused : granted;
        IntPredicate ordered =
            i -> found.single || Arrays.binarySearch(opposed, rows.members()[i]) >= 0;
        rows.positions()
            .filter(ordered)
            .forEach(i -> singles.add(rows.single(found.list, i), found.own));
        PackedChoices rest =
            rows.pack(
                found.list,
                rows.positions()
                    .filter(ordered.negate().and(i -> lacks(found, rows.members()[i]))));
        if (PackedLists.size(rest) > 0) {
          // No record lifts these refusals, so their stamp must outrank all that is forgotten.
          lacking.add(
              isGrant(found)
                  ? rest
                  : rest.toBuilder().setStamp(Math.max(rest.getStamp(), edition)).build());
        }
      }
      part.clear();
    }
    return lacking;
  }

  private boolean lacks(Found found, long member) {
    Choice.Action standing = known.of(member, found.list.getPurpose()).orElse(null);
    if (isGrant(found)) {
      return found.own && standing != Choice.Action.GRANT;
    }
    // An older one may have been lifted by a grant whose record has expired.
    return standing == null
        || (standing == Choice.Action.GRANT && (!found.own || found.list.getStamp() > wholeUpTo));
  }

  private static boolean isGrant(Found found) {
    return found.list.getAction() == StampedChoice.Action.GRANT;
  }

  private static long[] members(List<Found> part, boolean grants) {
    return part.stream()
        .filter(found -> isGrant(found) == grants)
        .flatMapToLong(found -> Arrays.stream(Rows.of(found.list).members()))
        .sorted()
        .toArray();
  }
}
