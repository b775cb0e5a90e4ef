package dev.pmesh.enforcer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.internal.trial.Findings;
import dev.pmesh.enforcer.internal.trial.Reporter;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an instance on trial is told of its transfers, by code that watches a stock client or server
 * and changes nothing that it does. No method waits, and none denies anything.
 *
 * <p>Its labels are guesses. They stay in the process, or go to another trial as a {@link #hint},
 * which no enforcer reads.
 */
public final class Trial {
  /** The name of the header in which a {@link #hint} travels. */
  public static final String HEADER = "Pmesh-Trial";

  private static final int MOST_PAIRS = 1024;

  private final Gate gate;
  private final Findings findings;
  private final @Nullable Reporter reporter;
  private final Set<Zone> shutOut = Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** Whether the second label keeps data with the first from a place where that may go. */
  private final PerVersion<LoadingCache<List<Label>, Boolean>, RuntimeException> closes =
      new PerVersion<>() {
        @Override
        protected LoadingCache<List<Label>, Boolean> lookUp(Policy policy) {
          return CacheBuilder.newBuilder()
              .maximumSize(MOST_PAIRS)
              .build(CacheLoader.from(pair -> closesAny(policy, pair.get(0), pair.get(1))));
        }
      };

  Trial(Gate gate, Findings findings, @Nullable Reporter reporter) {
    this.gate = gate;
    this.findings = findings;
    this.reporter = reporter;
  }

  /** The latest that it has heard of. Before the first, it names nothing. */
  public Policy policy() {
    return gate.lastPolicy();
  }

  /** This thread's work has sent something to a service, a table or a topic. */
  public void sent(String destination) {
    sent(gate.target(destination));
  }

  /** The same for a place with no enforcer. */
  public void left(String exit) {
    sent(gate.target(exit).asExit());
  }

  /**
   * This thread's work has written to a table or a topic. If it holds more than the store's sources
   * say, an enforcer would give that to all who read the item. That is a finding if it closes a
   * place.
   *
   * @param sources all that the policy says of the store, or null if it relies on items' labels
   */
  public void stored(String store, @Nullable Label sources) {
    Policy policy = policy();
    String name = policy.shorten(store);
    sent(name);
    Zone zone = Scope.boundZone();
    if (zone == null || sources == null || !policy.destination(store).carrier()) {
      return;
    }
    Label label = zone.label().withoutSubjects();
    if (!sources.covers(label) && closes.under(policy).getUnchecked(List.of(sources, label))) {
      untraced(name, "its readers would gain " + policy.describe(label) + " from a write");
    }
  }

  private static boolean closesAny(Policy policy, Label held, Label added) {
    Label both = held.join(added);
    return policy.rules().destinations().names().stream()
        .map(policy.compiled()::destination)
        .anyMatch(to -> to.check(held) == Verdict.ALLOW && to.check(both) != Verdict.ALLOW);
  }

  private void sent(Target target) {
    Zone zone = Scope.boundZone();
    if (zone != null) {
      var unused = gate.trySend(zone, target);
    }
  }

  /** This thread's work has read from a topic or a peer, which has the label of its source. */
  public void read(String source) {
    Label label = policy().source(source).orElse(null);
    if (label == null) {
      untraced(policy().shorten(source), AuditEvent.NO_SOURCE);
    } else {
      read(source, label);
    }
  }

  /** This thread's work has read data with a label. */
  public void read(String source, Label label) {
    if (Label.PUBLIC.covers(label)) {
      return;
    }
    Zone zone = Scope.boundZone();
    String name = policy().shorten(source);
    if (zone == null) {
      untraced(name, AuditEvent.NO_ZONE);
    } else {
      var unused = gate.tryCheck(label, gate.self(), name, zone.id());
      zone.join(label, name);
    }
  }

  /**
   * Something has happened that an enforcer would refuse.
   *
   * @param rule why, which must hold no member's data
   */
  public void untraced(String source, String rule) {
    var unused = gate.observeUntraced(Label.PUBLIC, source, rule, "");
  }

  /** A store that only enforcers may use has turned this thread's work away. */
  public void shutOut() {
    Zone.find().map(Zone::request).ifPresent(shutOut::add);
  }

  /** Whether that has happened to some work, which only an enforcer can then finish. */
  public boolean wasShutOut(Zone work) {
    return shutOut.contains(work.request());
  }

  /** This service's name and a label, for another trial. It names no member. */
  public String hint(Label label) {
    byte[] encoded = label.withoutSubjects().encode();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(encoded)
        + " "
        + gate.self().name();
  }

  /**
   * Reads from the trial that sent a hint. Anybody may send one, so it counts only if it names a
   * service and categories that the policy has.
   *
   * @return that service, or null if the hint does not count
   */
  public @Nullable String readHinted(@Nullable String hint) {
    int space = hint == null ? -1 : hint.indexOf(' ');
    if (hint == null || space < 0) {
      return null;
    }
    String service = hint.substring(space + 1);
    Label label;
    try {
      label = Label.decode(Base64.getUrlDecoder().decode(hint.substring(0, space)));
    } catch (IllegalArgumentException damaged) {
      return null;
    }
    if (policy().destination(service).kind() != Kind.SERVICE) {
      return null;
    }
    read(service, known(label.withoutSubjects()));
    return service;
  }

  /** A peer may have heard of a later version, and to refuse its label would cost the request. */
  private Label known(Label label) {
    return policy().knows(label) ? label : Label.PUBLIC;
  }

  /** The label of those of the categories that it has heard of. */
  Label label(List<String> categories) {
    Policy policy = policy();
    return policy.label(
        categories.stream()
            .filter(name -> policy.rules().categories().find(name).isPresent())
            .toList());
  }

  /** Whether an enforcer would let it use a declassifier. If not, that is a finding. */
  boolean mayDeclassify(String name) {
    boolean may =
        policy().declassifier(name).filter(d -> d.usableBy(gate.self().name())).isPresent();
    if (!may) {
      untraced("declassifiers/" + name, "the policy does not let this service use it");
    }
    return may;
  }

  /** Whether the roots approve of it, and have answered lately. */
  public boolean isInTouch() {
    return reporter == null || reporter.isInTouch();
  }

  /** How many findings the audit does not have yet. */
  public int findingsWaiting() {
    return findings.waiting();
  }

  /** How many were lost, as too many waited. */
  public long findingsDropped() {
    return findings.dropped();
  }

  void close() {
    if (reporter != null) {
      reporter.close();
    }
  }
}
