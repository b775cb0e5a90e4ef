package dev.pmesh.audit.store;

import dev.pmesh.protocol.audit.wire.LastReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** When each enforcer last reported. A report may be noted twice, and in any order. */
public final class LastReports {
  private final Map<Long, LastReport> byIncarnation = new ConcurrentHashMap<>();

  public void note(LastReport report) {
    byIncarnation.merge(
        report.getIncarnation(),
        report,
        (one, other) ->
            one.toBuilder()
                .setToMillis(Math.max(one.getToMillis(), other.getToMillis()))
                .setEnded(one.getEnded() || other.getEnded())
                .build());
  }

  /** Of the enforcers that have not ended, and have no report from that time on. */
  public List<LastReport> silentSince(long millis) {
    return byIncarnation.values().stream()
        .filter(last -> !last.getEnded() && last.getToMillis() < millis)
        .toList();
  }

  public List<LastReport> of(List<Long> incarnations) {
    return incarnations.stream().map(byIncarnation::get).filter(Objects::nonNull).toList();
  }

  void forget(long incarnation) {
    byIncarnation.remove(incarnation);
  }
}
