package dev.pmesh.control.ledger;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.pmesh.protocol.internal.lease.Panels;
import dev.pmesh.protocol.wire.PanelOffer;
import dev.pmesh.protocol.wire.PanelRequest;
import dev.pmesh.protocol.wire.Signer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes panels, for one filing. No signer is on the holder's machine, so that a fence can pass
 * the loss of that. No other machine has over half, so that the reserve outlives the loss of that
 * one too. The same goes for availability zones, as far as there are enough.
 */
final class PanelChoice {
  private static final int MOST_TOGETHER = Panels.SIZE - Panels.QUORUM;

  /** Stopped traffic is worse than a slow fence, and each flaw outweighs all lesser ones. */
  private static final int CROWDED_ZONE = 64;

  private static final int OWN_ZONE = 8;

  private final LongFunction<@Nullable Signer> living;
  private final Supplier<Stream<Signer>> allLiving;
  private @Nullable Map<String, List<Signer>> byMachine;

  PanelChoice(LongFunction<@Nullable Signer> living, Supplier<Stream<Signer>> allLiving) {
    this.living = living;
    this.allLiving = allLiving;
  }

  /** Empty if the panel that is asked for is whole, and no other would be better. */
  Optional<PanelOffer> offer(PanelRequest request) {
    Set<Long> unreached = Set.copyOf(request.getUnreachedList());
    PanelOffer.Builder offer = PanelOffer.newBuilder();
    Draft present = new Draft(request.getSelf());
    for (long holder : request.getWanted().getSignersList()) {
      Signer signer = living.apply(holder);
      if (signer == null) {
        offer.addSilent(holder);
      } else if (!unreached.contains(holder)) {
        present.add(signer);
      }
    }
    if (present.isWhole() && present.flaws == 0) {
      return Optional.empty();
    }
    Draft best = best(request.getSelf(), unreached);
    if (present.isWhole() && !(best.isWhole() && best.flaws < present.flaws)) {
      return Optional.empty();
    }
    return Optional.of(offer.addAllSigners(best.isWhole() ? best.signers : List.of()).build());
  }

  /**
   * A machine's enforcers rank the other machines alike. So fewer sets of lost machines take a
   * holder together with half of its panel.
   */
  private Draft best(Signer self, Set<Long> unreached) {
    Set<String> suspect =
        unreached.stream()
            .map(living::apply)
            .filter(Objects::nonNull)
            .map(Signer::getMachine)
            .collect(Collectors.toSet());
    Draft draft = new Draft(self);
    Comparator<List<Signer>> order =
        Comparator.comparing(
            machine -> machine.get(0),
            Comparator.comparingInt(draft::flawsOf)
                .thenComparing(signer -> suspect.contains(signer.getMachine()))
                .thenComparingInt(signer -> draft.zones.count(signer.getZone()))
                .thenComparingLong(
                    signer -> rank(self.getMachine().hashCode(), signer.getMachine().hashCode())));
    Map<String, List<Signer>> machines = new LinkedHashMap<>(byMachine());
    machines.remove(self.getMachine());
    while (!draft.isWhole() && !machines.isEmpty()) {
      List<Signer> machine = machines.values().stream().min(order).orElseThrow();
      String name = machine.get(0).getMachine();
      Optional<Signer> next =
          machine.stream()
              .filter(signer -> !unreached.contains(signer.getHolder()))
              .filter(signer -> !draft.signers.contains(signer))
              .min(Comparator.comparingLong(signer -> rank(self.getHolder(), signer.getHolder())));
      next.ifPresent(draft::add);
      if (next.isEmpty() || draft.machines.count(name) == MOST_TOGETHER) {
        machines.remove(name);
      }
    }
    return draft;
  }

  private Map<String, List<Signer>> byMachine() {
    if (byMachine == null) {
      byMachine =
          allLiving
              .get()
              .collect(
                  Collectors.groupingBy(
                      Signer::getMachine, LinkedHashMap::new, Collectors.toList()));
    }
    return byMachine;
  }

  /** Rendezvous hashing: one that comes or goes changes few choices. */
  private static long rank(long chooser, long chosen) {
    return new SplittableRandom(new SplittableRandom(chooser).nextLong() + chosen).nextLong();
  }

  private static final class Draft {
    private final Signer self;
    private final List<Signer> signers = new ArrayList<>();
    private final Multiset<String> machines = HashMultiset.create();
    private final Multiset<String> zones = HashMultiset.create();
    private int flaws;

    Draft(Signer self) {
      this.self = self;
    }

    boolean isWhole() {
      return signers.size() == Panels.SIZE;
    }

    int flawsOf(Signer next) {
      return (zones.count(next.getZone()) >= MOST_TOGETHER ? CROWDED_ZONE : 0)
          + (next.getZone().equals(self.getZone()) ? OWN_ZONE : 0)
          + machines.count(next.getMachine());
    }

    void add(Signer signer) {
      flaws += flawsOf(signer);
      signers.add(signer);
      machines.add(signer.getMachine());
      zones.add(signer.getZone());
    }
  }
}
