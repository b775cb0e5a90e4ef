package dev.pmesh.tidewell.report;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a shard's servers did while each was its primary, by their own statistics.
 *
 * @param pageImages whole pages in the log, which a page's first change after a checkpoint adds
 * @param busy the seconds that backends were at work, by PostgreSQL's name for what they waited for
 */
public record PrimaryLoad(long writes, long logBytes, long pageImages, Map<String, Long> busy) {
  public static final PrimaryLoad NONE = new PrimaryLoad(0, 0, 0, Map.of());

  public PrimaryLoad plus(PrimaryLoad other) {
    Map<String, Long> both = new TreeMap<>(busy);
    other.busy.forEach((wait, seconds) -> both.merge(wait, seconds, Long::sum));
    return new PrimaryLoad(
        writes + other.writes, logBytes + other.logBytes, pageImages + other.pageImages, both);
  }
}
