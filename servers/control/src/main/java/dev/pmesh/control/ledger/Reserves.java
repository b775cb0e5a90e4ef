package dev.pmesh.control.ledger;

import dev.pmesh.protocol.internal.lease.Panels;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.Panel;
import dev.pmesh.protocol.wire.PanelCensus;
import dev.pmesh.protocol.wire.PanelRequest;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.ReserveEntry;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.SilentPanel;
import dev.pmesh.protocol.wire.Tick;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rule 8: the enforcers that hold a reserve. Unlike a grantor's book, this outlives every control
 * node, so a fence waits for a reserve only if its very holder is silent.
 */
final class Reserves {
  /** Stands for all holders whose entries may be among lost commits. No real one has this name. */
  private static final long FORGOTTEN = 0;

  private static final long DEPARTED = Long.MAX_VALUE;
  private static final List<Panel> ALONE = List.of(Panel.getDefaultInstance());

  /** The first tick after an entry may have been timed before it, and the second starts there. */
  private static final int EARLY_TICKS = 2;

  /** A holder that fences have been passing for so long seems lost. */
  private static final long PASSED_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The directory must stay small enough to be handed over. */
  private static final int MOST_SILENT_PANELS = 1_000;

  private final Map<Long, ReserveEntry.Builder> entries = new LinkedHashMap<>();
  private long clockNanos;
  private long clear;

  Reserves(RootState state) {
    state.getReservesList().forEach(entry -> entries.put(entry.getHolder(), entry.toBuilder()));
    clockNanos = state.getReserveClockNanos();
  }

  /** The entry for roots that went back in time. */
  static ReserveEntry.Builder forgotten(long millis) {
    return lasting(ReserveEntry.newBuilder().setHolder(FORGOTTEN), millis)
        .setName("enforcers from before the restore")
        .setFollows(-1);
  }

  void assumeForgotten(long millis) {
    entries.put(FORGOTTEN, forgotten(millis));
    clear = 0;
  }

  /**
   * Only a holder that is up to date is renewed, or one on record that has just got further, so
   * that none can keep a fence waiting. Editions may follow each other faster than reports arrive.
   */
  Receipt file(Filing filing, long version, Directory directory) {
    long millis = directory.getReserveMillis();
    for (long holder : filing.getDepartedList()) {
      // It stays listed, or a request that was held up would bring it back.
      var gone = ReserveEntry.newBuilder().setHolder(holder).setFloor(DEPARTED).setHeard(DEPARTED);
      if (holder != FORGOTTEN) {
        entries.put(holder, lasting(gone, millis));
      }
    }
    Receipt.Builder receipt = Receipt.newBuilder();
    List<Filing.Report> seeking = new ArrayList<>();
    for (Filing.Report report : filing.getReportsList()) {
      ReserveEntry.Builder entry = entries.get(report.getHolder());
      Panel wanted = report.getPanel().getWanted();
      // Rule 10: a fence may have passed the holder by its panels, which another must not undo.
      boolean catchingUp =
          entry != null
              && entry.getFloor() < report.getDrained()
              && report.getDrained() < version
              && (panels(entry).contains(wanted) || report.getDrained() >= floor(entry));
      if (report.hasName()
          && (report.getDrained() == version || catchingUp)
          && report.getHeard() == directory.getAnnouncement()) {
        if (catchingUp) {
          receipt.addCatchingUp(report.getHolder());
        }
        List<Panel> panels = entry == null ? List.of() : panels(entry);
        entry = entry == null ? ReserveEntry.newBuilder().setHolder(report.getHolder()) : entry;
        if (report.hasPanel()) {
          Signer.Builder signer = report.getPanel().getSelf().toBuilder();
          entry.setSigner(signer.setHolder(report.getHolder()).setName(report.getName()));
          seeking.add(report);
        }
        replacePanels(entry, panels, report.getPanel());
        entry.setName(report.getName()).setFollows(entry.getFollows() | report.getFollows());
        if (!report.getFormats().isEmpty()) {
          // A warden of an earlier build passes none on, and a process never changes its build.
          entry.setFormats(report.getFormats());
        }
        entries.put(report.getHolder(), lasting(entry, millis));
      }
      if (entry != null && report.getHolder() != FORGOTTEN) {
        if (report.getDrained() > entry.getFloor()) {
          entry.setFloor(report.getDrained()).clearPassedNanos();
        }
        entry.setHeard(Math.max(entry.getHeard(), report.getHeard()));
        entry.setClear(Math.max(entry.getClear(), report.getClear()));
      }
      report
          .getPanel()
          .getRenouncedMap()
          .forEach((holder, upTo) -> renounce(report.getHolder(), holder, upTo));
    }
    PanelChoice choice =
        new PanelChoice(holder -> signer(entries.get(holder), millis), () -> signers(millis));
    for (Filing.Report report : seeking) {
      choice.offer(report.getPanel()).ifPresent(o -> receipt.putOffers(report.getHolder(), o));
    }
    return receipt
        .setVersion(version)
        .setAnnouncement(directory.getAnnouncement())
        .setDurationNanos(TimeUnit.MILLISECONDS.toNanos(millis))
        .setRestored(directory.getRestored())
        .build();
  }

  private void renounce(long signer, long holder, long upTo) {
    ReserveEntry.Builder entry = entries.get(holder);
    if (entry != null && isSigner(signer, entry.getPanelsList())) {
      entry.putRenouncedBy(signer, Math.max(upTo, entry.getRenouncedByOrDefault(signer, upTo)));
    }
  }

  private static boolean isSigner(long signer, List<Panel> panels) {
    return panels.stream().anyMatch(panel -> panel.getSignersList().contains(signer));
  }

  /**
   * The panels that signers may renounce, after so much more time. One stays among them for as long
   * as it is on record, so that a holder which is alive after all learns to replace it.
   */
  List<SilentPanel> silentPanels(long nanos, long version, Directory directory) {
    Set<SilentPanel> silent = new LinkedHashSet<>(directory.getSilentPanelsList());
    silent.removeIf(
        one -> {
          ReserveEntry.Builder entry = entries.get(one.getHolder());
          return entry == null || !entry.getPanelsList().contains(one.getPanel());
        });
    long millis = directory.getReserveMillis();
    for (ReserveEntry.Builder entry : entries.values()) {
      if (entry.getFloor() < version && entry.getFloor() < floor(entry)) {
        entry.setPassedNanos(entry.getPassedNanos() + nanos);
      }
      // If its signers are silent too, it is more likely the wardens that are gone.
      if ((entry.getPassedNanos() >= PASSED_NANOS || !isLiving(entry, millis))
          && silent.size() < MOST_SILENT_PANELS) {
        entry.getPanelsList().stream()
            .filter(panel -> canBlock(panel, millis, signer -> true))
            .forEach(
                panel ->
                    silent.add(
                        SilentPanel.newBuilder()
                            .setHolder(entry.getHolder())
                            .setPanel(panel)
                            .build()));
      }
    }
    return List.copyOf(silent);
  }

  void age(Tick tick) {
    if (tick.getFromNanos() != clockNanos) {
      return;
    }
    long passed = tick.getToNanos() - clockNanos;
    clockNanos = tick.getToNanos();
    for (ReserveEntry.Builder entry : entries.values()) {
      if (entry.getEarlyTicks() > 0) {
        entry.setEarlyTicks(entry.getEarlyTicks() - 1);
      } else {
        entry.setLeftNanos(entry.getLeftNanos() - passed);
      }
    }
    if (entries.values().stream().anyMatch(entry -> entry.getLeftNanos() <= 0)) {
      entries.values().stream()
          .filter(entry -> entry.getPanelsCount() > 0)
          .forEach(entry -> entry.setPassed(floor(entry)));
      entries.values().removeIf(entry -> entry.getLeftNanos() <= 0);
    }
  }

  long clockNanos() {
    return clockNanos;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The newest version, up to the current one, below which no reserve can be drawn on. */
  long clear(long version) {
    if (clear != version) {
      clear = version;
      for (ReserveEntry.Builder entry : entries.values()) {
        if (entry.getFloor() < clear) {
          clear = Math.min(clear, floor(entry));
        }
      }
    }
    return clear;
  }

  /** The newest announcement, up to the last one, that all followers of these keys have heard. */
  long heard(long follows, long last) {
    return entries.values().stream()
        .filter(entry -> (entry.getFollows() & follows) != 0)
        .mapToLong(entry -> entry.getHeard())
        .reduce(last, Math::min);
  }

  List<LeaseInfo> below(long version) {
    return entries.values().stream()
        .filter(entry -> entry.getFloor() < version && floor(entry) < version)
        .map(
            entry ->
                LeaseInfo.newBuilder()
                    .setHolder(entry.getName())
                    .setIncarnation(entry.getHolder())
                    .setFloor(floor(entry))
                    .setExpiresInMillis(TimeUnit.NANOSECONDS.toMillis(entry.getLeftNanos()))
                    .setReserve(true)
                    .build())
        .toList();
  }

  /** The names and builds of all who may still act on a reserve. */
  List<Reader> readers() {
    return entries.values().stream()
        .filter(entry -> entry.getFloor() != DEPARTED)
        .map(e -> Reader.newBuilder().setName(e.getName()).setFormats(e.getFormats()).build())
        .distinct()
        .toList();
  }

  PanelCensus census(long millis) {
    PanelCensus.Builder census = PanelCensus.newBuilder();
    for (ReserveEntry.Builder entry : entries.values()) {
      if (entry.getHolder() == FORGOTTEN || !isLiving(entry, millis)) {
        continue;
      }
      String zone = entry.getSigner().getZone();
      if (!entry.hasSigner()) {
        census.setUndeclared(census.getUndeclared() + 1);
      } else if (!canBlock(entry, millis, signer -> true)) {
        census.setUnsigned(census.getUnsigned() + 1);
      } else if (zone.isEmpty() || !canBlock(entry, millis, s -> !s.getZone().equals(zone))) {
        census.setMachine(census.getMachine() + 1);
      } else {
        census.setZone(census.getZone() + 1);
      }
    }
    return census.build();
  }

  /** Whether such signers are enough to let a fence pass the entry. */
  private boolean canBlock(ReserveEntry.Builder entry, long millis, Predicate<Signer> left) {
    return panels(entry).stream().allMatch(panel -> canBlock(panel, millis, left));
  }

  private boolean canBlock(Panel panel, long millis, Predicate<Signer> left) {
    return panel.getSignersList().stream()
            .map(holder -> signer(entries.get(holder), millis))
            .filter(signer -> signer != null && left.test(signer))
            .count()
        >= Panels.BLOCKING;
  }

  /** Rule 10: the holder has drained this version, or gets no slice for an older one. */
  private long floor(ReserveEntry.Builder entry) {
    long blocked =
        panels(entry).stream().mapToLong(panel -> blocked(entry, panel)).min().orElseThrow();
    return Math.max(Math.max(entry.getFloor(), entry.getPassed()), blocked);
  }

  /** The newest version that so many signers are clear for that the rest are no quorum. */
  private long blocked(ReserveEntry.Builder entry, Panel panel) {
    if (panel.getSignersCount() != Panels.SIZE) {
      return panel.getPending() ? Long.MAX_VALUE : 0;
    }
    return panel.getSignersList().stream()
        .mapToLong(
            signer ->
                entry.getRenouncedByOrDefault(signer, Long.MIN_VALUE) >= panel.getNumber()
                    ? Long.MAX_VALUE
                    : clearOf(entries.get(signer)))
        .sorted()
        .toArray()[Panels.SIZE - Panels.BLOCKING];
  }

  private static long clearOf(ReserveEntry.@Nullable Builder signer) {
    return signer == null ? 0 : signer.getFloor() == DEPARTED ? DEPARTED : signer.getClear();
  }

  private static List<Panel> panels(ReserveEntry.Builder entry) {
    return entry.getPanelsCount() == 0 ? ALONE : entry.getPanelsList();
  }

  /** The request may be an old one, so it says nothing of later panels than its own. */
  private static void replacePanels(
      ReserveEntry.Builder entry, List<Panel> onRecord, PanelRequest request) {
    Panel wanted = request.getWanted();
    List<Panel> panels = new ArrayList<>(onRecord);
    panels.removeIf(
        panel ->
            panel.getNumber() < wanted.getNumber()
                && !request.getKeptList().contains(panel.getNumber()));
    if (!panels.contains(wanted)) {
      panels.add(wanted);
      // It says nothing of this panel. The floor that the holder now reports is as high as needed.
      entry.clearPassed();
    }
    for (long signer : List.copyOf(entry.getRenouncedByMap().keySet())) {
      if (!isSigner(signer, panels)) {
        entry.removeRenouncedBy(signer);
      }
    }
    entry.clearPanels().addAllPanels(panels.equals(ALONE) ? List.of() : panels);
  }

  private Stream<Signer> signers(long millis) {
    return entries.values().stream().map(entry -> signer(entry, millis)).filter(Objects::nonNull);
  }

  private static @Nullable Signer signer(ReserveEntry.@Nullable Builder entry, long millis) {
    return entry != null && entry.hasSigner() && isLiving(entry, millis) ? entry.getSigner() : null;
  }

  /** A holder renews after a tenth of its reserve, so one that has used up a quarter is silent. */
  private static boolean isLiving(ReserveEntry.Builder entry, long millis) {
    return entry.getFloor() != DEPARTED
        && entry.getLeftNanos() > TimeUnit.MILLISECONDS.toNanos(millis) / 4 * 3;
  }

  void save(RootState.Builder state) {
    entries.values().forEach(state::addReserves);
    state.setReserveClockNanos(clockNanos);
  }

  private static ReserveEntry.Builder lasting(ReserveEntry.Builder entry, long millis) {
    long nanos = Math.max(entry.getLeftNanos(), TimeUnit.MILLISECONDS.toNanos(millis));
    return entry.setLeftNanos(nanos).setEarlyTicks(EARLY_TICKS);
  }
}
