package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.PanelOffer;
import dev.pmesh.protocol.wire.Signer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an enforcer's panel on signers that it has reached. One behind a firewall would take the
 * reserve away in silence. Safety rests on nothing here.
 */
final class PanelSearch {
  /** Long, since a crowd that gives up on slow handshakes only adds to them. */
  private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A new holder has no reserve during its first trial, so it waits for that no longer. */
  private static final long PENDING_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a bare quorum of signers will do. */
  private static final long WEAK_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long BETWEEN_GREETINGS_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SHUNNED_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MOST_SHUNNED = 4 * Panels.SIZE;
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After so many, the reserve's renewals are frequent enough. */
  private static final int EARLY_ASKS = 5;

  private final HeldPanel panel;
  private final Consumer<Signer> greet;
  private final Map<Long, Signer> known = new LinkedHashMap<>();
  private final Set<Long> reached = new HashSet<>();
  private final Map<Long, Long> unreachedSince = new LinkedHashMap<>();
  private Set<Long> silent = Set.of();
  private List<Long> onTrial = List.of();
  private @Nullable Long weakSince;
  private long trialBegan;
  private long trialEnds;
  private long greetedAt;
  private long askedAt;
  private int asks;

  PanelSearch(HeldPanel panel, Consumer<Signer> greet, long now) {
    this.panel = panel;
    this.greet = greet;
    greetedAt = now;
    askedAt = now;
  }

  /** The signers that connections are worth keeping to. */
  Map<Long, Signer> known() {
    return known;
  }

  Set<Long> unreached() {
    return unreachedSince.keySet();
  }

  /** The roots have no fault to find with the wanted panel, or none better. */
  void unopposed() {
    silent = Set.of();
  }

  void offered(PanelOffer offer, long now) {
    silent = Set.copyOf(offer.getSilentList());
    if (!onTrial.isEmpty()) {
      return;
    }
    List<Long> signers = offer.getSignersList().stream().map(Signer::getHolder).distinct().toList();
    if (signers.size() != Panels.SIZE) {
      // With nobody else to be had, those deserve another try.
      unreachedSince.clear();
      makeDo(false, now);
    } else if (!signers.equals(panel.wanted().getSignersList())) {
      onTrial = signers;
      trialBegan = now;
      trialEnds = now + TRIAL_NANOS;
      offer.getSignersList().forEach(signer -> known.put(signer.getHolder(), signer));
      offer.getSignersList().stream().filter(s -> !reached.contains(s.getHolder())).forEach(greet);
      concludeTrial();
    }
  }

  void answered(long signer) {
    if (known.containsKey(signer) && reached.add(signer)) {
      unreachedSince.remove(signer);
      concludeTrial();
    }
  }

  void lost(long signer, long now) {
    if (reached.remove(signer)) {
      asks = 0;
    }
    if (known.containsKey(signer)) {
      unreachedSince.remove(signer);
      unreachedSince.put(signer, now);
      if (unreachedSince.size() > MOST_SHUNNED) {
        unreachedSince.remove(unreachedSince.keySet().iterator().next());
      }
    }
    if (onTrial.contains(signer)) {
      trialEnds = now;
    }
  }

  void tick(long now) {
    if (!onTrial.isEmpty() && now - trialEnds >= 0) {
      List<Long> tried = onTrial;
      onTrial = List.of();
      tried.stream().filter(s -> !reached.contains(s)).forEach(signer -> lost(signer, now));
      makeDo(true, now);
    }
    if (!onTrial.isEmpty() && panel.wanted().getPending() && now - trialBegan > PENDING_NANOS) {
      goAlone();
    }
    if (well() >= Panels.BLOCKING) {
      weakSince = null;
    }
    known.keySet().removeIf(signer -> !isNeeded(signer));
    reached.retainAll(known.keySet());
    unreachedSince.values().removeIf(since -> now - since > SHUNNED_NANOS);
    if (now - greetedAt > BETWEEN_GREETINGS_NANOS) {
      greetedAt = now;
      known.values().stream()
          .filter(s -> !reached.contains(s.getHolder()) && !silent.contains(s.getHolder()))
          .forEach(greet);
    }
    if (onTrial.isEmpty()
        && asks < EARLY_ASKS
        && now - askedAt > FIRST_PAUSE_NANOS << asks
        && well() < Panels.SIZE) {
      asks++;
      askedAt = now;
      panel.askAgain();
    }
  }

  private boolean isNeeded(long signer) {
    return onTrial.contains(signer)
        || panel.wanted().getSignersList().contains(signer)
        || panel.current().getSignersList().contains(signer);
  }

  private void concludeTrial() {
    if (!onTrial.isEmpty() && reached.containsAll(onTrial)) {
      panel.want(onTrial);
      onTrial = List.of();
    }
  }

  /**
   * No better panel is to be had just now. Going alone exposes fences to this holder's loss, so it
   * waits out a deploy, unless the reserve itself is at stake.
   */
  private void makeDo(boolean afterATrial, long now) {
    if (panel.wanted().getPending()) {
      goAlone();
    } else if (panel.wanted().getSignersCount() > 0 && well() < Panels.BLOCKING) {
      Long since = weakSince;
      if (since == null) {
        weakSince = now;
      }
      boolean noQuorum = well() < Panels.QUORUM && (since != null || !afterATrial);
      if (noQuorum || (since != null && now - since > WEAK_NANOS)) {
        goAlone();
      }
    }
  }

  private void goAlone() {
    panel.want(List.of());
    asks = 0;
  }

  private long well() {
    return panel.wanted().getSignersList().stream()
        .filter(signer -> reached.contains(signer) && !silent.contains(signer))
        .count();
  }
}
