package dev.pmesh.simulation.designs;

import dev.pmesh.simulation.designs.Design.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * 1,800 enforcers in three availability zones under one design, with four editions a second. It has
 * none of the production code, and Raft is only a delay. Times are in milliseconds.
 */
final class Fleet {
  static final int MACHINES = 150;
  static final int TERM = 4000;
  private static final int RENEWAL = 1000;
  private static final int RESERVE = 90_000;
  private static final int SLICE = 3000;
  private static final int SILENCE = 1000;

  /** A machine. Two reach each other if both are up and on one side. */
  static final class Host {
    final int zone;
    final boolean starved;
    boolean up = true;
    boolean reachesControl = true;
    int side;

    Host(int zone, boolean starved) {
      this.zone = zone;
      this.starved = starved;
    }
  }

  private static final class Warden {
    final Host host;
    int edition;
    long leaseEnd = TERM;

    Warden(Host host) {
      this.host = host;
    }
  }

  /** What the log has of one reserve. */
  private static final class Reserve {
    final List<Enforcer> panel;
    final Set<Enforcer> confirmed = new HashSet<>();
    long end;
    boolean annulled;

    Reserve(List<Enforcer> panel, long end) {
      this.panel = panel;
      this.end = end;
    }
  }

  private static final class Enforcer {
    final Host host;
    final List<Warden> wardens = new ArrayList<>();
    final Map<Enforcer, Long> signatures = new HashMap<>();
    int edition;
    long grantEnd = TERM;
    long usableUntil = TERM;
    long lapsedAt = Long.MAX_VALUE;
    Reserve held;
    long heldEnd;

    // As a signer.
    final Map<Reserve, Long> signedUntil = new HashMap<>();
    final Set<Reserve> refuses = new HashSet<>();
    final Map<Integer, Long> signedForEdition = new HashMap<>();

    // What the control plane knows of it.
    final List<Reserve> logged = new ArrayList<>();
    int reported;
    int clearAsSigner;
    int grantedEdition;
    long grantedUntil = TERM;
    long olderGrantsEnd;

    Enforcer(Host host) {
      this.host = host;
    }
  }

  private record Event(long at, long order, Runnable action) {}

  final Random random;
  final List<Host> machines = new ArrayList<>();
  final List<Host> roots = new ArrayList<>();
  final List<Host> wardenHosts = new ArrayList<>();
  long slowestFence;

  private final Design design;
  private final List<Warden> wardens = new ArrayList<>();
  private final List<Enforcer> enforcers = new ArrayList<>();
  private final List<Long> askedAt = new ArrayList<>(List.of(0L));
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private Host leader;
  private boolean electing;
  private long now;
  private long order;
  private int committed;
  private int acknowledged;

  Fleet(Design design, long seed) {
    this.design = design;
    random = new Random(seed);
    for (int i = 0; i < 5; i++) {
      roots.add(new Host(i % 3, false));
    }
    leader = roots.get(random.nextInt(5));
    for (int i = 0; i < 9; i++) {
      wardenHosts.add(new Host(i % 3, false));
      wardens.add(new Warden(wardenHosts.get(i)));
    }
    for (int m = 0; m < MACHINES; m++) {
      machines.add(new Host(m % 3, random.nextInt(12) == 0));
      for (int i = 0; i < 12; i++) {
        Enforcer enforcer = new Enforcer(machines.get(m));
        int cell = random.nextInt(3) * 3;
        enforcer.wardens.addAll(wardens.subList(cell, cell + 3));
        Collections.shuffle(enforcer.wardens, random);
        enforcers.add(enforcer);
      }
    }
    List<Integer> hosts = List.of();
    for (int i = 0; i < enforcers.size(); i++) {
      Enforcer enforcer = enforcers.get(i);
      hosts = design.byMachine() && i % 12 > 0 ? hosts : panelMachines(enforcer.host.zone);
      int slot = i % 12;
      enforcer.heldEnd = RESERVE - random.nextInt(9000);
      enforcer.held =
          new Reserve(
              hosts.stream().map(m -> enforcers.get(m * 12 + slot)).toList(), enforcer.heldEnd);
      enforcer.logged.add(enforcer.held);
      every(RENEWAL, () -> renew(enforcer));
      every(500, () -> draw(enforcer));
    }
    wardens.forEach(warden -> every(250, () -> renew(warden)));
    every(250, () -> askedAt.add(now));
    every(20, this::lead);
  }

  /** In turns from each of the other zones. */
  private List<Integer> panelMachines(int zone) {
    Set<Integer> chosen = new HashSet<>();
    while (chosen.size() < design.panel()) {
      chosen.add(random.nextInt(MACHINES / 3) * 3 + (zone + 1 + chosen.size() % 2) % 3);
    }
    return List.copyOf(chosen);
  }

  void after(long delay, Runnable action) {
    events.add(new Event(now + delay, order++, action));
  }

  private void every(int period, Runnable action) {
    after(random.nextInt(period), () -> repeat(period, action));
  }

  private void repeat(int period, Runnable action) {
    action.run();
    after(period, () -> repeat(period, action));
  }

  void run(long millis, BooleanSupplier enough) {
    long end = now + millis;
    while (events.element().at() <= end && !enough.getAsBoolean()) {
      Event next = events.remove();
      now = next.at();
      next.action().run();
    }
  }

  /** Whether the newest edition that was asked for so long ago is acknowledged. */
  boolean hasFenced(long time) {
    return askedAt.get(acknowledged) > time;
  }

  long now() {
    return now;
  }

  /** The share of the enforcers that are up whose work has stopped at any time. */
  double stopped() {
    List<Enforcer> up = enforcers.stream().filter(each -> each.host.up).toList();
    return (double)
            up.stream().filter(each -> Math.min(each.lapsedAt, each.usableUntil) < now).count()
        / up.size();
  }

  private static boolean reach(Host a, Host b) {
    return a.up && b.up && a.side == b.side;
  }

  private void send(Host from, Host to, Runnable arrival) {
    if (reach(from, to)) {
      int delay = 2 + random.nextInt(40) + (from.starved || to.starved ? random.nextInt(300) : 0);
      after(delay, () -> runOn(to, arrival));
    }
  }

  private static void runOn(Host host, Runnable action) {
    if (host.up) {
      action.run();
    }
  }

  private boolean leads() {
    return roots.stream().filter(root -> reach(root, leader)).count() >= 3;
  }

  /** The two wardens that it is linked to, and the third in place of one that is gone. */
  private List<Warden> linked(Enforcer enforcer) {
    return enforcer.wardens.stream()
        .filter(warden -> enforcer.host.reachesControl && reach(enforcer.host, warden.host))
        .limit(2)
        .toList();
  }

  private void toLog(Enforcer from, Runnable action) {
    for (Warden warden : linked(from)) {
      if (reach(warden.host, leader)) {
        send(from.host, warden.host, () -> send(warden.host, leader, () -> commit(action)));
        return;
      }
    }
  }

  private void commit(Runnable action) {
    if (leads()) {
      action.run();
    }
  }

  private void fromLog(Enforcer to, Runnable arrival) {
    for (Warden warden : linked(to)) {
      if (reach(warden.host, leader)) {
        send(leader, warden.host, () -> send(warden.host, to.host, arrival));
        return;
      }
    }
  }

  private void renew(Warden warden) {
    if (reach(warden.host, leader) && leads() && warden.edition == committed) {
      warden.leaseEnd = now + (design.kind() == Kind.CELLS ? RESERVE : TERM);
    }
  }

  private void lead() {
    if (!leads()) {
      elect();
      return;
    }
    if (committed < askedAt.size() - 1) {
      int edition = committed = askedAt.size() - 1;
      wardens.forEach(warden -> send(leader, warden.host, () -> hear(warden, edition)));
    }
    // An enforcer may be silent on a later edition than the one that is waited for.
    int overdue = Math.min(committed, askedAt.size() - 2 - SILENCE / 250);
    if (design.kind() == Kind.ANNUL && overdue > acknowledged) {
      isClear(overdue);
    }
    while (acknowledged < committed && isClear(acknowledged + 1)) {
      acknowledged++;
      slowestFence = Math.max(slowestFence, now - askedAt.get(acknowledged));
      enforcers.forEach(this::judge);
    }
  }

  private void elect() {
    if (!electing) {
      electing = true;
      after(
          500 + random.nextInt(500),
          () -> {
            electing = false;
            for (int i = 0; i < roots.size() && !leads(); i++) {
              leader = roots.get(i);
            }
          });
    }
  }

  private void hear(Warden warden, int edition) {
    warden.edition = Math.max(warden.edition, edition);
    renew(warden);
    for (Enforcer enforcer : enforcers) {
      if (enforcer.wardens.contains(warden) && linked(enforcer).contains(warden)) {
        send(warden.host, enforcer.host, () -> install(enforcer, edition));
      }
    }
  }

  private void install(Enforcer enforcer, int edition) {
    if (edition > enforcer.edition) {
      enforcer.edition = edition;
      report(enforcer);
    }
  }

  private void report(Enforcer enforcer) {
    int edition = enforcer.edition;
    enforcer.signedForEdition.values().removeIf(end -> end <= now);
    int clear = enforcer.signedForEdition.keySet().stream().reduce(edition, Math::min);
    toLog(
        enforcer,
        () -> {
          enforcer.reported = Math.max(enforcer.reported, edition);
          enforcer.clearAsSigner = Math.max(enforcer.clearAsSigner, clear);
        });
  }

  private void renew(Enforcer enforcer) {
    List<Warden> granting = linked(enforcer).stream().filter(one -> one.leaseEnd > now).toList();
    if (granting.size() >= (design.kind() == Kind.CELLS ? 2 : 1)) {
      long lease =
          design.kind() == Kind.CELLS
              ? granting.stream().mapToLong(one -> one.leaseEnd).min().orElseThrow()
              : granting.stream().mapToLong(one -> one.leaseEnd).max().orElseThrow();
      long end = Math.min(now + TERM, lease);
      int edition = granting.stream().mapToInt(one -> one.edition).max().orElseThrow();
      if (edition > enforcer.grantedEdition) {
        enforcer.olderGrantsEnd = enforcer.grantedUntil;
        enforcer.grantedEdition = edition;
      }
      enforcer.grantedUntil = Math.max(enforcer.grantedUntil, end);
      send(
          granting.get(0).host,
          enforcer.host,
          () -> {
            install(enforcer, edition);
            enforcer.grantEnd = Math.max(enforcer.grantEnd, end);
            extend(enforcer, end);
          });
    }
    report(enforcer);
    if (design.kind() != Kind.CELLS && enforcer.heldEnd - now < RESERVE - 9000) {
      renewReserve(enforcer);
    }
  }

  private void renewReserve(Enforcer enforcer) {
    long sent = now;
    int edition = enforcer.edition;
    toLog(
        enforcer,
        () -> {
          if (edition < acknowledged) {
            return;
          }
          Reserve last = enforcer.logged.get(enforcer.logged.size() - 1);
          Reserve next = last.annulled ? new Reserve(last.panel, 0) : last;
          if (last.annulled) {
            enforcer.logged.add(next);
          }
          next.end = now + RESERVE;
          fromLog(
              enforcer,
              () -> {
                if (enforcer.held != next) {
                  enforcer.signatures.clear();
                }
                enforcer.held = next;
                enforcer.heldEnd = sent + RESERVE;
              });
        });
  }

  /** It turns to its reserve while half of its grant is left. */
  private void draw(Enforcer enforcer) {
    if (design.kind() == Kind.ALONE && enforcer.host.up) {
      extend(enforcer, Math.min(enforcer.heldEnd, now + TERM));
    } else if (enforcer.usableUntil - now < TERM / 2) {
      Reserve reserve = enforcer.held;
      long end = Math.min(enforcer.heldEnd, now + SLICE);
      int edition = enforcer.edition;
      for (Enforcer signer : end > now ? reserve.panel : List.<Enforcer>of()) {
        send(enforcer.host, signer.host, () -> sign(signer, enforcer, reserve, edition, end));
      }
    }
  }

  private void sign(Enforcer signer, Enforcer asker, Reserve reserve, int edition, long end) {
    if (signer.refuses.contains(reserve)
        || (design.kind() == Kind.NO_NEWER && signer.edition > edition)) {
      return;
    }
    int floor = design.kind() == Kind.GOSSIP ? Math.max(edition, signer.edition) : edition;
    signer.signedUntil.put(reserve, now + SLICE);
    signer.signedForEdition.put(floor, now + SLICE);
    send(
        signer.host,
        asker.host,
        () -> {
          install(asker, floor);
          if (asker.held == reserve) {
            asker.signatures.merge(signer, end, Math::max);
            asker.signatures.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(design.quorum() - 1)
                .findFirst()
                .ifPresent(until -> extend(asker, until));
          }
        });
  }

  private void extend(Enforcer enforcer, long until) {
    if (enforcer.usableUntil < now) {
      enforcer.lapsedAt = Math.min(enforcer.lapsedAt, enforcer.usableUntil);
    }
    enforcer.usableUntil = Math.max(enforcer.usableUntil, until);
    judge(enforcer);
  }

  private void judge(Enforcer enforcer) {
    if (enforcer.edition < acknowledged && enforcer.usableUntil > now) {
      throw new AssertionError(design + " lets an enforcer use an edition that is fenced");
    }
  }

  private boolean isClear(int edition) {
    boolean clear = wardensAreClear(edition);
    for (Enforcer enforcer : enforcers) {
      if (enforcer.reported < edition) {
        long granted =
            enforcer.grantedEdition < edition ? enforcer.grantedUntil : enforcer.olderGrantsEnd;
        clear &= granted <= now;
        for (Reserve reserve : design.kind() == Kind.CELLS ? List.<Reserve>of() : enforcer.logged) {
          clear &= reserve.end <= now || isStopped(enforcer, reserve, edition);
        }
      }
    }
    return clear;
  }

  private boolean wardensAreClear(int edition) {
    for (int cell = 0; cell < wardens.size(); cell += 3) {
      long behind =
          wardens.subList(cell, cell + 3).stream()
              .filter(warden -> warden.edition < edition && warden.leaseEnd > now)
              .count();
      if (behind > (design.kind() == Kind.CELLS ? 1 : 0)) {
        return false;
      }
    }
    return true;
  }

  private boolean isStopped(Enforcer holder, Reserve reserve, int edition) {
    if (design.kind() != Kind.ANNUL) {
      return design.signs()
          && reserve.panel.stream().filter(signer -> signer.clearAsSigner >= edition).count()
              >= design.blocking();
    }
    if (!reserve.annulled && now - askedAt.get(edition) > SILENCE) {
      reserve.annulled = true;
      fromLog(holder, () -> renewReserve(holder));
      reserve.panel.forEach(signer -> tell(signer, reserve));
    }
    return reserve.confirmed.size() >= design.blocking();
  }

  private void tell(Enforcer signer, Reserve reserve) {
    if (!reserve.confirmed.contains(signer) && reserve.end > now && leads()) {
      fromLog(
          signer,
          () -> {
            signer.refuses.add(reserve);
            after(
                Math.max(0, signer.signedUntil.getOrDefault(reserve, 0L) - now),
                () -> toLog(signer, () -> reserve.confirmed.add(signer)));
          });
      after(RENEWAL, () -> tell(signer, reserve));
    }
  }
}
