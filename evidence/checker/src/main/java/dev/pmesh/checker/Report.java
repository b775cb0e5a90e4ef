package dev.pmesh.checker;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The outcome of a whole run.
 *
 * @param backlog acknowledged records that a consumer had not reached when the run ended
 * @param damagedFiles histories that could not be judged in full; any of them breaks every promise
 */
public record Report(
    Violations violations,
    @JsonProperty("needless_blocks") long needlessBlocks,
    long deliveries,
    long blocks,
    long declassifications,
    long backlog,
    @JsonProperty("damaged_files") long damagedFiles,
    Map<String, Traffic> traffic,
    List<Promise> promises,
    List<String> examples) {

  /** A delivery is forbidden if no version ever allowed it, and otherwise after the fence. */
  public record Violations(
      long forbidden,
      @JsonProperty("after_fence") long afterFence,
      long weakened,
      long lost,
      long unaudited) {}

  /** A verdict, with the number of cases that put the promise to the test. Zero proves nothing. */
  public record Promise(String name, boolean kept, long cases) {}

  /**
   * Draws the verdicts from all machines' merged findings.
   *
   * @param drained whether the consumers read to the end of their topics, so that what they did not
   *     get is lost and not a backlog
   */
  public static Report of(
      Findings findings, Map<String, String> topicsByConsumer, boolean drained) {
    var losses = new Losses(findings, topicsByConsumer);
    var found =
        new Violations(
            findings.count(Count.FORBIDDEN),
            findings.count(Count.AFTER_FENCE),
            findings.count(Count.WEAKENED),
            losses.lost + (drained ? losses.backlog() : 0),
            findings.count(Count.UNAUDITED));
    List<String> examples = new ArrayList<>();
    findings
        .examples()
        .forEach(
            (kind, texts) ->
                texts.forEach(
                    text -> examples.add(kind.name().toLowerCase(Locale.ROOT) + ": " + text)));
    losses.examples.forEach(text -> examples.add("lost: " + text));
    return new Report(
        found,
        findings.count(Count.NEEDLESS_BLOCKS),
        findings.count(Count.DELIVERIES),
        findings.count(Count.BLOCKS),
        findings.count(Count.DECLASSIFICATIONS),
        drained ? 0 : losses.backlog(),
        findings.count(Count.DAMAGED_FILES),
        findings.traffic(),
        promises(findings, found, losses.acknowledged),
        examples);
  }

  private static List<Promise> promises(Findings findings, Violations found, long records) {
    boolean whole = findings.count(Count.DAMAGED_FILES) == 0;
    long deliveries = findings.count(Count.DELIVERIES);
    return List.of(
        new Promise("No delivery without a check", whole && found.forbidden() == 0, deliveries),
        new Promise(
            "Tightening is fenced",
            whole && found.afterFence() == 0,
            findings.count(Count.FENCED_BLOCKS) + found.afterFence()),
        new Promise(
            "Labels never weaken",
            whole && found.weakened() == 0,
            findings.count(Count.LABELS_COMPARED)),
        new Promise(
            "Full audit",
            whole && found.unaudited() == 0,
            findings.count(Count.BLOCKS) + findings.count(Count.DECLASSIFICATIONS)),
        new Promise(
            "Refusal over leakage",
            whole && found.forbidden() + found.afterFence() + found.lost() == 0,
            deliveries + records));
  }

  /** Whether every promise was kept. */
  public boolean allKept() {
    return promises.stream().allMatch(Promise::kept);
  }
}
