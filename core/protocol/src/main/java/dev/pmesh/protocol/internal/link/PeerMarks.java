package dev.pmesh.protocol.internal.link;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The registry's high-water labels of peers with no enforcer. A key has the policy's entry under
 * which the peer was sent the data, and that entry's {@code emptied}.
 */
public enum PeerMarks {
  /** What a peer may have been sent. */
  SENT("sent"),

  /** The part of that which every reader knows of, and which can so be sent at once. */
  KNOWN("known");

  public static final String PREFIX = "peers/";

  /** A value that changes after each rise of a {@link #SENT} mark. */
  public static final String CHANGE = PREFIX + "change";

  private final String prefix;
  private final Pattern keys;

  PeerMarks(String word) {
    this.prefix = PREFIX + word + "/";
    this.keys = Pattern.compile(prefix + "([0-9]{1,9})/(.+)");
  }

  /** The key to raise for a peer. One that is unlisted, and so was observed, has its own. */
  public String key(Policy policy, String peer) {
    return prefix
        + emptied(policy.rules(), peer)
        + "/"
        + policy.rules().entryFor(peer).orElse(peer);
  }

  /** A peer's mark among the registry's labels, under every entry that it may have had. */
  public Label of(Map<String, Label> labels, Policy policy, String peer) {
    int emptied = emptied(policy.rules(), peer);
    Label mark = Label.PUBLIC;
    for (Map.Entry<String, Label> label : labels.entrySet()) {
      Matcher key = keys.matcher(label.getKey());
      if (key.matches()
          && Integer.parseInt(key.group(1)) >= emptied
          && (fits(key.group(2), peer) || isListedWith(key.group(2), peer, policy.rules()))) {
        mark = mark.join(label.getValue());
      }
    }
    return mark;
  }

  /** What to raise once raises may have been lost: all that a policy lets each peer have. */
  public static Map<String, Label> atMost(Policy policy) {
    Map<String, Label> raises = new TreeMap<>();
    Map<Rule.Place, Label> admitted = new HashMap<>();
    policy
        .rules()
        .destinations()
        .forEach(
            (entry, place) -> {
              if ((place.mayBePeer() || (place.observe() && !place.kind().isStore()))
                  && !place.stateless()) {
                raises.put(
                    SENT.key(policy, entry),
                    admitted.computeIfAbsent(place, first -> admitted(policy, entry)));
              }
            });
    return raises;
  }

  /** All that a policy lets a peer be sent. */
  public static Label admitted(Policy policy, String entry) {
    Destination peer = policy.destination(entry);
    if (peer.observes() || !peer.known()) {
      return policy.anything();
    }
    return policy.label(
        policy.rules().categories().names().stream()
            .filter(name -> peer.check(policy.label(List.of(name))) == Verdict.ALLOW)
            .toList(),
        peer.purposes());
  }

  private static int emptied(Rules rules, String peer) {
    return rules
        .entryFor(peer)
        .flatMap(rules.destinations()::find)
        .map(Rule.Place::emptied)
        .orElse(0);
  }

  /** Whether a former entry has become part of the peer's. */
  private static boolean isListedWith(String entry, String peer, Rules rules) {
    return rules.entryFor(entry).isPresent() && rules.entryFor(entry).equals(rules.entryFor(peer));
  }

  private static boolean fits(String entry, String peer) {
    return entry.endsWith(Names.STAR)
        ? peer.regionMatches(0, entry, 0, entry.length() - 1)
        : entry.equals(peer);
  }
}
