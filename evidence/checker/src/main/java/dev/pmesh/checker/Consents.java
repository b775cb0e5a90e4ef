package dev.pmesh.checker;

import dev.pmesh.checker.Timeline.Standing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Members' choices over time. Each consents at first, unless {@link Withdrawn}, and a choice may be
 * in force from when it was sent until a later one is acknowledged.
 */
final class Consents implements History {
  private record Choice(boolean allows, long sentAt, long acknowledgedAt) {}

  private final Timeline timeline;
  private final Withdrawn before;
  private final Tally tally;
  private final Map<String, Map<Long, List<Choice>>> byPurpose = new HashMap<>();

  Consents(Timeline timeline, Withdrawn before, Tally tally) {
    this.before = before;
    this.timeline = timeline;
    this.tally = tally;
  }

  @Override
  public void chose(long member, String purpose, boolean allows, long from, long to) {
    tally.count(allows ? Count.GRANTS : Count.WITHDRAWALS);
    byPurpose
        .computeIfAbsent(purpose, first -> new HashMap<>())
        .computeIfAbsent(member, first -> new ArrayList<>(atFirst(member, purpose)))
        .add(new Choice(allows, from, to));
  }

  private List<Choice> atFirst(long member, @Nullable String purpose) {
    boolean allows = purpose == null || !before.from(member, purpose);
    return List.of(new Choice(allows, Long.MIN_VALUE, Long.MIN_VALUE));
  }

  boolean isEmpty() {
    return byPurpose.isEmpty() && before.equals(Withdrawn.NOBODY);
  }

  /** How a flow of one member's data stands that was checked at some time in a span. */
  Standing flow(long member, String destination, long from, long to) {
    String purpose = timeline.first().purposes().get(destination);
    List<Choice> all =
        byPurpose.getOrDefault(purpose, Map.of()).getOrDefault(member, atFirst(member, purpose));
    long earliest = Math.min(from, to) - timeline.skewMicros();
    long latest = Math.max(from, to) + timeline.skewMicros();
    boolean some = false;
    boolean every = true;
    for (Choice choice : all) {
      if (choice.sentAt <= latest
          && all.stream()
              .noneMatch(
                  next -> next.sentAt > choice.acknowledgedAt && next.acknowledgedAt < earliest)) {
        some |= choice.allows;
        every &= choice.allows;
      }
    }
    if (some) {
      return every ? Standing.ALLOWED : Standing.EITHER;
    }
    return Standing.FENCED;
  }
}
