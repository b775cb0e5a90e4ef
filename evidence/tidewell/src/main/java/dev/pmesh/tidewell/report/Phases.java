package dev.pmesh.tidewell.report;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashMap;
import java.util.Map;

/** Times the parts of one machine's run that come before and after the load. */
public final class Phases {
  public static final String NODES = "starting nodes";
  public static final String POLICY = "awaiting the policy";
  public static final String TOPICS = "making topics";
  public static final String TABLES = "loading tables";
  public static final String OTHERS = "awaiting topics, choices";
  public static final String SERVICES = "starting services";
  public static final String SPARE = "spare before the warm-up";
  public static final String JUDGING = "judging";
  public static final String GATHERING = "gathering findings";
  static final ImmutableList<String> ALL =
      ImmutableList.of(NODES, POLICY, TOPICS, TABLES, OTHERS, SERVICES, SPARE, JUDGING, GATHERING);

  private final Map<String, Double> seconds = new LinkedHashMap<>();
  private long last = System.nanoTime();

  /** Gives a phase the time since the last call, unless this machine had no part in it. */
  public void ended(String phase, boolean here) {
    long now = System.nanoTime();
    if (here) {
      add(phase, (now - last) / 1e9);
    }
    last = now;
  }

  public void add(String phase, double more) {
    seconds.merge(phase, more, Double::sum);
  }

  public Map<String, Double> seconds() {
    return seconds;
  }
}
