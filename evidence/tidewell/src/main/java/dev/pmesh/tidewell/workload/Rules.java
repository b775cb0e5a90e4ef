package dev.pmesh.tidewell.workload;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A workload's policy at one moment: the purposes that each category allows. */
public record Rules(
    List<String> purposes,
    Map<String, Set<String>> allow,
    Map<String, Declassifier> declassifiers) {

  /** The purpose of a destination that only holds data or passes it on. */
  public static final String CARRY = "carry";

  /** Lets one service replace some categories with others. */
  public record Declassifier(String service, List<String> remove, List<String> add) {}

  /** One category and one purpose. */
  public record Rule(String category, String purpose) {}

  public List<String> categories() {
    return List.copyOf(allow.keySet());
  }

  /** The rules after a change. A bad policy is rejected, so it changes nothing. */
  public Rules after(Event.Change change) {
    Map<String, Set<String>> nextAllow = new LinkedHashMap<>(allow);
    Map<String, Declassifier> nextDeclassifiers = new LinkedHashMap<>(declassifiers);
    switch (change.op()) {
      case TIGHTEN, LOOSEN -> {
        for (Rule rule : change.rules()) {
          Set<String> allowed = new LinkedHashSet<>(allow(nextAllow, rule));
          if (change.op() == Event.Change.Op.TIGHTEN) {
            allowed.remove(rule.purpose());
          } else {
            allowed.add(rule.purpose());
          }
          nextAllow.put(rule.category(), allowed);
        }
      }
      case REVOKE_DECLASSIFIER -> nextDeclassifiers.remove(change.declassifier());
      case BAD_POLICY -> {}
    }
    return new Rules(purposes, nextAllow, nextDeclassifiers);
  }

  private static Set<String> allow(Map<String, Set<String>> allow, Rule rule) {
    return allow.getOrDefault(rule.category(), Set.of());
  }
}
