package dev.pmesh.tidewell.meter;

import dev.pmesh.tidewell.workload.Workload;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Counts and times for one process. Work belongs to the second at which its request was due, so the
 * warm-up, which is due before second 0, is in no window.
 */
public final class Meter {
  private static final int MAX_CAUSES = 50;
  private static final int MAX_CAUSE_LENGTH = 160;

  private static final Pattern DETAILS = Pattern.compile("(?s)\\. .*|(?<=[ :=/-])[0-9][0-9.]*");

  /**
   * The run's windows, then a set that the warm-up cycles through and nobody reads. If the warm-up
   * skipped the counting, the JIT would leave that code out of every hot method, and throw them all
   * away at second 0. For the same reason no branch chooses between the two.
   */
  private final Windows[] runAndWarmUp;

  private final Map<String, Long> failures = new ConcurrentHashMap<>();

  /** With {@code eachSecond}, it also keeps every second of the first hour apart. */
  public Meter(Workload workload, boolean eachSecond) {
    runAndWarmUp =
        new Windows[] {
          new Windows(workload, eachSecond, Double.MAX_VALUE),
          new Windows(workload, eachSecond, workload.duration())
        };
  }

  public void count(double second, Count count) {
    count(second, count, 1);
  }

  public void count(double second, Count count, long amount) {
    windowsAt(second).add(second, count, amount);
  }

  public void time(double second, Wait wait, long micros) {
    windowsAt(second).add(second, wait, micros);
  }

  /** The wait of a completed request, which is also kept by its kind. */
  public void timeRequest(double second, String route, long micros) {
    time(second, Wait.REQUEST, micros);
    windowsAt(second).addToRoute(second, route, micros);
  }

  /** A wait that is kept only under the shard, queue or consumer that it belongs to. */
  public void time(double second, Part part, Object name, Wait wait, long micros) {
    windowsAt(second).addToPart(second, part.key(name), wait, micros);
  }

  private Windows windowsAt(double second) {
    // The sign bit. Adding zero clears that of -0.0.
    return runAndWarmUp[(int) (Double.doubleToRawLongBits(second + 0.0) >>> 63)];
  }

  /** Counts a cause of failure, and says whether it is a new one. */
  public boolean failure(String cause) {
    if (failures.computeIfPresent(cause, (same, count) -> count + 1) != null) {
      return false;
    }
    // Numbers and the details after the first sentence differ from one failure to the next.
    String general =
        DETAILS.matcher(cause).replaceAll(found -> found.group().startsWith(".") ? "" : "N");
    String key = general.substring(0, Math.min(general.length(), MAX_CAUSE_LENGTH));
    boolean room = failures.size() < MAX_CAUSES || failures.containsKey(key);
    return failures.merge(room ? key : "other causes", 1L, Long::sum) == 1;
  }

  public Readings readings() {
    return runAndWarmUp[0].readings(Map.copyOf(failures));
  }
}
