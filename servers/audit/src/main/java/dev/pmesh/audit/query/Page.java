package dev.pmesh.audit.query;

import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * Some records of a search, in its order. A page may be empty although more follow.
 *
 * @param stoppedAt for {@link Search#after}, unless this page is the last
 */
public record Page(List<AuditRecord> records, OptionalLong stoppedAt, Completeness completeness) {

  /** Merges the wardens' pages, up to the point that all of them have covered. */
  static Page merge(Collection<RecordsReply> replies, Search search, Completeness completeness) {
    boolean newestFirst = search.request().getNewestFirst();
    Comparator<Long> timeOrder =
        newestFirst ? Comparator.reverseOrder() : Comparator.naturalOrder();
    Optional<Long> stop =
        replies.stream()
            .filter(RecordsReply::hasStoppedAtMillis)
            .map(RecordsReply::getStoppedAtMillis)
            .min(timeOrder);
    Comparator<AuditRecord> order =
        Comparator.comparing(AuditRecord::time).thenComparing(AuditRecord::id);
    TreeSet<AuditRecord> records = new TreeSet<>(newestFirst ? order.reversed() : order);
    for (RecordsReply reply : replies) {
      long time = reply.getBatch().getTimeMillis();
      if (reply.hasBatch() && (stop.isEmpty() || timeOrder.compare(time, stop.get()) <= 0)) {
        EventColumns events = EventColumns.parse(reply.getBatch().getEvents());
        for (int i = 0; i < events.size(); i++) {
          records.add(AuditRecord.at(reply.getBatch(), reply.getPositions(i), events.get(i)));
        }
      }
    }
    return new Page(
        List.copyOf(records),
        stop.map(OptionalLong::of).orElse(OptionalLong.empty()),
        completeness);
  }
}
