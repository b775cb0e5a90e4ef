package dev.pmesh.protocol.internal.link;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The registry's store-wide labels. They lie among the {@link PeerMarks}, so that enforcers have
 * copies, and a key likewise has the {@code emptied} of the store's entry.
 */
public enum StoreMark {
  /** The labels of all writes and removals. */
  WRITTEN("written"),

  /** Those of the removals alone. */
  REMOVED("removed");

  private static final String PREFIX = PeerMarks.PREFIX + "store/";

  /** Stands for both marks of every store. */
  private static final String ALL = "all";

  private static final Pattern KEY = Pattern.compile(PREFIX + "([0-9]{1,9})/(.+)", Pattern.DOTALL);

  private final String word;

  StoreMark(String word) {
    this.word = word;
  }

  /** The key to raise before a write. */
  public String key(Policy policy, String store) {
    return PREFIX + place(policy, store);
  }

  /** That of the part which every reader knows of. */
  public String knownKey(Policy policy, String store) {
    return PeerMarks.PREFIX + "store-known/" + place(policy, store);
  }

  private String place(Policy policy, String store) {
    return PeerMarks.emptied(policy.rules(), store) + "/" + word + "/" + store;
  }

  /** A store's mark among the registry's labels. */
  public Label of(Map<String, Label> labels, Policy policy, String store) {
    int emptied = PeerMarks.emptied(policy.rules(), store);
    String own = word + "/" + store;
    Label mark = Label.PUBLIC;
    for (Map.Entry<String, Label> label : labels.entrySet()) {
      Matcher key = KEY.matcher(label.getKey());
      if (key.matches()
          && Integer.parseInt(key.group(1)) >= emptied
          && (key.group(2).equals(own) || key.group(2).equals(ALL))) {
        mark = mark.join(label.getValue());
      }
    }
    return mark;
  }

  /**
   * What to raise once raises may have been lost. It is one key, since a policy may list thousands
   * of tables that keep no such marks. It binds each store until that is emptied more often than
   * any was by now.
   */
  public static Map<String, Label> atMost(Policy policy) {
    return policy.rules().destinations().rules().stream()
        .filter(place -> place.kind().isStore())
        .map(Rule.Place::emptied)
        .max(Integer::compare)
        .map(emptied -> Map.of(PREFIX + emptied + "/" + ALL, policy.anything()))
        .orElse(Map.of());
  }
}
