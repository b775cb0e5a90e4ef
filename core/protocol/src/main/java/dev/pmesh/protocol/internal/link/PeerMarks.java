package dev.pmesh.protocol.internal.link;

import com.google.common.collect.Sets;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The registry's high-water labels of peers with no enforcer. A key has the policy's entry under
 * which the peer was sent the data, and that entry's {@code emptied}.
 */
public enum PeerMarks {
  /** What a peer may have been sent. */
  SENT("peers/sent"),

  /** The part of that which every reader knows of, and which can so be sent at once. */
  KNOWN("peers/known"),
  /** What an entry admitted while it was stateless, when nothing that it was sent was noted. */
  UNNOTED("unnoted"),
  /** What a stateless service admitted when a restore lost the word of what its programs got. */
  LOST("lost");

  /** Of the marks that enforcers keep copies of. */
  public static final String PREFIX = "peers/";

  /** A file keeps its own label, and 'stateless' says something else of it. */
  private static final String FILE = "file:";

  private static final String NET = "net:";
  private static final String PROCESS = "process:";

  /** A value that changes after each rise of a {@link #SENT} mark. */
  public static final String CHANGE = PREFIX + "change";

  private final String prefix;
  private final Pattern keys;
  private final String addressPrefix;

  PeerMarks(String word) {
    this.prefix = word + "/";
    this.addressPrefix = word + "-at/";
    this.keys = Pattern.compile(prefix + "([0-9]{1,9})/(.+)");
  }

  /** What all its keys begin with. */
  public String prefix() {
    return prefix;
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

  /**
   * The same for a peer that was reached at an address, if that is known. A socket has a host for
   * its name, and an adapter has one for its address.
   */
  public Label of(Map<String, Label> labels, Policy policy, String peer, @Nullable String address) {
    Label mark = of(labels, policy, peer);
    if (peer.startsWith(NET)) {
      mark = mark.join(at(labels, policy, peer));
    } else if (address != null) {
      mark = mark.join(of(labels, policy, address));
    }
    return address == null ? mark : mark.join(at(labels, policy, address));
  }

  /** The key to raise for the address at which a peer was reached. */
  public String keyAt(Policy policy, String peer, String address) {
    return addressPrefix + address + " " + key(policy, peer).substring(prefix.length());
  }

  /** An address's mark, under all entries that have led to it and were not emptied since. */
  public Label at(Map<String, Label> labels, Policy policy, String address) {
    return under(labels, policy, address).join(under(labels, policy, anyHost(address)));
  }

  /** Stands for every address with the same port. */
  private static String anyHost(String peer) {
    return NET + Names.STAR + peer.substring(peer.lastIndexOf(':'));
  }

  private Label under(Map<String, Label> labels, Policy policy, String address) {
    String start = addressPrefix + address + " ";
    Label mark = Label.PUBLIC;
    for (Map.Entry<String, Label> label : labels.entrySet()) {
      if (label.getKey().startsWith(start)) {
        Matcher key = keys.matcher(prefix + label.getKey().substring(start.length()));
        if (key.matches()
            && Integer.parseInt(key.group(1)) >= emptied(policy.rules(), key.group(2))) {
          mark = mark.join(label.getValue());
        }
      }
    }
    return mark;
  }

  /** Whether an entry other than the peer's could lead to the port of its address, and remember. */
  public static boolean mayShare(Policy policy, String peer, String address) {
    if (!peer.startsWith(NET)) {
      // The policy does not say where an adapter's sinks are.
      return true;
    }
    String own = policy.rules().entryFor(peer).orElse(peer);
    String scheme = address.substring(0, address.indexOf(':') + 1);
    String port = address.substring(address.lastIndexOf(':'));
    return policy.rules().destinations().names().stream()
        .filter(entry -> entry.startsWith(scheme) && !entry.equals(own))
        .filter(entry -> entry.endsWith(port) || entry.endsWith(Names.STAR))
        .anyMatch(entry -> !isStateless(policy.rules(), entry));
  }

  /**
   * What to raise as one version follows another: a peer that begins to remember may hold all that
   * it was allowed until then.
   *
   * @param unnoted the registry's {@link #UNNOTED} labels
   */
  public static Map<String, Label> atChange(
      Policy before, Policy after, Map<String, Label> unnoted) {
    Map<String, Label> raises = admittedBy(before, UNNOTED, Rule.Place::stateless);
    if (raises.isEmpty()
        || before.rules().destinations().saysTheSameAs(after.rules().destinations())) {
      return raises;
    }
    Map<String, Label> known = new HashMap<>(unnoted);
    raises.forEach((key, label) -> known.merge(key, label, Label::join));
    Set<String> listed = Set.copyOf(after.rules().destinations().names());
    for (String entry : Sets.union(listed, Set.copyOf(before.rules().destinations().names()))) {
      boolean stays = listed.contains(entry) && isStateless(after.rules(), entry);
      if (isStateless(before.rules(), entry) && !stays && !entry.startsWith(FILE)) {
        raises.put(
            SENT.prefix + emptied(before.rules(), entry) + "/" + entry,
            UNNOTED.of(known, before, entry));
      }
    }
    return raises;
  }

  /**
   * What to raise for flows that the audit counted, under versions that a restore may have lost.
   */
  public static Map<String, Label> counted(Policy policy, List<FlowCount> flows) {
    Map<String, Label> raises = new TreeMap<>();
    for (FlowCount flow : flows) {
      String peer = flow.destination().replace(PROCESS + FlowCount.UNLISTED, PROCESS + Names.STAR);
      boolean remembers =
          place(policy.rules(), peer).filter(place -> !remembers(place)).isEmpty()
              && !peer.startsWith(FILE);
      if (remembers && flow.outcome().tookPlace() && !flow.label().equals(Label.PUBLIC)) {
        Label sent = flow.canBeNamedBy(policy) ? flow.label() : policy.anything();
        raises.merge(SENT.key(policy, peer), sent, Label::join);
        if (peer.startsWith(NET)) {
          // The counts do not say which address that name led to.
          raises.merge(SENT.keyAt(policy, peer, anyHost(peer)), sent, Label::join);
        }
      }
    }
    return raises;
  }

  private static boolean remembers(Rule.Place place) {
    return (place.mayBePeer() || (place.observe() && !place.kind().isStore()))
        && !place.stateless();
  }

  /** What to raise for the sidecars once their records of what programs got may have been lost. */
  public static Map<String, Label> lostRuns(Policy policy) {
    return admittedBy(policy, LOST, place -> place.stateless() && place.kind() == Kind.SERVICE);
  }

  /** Whether a service may send to peers that the policy does not list. */
  public static boolean hasObservers(Policy policy) {
    return policy.rules().observing().stream()
        .anyMatch(entry -> policy.destination(entry).observesUntraced());
  }

  /**
   * What to raise once raises may have been lost: all that a policy lets each peer or store have.
   */
  public static Map<String, Label> atMost(Policy policy) {
    Map<String, Label> raises = admittedBy(policy, SENT, PeerMarks::remembers);
    raises.putAll(StoreMark.atMost(policy));
    return raises;
  }

  private static Map<String, Label> admittedBy(
      Policy policy, PeerMarks mark, Predicate<Rule.Place> which) {
    Map<String, Label> raises = new TreeMap<>();
    Map<Rule.Place, Label> admitted = new HashMap<>();
    policy
        .rules()
        .destinations()
        .forEach(
            (entry, place) -> {
              if (which.test(place)) {
                raises.put(
                    mark.key(policy, entry),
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

  /** How often the peer's entry says that it was emptied. */
  public static int emptied(Rules rules, String peer) {
    return place(rules, peer).map(Rule.Place::emptied).orElse(0);
  }

  private static boolean isStateless(Rules rules, String peer) {
    return place(rules, peer).filter(Rule.Place::stateless).isPresent();
  }

  private static Optional<Rule.Place> place(Rules rules, String peer) {
    return rules.entryFor(peer).flatMap(rules.destinations()::find);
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
