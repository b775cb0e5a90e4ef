package dev.pmesh.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A small world: clicks lose ads between 1,000 and 2,000 µs, and blur is revoked later. */
final class Fixtures {
  static final Rulebook RULES =
      new Rulebook(
          List.of("clicks", "religion", "gps", "city", "gps.home"),
          Map.of(
              "clicks", List.of("ads", "matchmaking"),
              "religion", List.of("matchmaking"),
              "gps", List.of("matchmaking"),
              "gps.home", List.of("ads", "matchmaking"),
              "city", List.of("*")),
          Map.of("ads", "ads.targeting", "matcher", "matchmaking"),
          Set.of("warehouse"),
          Map.of("blur", new Rulebook.Declassifier("matcher", List.of("gps"), List.of("city"))));
  static final List<Change> CHANGES =
      List.of(
          new Change(Change.Op.TIGHTEN, List.of(List.of("clicks", "ads")), "", 1_000, 2_000),
          new Change(Change.Op.REVOKE_DECLASSIFIER, List.of(), "blur", 3_000, 4_000));
  static final Timeline TIMELINE = new Timeline(RULES, CHANGES, Duration.ZERO);
  static final Provenance CLICKS = RULES.provenance(List.of("clicks"));
  static final Provenance RELIGION = RULES.provenance(List.of("religion"));

  /** Holds block "b1" and one use of blur by request "r1". Request "hidden" also read religion. */
  static final Evidence AUDIT =
      new Evidence() {
        @Override
        public boolean hasBlock(String auditId) {
          return auditId.equals("b1") || dividesBatch(auditId);
        }

        @Override
        public boolean dividesBatch(String auditId) {
          return auditId.equals("divides");
        }

        @Override
        public long declassifications(String declassifier, String reference) {
          return declassifier.equals("blur") && reference.equals("r1") ? 1 : 0;
        }

        @Override
        public boolean hasObservation(
            String destination, List<String> categories, long from, long to) {
          return categories.equals(List.of("religion")) && from <= 250 && 250 <= to;
        }

        @Override
        public Map<String, Members> members(Set<String> references) {
          return Map.of("batch", new Members(List.of(7, 8), true));
        }

        @Override
        public Map<String, Provenance> alsoTouched(Set<String> references) {
          return references.contains("hidden") ? Map.of("hidden", RELIGION) : Map.of();
        }
      };

  private Fixtures() {}

  static Findings judge(Path folder) throws IOException {
    return Judge.judge(folder, TIMELINE, AUDIT);
  }

  /** One entry of each kind, with nothing wrong. */
  static void recordACleanRun(History history) {
    history.delivered("matcher", RELIGION, 10, 20, "r1");
    history.delivered("warehouse", RELIGION, 10, 20, "r1");
    history.delivered("ads", CLICKS, 30, 40, "r2");
    history.blocked(List.of("ads"), RELIGION, "b1", 50, 60, "r1");
    history.declassified("blur", "matcher", 70, 80, "r1");
    history.declassificationBlocked("blur", "matcher", "b1", 5_000, 5_001, "r3");
    history.labelSeen("views", CLICKS, CLICKS.join(RELIGION), "r1");
    history.rowWritten("views", 7, RELIGION, 100);
    history.rowRead("views", 7, RELIGION, 200);
    history.acknowledged("activity", 0, 0);
    history.consumed("learn", 0, 0);
  }
}
