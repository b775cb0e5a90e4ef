package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The grants that one holder has, and how long they let it use a version. */
final class Holdings {
  private record Held(long grantor, long floor, long expiry) {
    boolean outdoes(Held other) {
      return grantor == other.grantor && floor <= other.floor && expiry - other.expiry >= 0;
    }
  }

  private final Holder.Quorum quorum;
  private final List<Held> grants = new ArrayList<>();
  private Roster roster = Roster.getDefaultInstance();

  Holdings(Holder.Quorum quorum) {
    this.quorum = quorum;
  }

  void add(Grant grant, long now) {
    if (grant.getRoster().getRevision() > roster.getRevision()) {
      roster = grant.getRoster();
    }
    // Rule 1: counted from when the request was sent, since the reply may have been held up.
    long expiry = grant.getSentNanos() + Drift.shorten(grant.getDurationNanos());
    // Rule 2: a floor stays with its own expiry.
    Held added = new Held(grant.getGrantor(), grant.getFloor(), expiry);
    if (grants.stream().noneMatch(held -> held.outdoes(added))) {
      grants.removeIf(added::outdoes);
      grants.add(added);
    }
    grants.removeIf(held -> held.expiry - now <= 0);
  }

  /** For how many nanoseconds from {@code now} the version may be used; zero if not at all. */
  long remaining(long version, long now) {
    boolean fromRoots = quorum == Holder.Quorum.MAJORITY_OF_ROOTS;
    Map<Long, Long> byGrantor = new HashMap<>();
    for (Held held : grants) {
      // Rule 7: an incarnation that the newest roster has dropped no longer counts.
      boolean counts = !fromRoots || Rosters.seats(roster, held.grantor);
      if (counts && held.floor <= version) {
        byGrantor.merge(held.grantor, Math.max(0, held.expiry - now), Math::max);
      }
    }
    // Rule 3: any two majorities meet, so one of these grantors is among those that acknowledge.
    int needed = fromRoots ? Rosters.majority(roster.getSeatsCount()) : 1;
    return byGrantor.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(needed - 1)
        .findFirst()
        .orElse(0L);
  }

  void clear() {
    grants.clear();
  }
}
