package dev.pmesh.promisecheck.run;

import dev.pmesh.promisecheck.client.Site;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Rules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults of a run. Every machine draws the same ones from the seed, and does its own share. */
final class Timeline {
  /** Times are in microseconds, from the start of the run. */
  record Step(long at, String target, Action action, long lasts) {}

  /** The second at which all wardens are first frozen. */
  static final int WARDENS_FREEZE = 5;

  private final List<Step> steps = new ArrayList<>();
  private final Layout layout;
  private final Random random;
  private final Options options;
  private double now;

  private Timeline(Options options, Layout layout) {
    this.options = options;
    this.layout = layout;
    random = new Random(options.seed);
  }

  static List<Step> draw(Options options, Layout layout) {
    Timeline timeline = new Timeline(options, layout);
    boolean disks = options.faults == Options.Faults.ALL;
    if (options.faults == Options.Faults.OUTAGES) {
      timeline.lane(2, 7, timeline::outage);
    } else if (options.faults == Options.Faults.OVERLOAD) {
      timeline.lane(
          20, 1, kind -> timeline.each(layout.wardens(), 0, Action.STARVE, Site.SURGE) + 20);
    } else if (options.faults == Options.Faults.BLACKOUTS) {
      timeline.lane(20, 3, timeline::blackout);
    } else if (options.faults == Options.Faults.STORES) {
      timeline.lane(10, 3, timeline::stores);
    } else if (options.faults == Options.Faults.NODES) {
      timeline.nodes();
    } else if (options.faults.overlap()) {
      // Once on its own, since another fault can keep the admin from proposing anything meanwhile.
      timeline.now = WARDENS_FREEZE;
      int rest = WARDENS_FREEZE + timeline.wardensFrozen();
      if (options.faults == Options.Faults.RESTORES) {
        timeline.lane(rest + RootRestore.LOOSENS_BEFORE, 2, timeline::restore);
      } else {
        timeline.lane(rest, disks ? 12 : 7, timeline::control);
      }
      timeline.lane(rest, 7, timeline::service);
      if (options.faults == Options.Faults.CRASHES) {
        timeline.lane(rest, 1, kind -> timeline.each(layout.brokers(), 0, Action.KILL, 1) + 50);
        timeline.lane(rest, 1, kind -> timeline.each(Layout.DATABASES, 0, Action.KILL, 1) + 35);
      } else {
        timeline.lane(2, disks ? 5 : 3, timeline::broker);
        timeline.lane(2, disks ? 8 : 2, timeline::database);
      }
      timeline.lane(rest, 4, kind -> timeline.proxy(Rules.ENGINE, kind));
      if (options.faults == Options.Faults.FULL_DISKS) {
        timeline.lane(rest, 3, timeline::fullDisks);
      } else if (options.faults == Options.Faults.CLOCKS) {
        // Just after the wardens freeze, a lease counted on the wall clock would outlast its term.
        timeline.now = WARDENS_FREEZE + 0.2;
        timeline.each(timeline.clocks(Layout.CLIENTS), 0, Action.CLOCK_STEP, 8);
        timeline.lane(rest, 3, timeline::clockSteps);
      }
    }
    if (options.sidecars && options.faults.overlap()) {
      // Drawn last, so that a seed's other faults are the same with and without them.
      Rules.SIDECARS.forEach(
          name -> timeline.lane(WARDENS_FREEZE + 10, 4, kind -> timeline.proxy(name, kind)));
    }
    if (options.upgrades()) {
      timeline.upgrades();
    }
    timeline.steps.sort(Comparator.comparingLong(Step::at));
    return timeline.steps;
  }

  /** The times of an action, each once however many processes it hits. */
  static List<Long> times(List<Step> steps, Action action, long start) {
    return steps.stream()
        .filter(step -> step.action() == action)
        .map(step -> start + step.at())
        .distinct()
        .toList();
  }

  /**
   * Goes through the kinds of an episode in shuffled rounds. Each says how many seconds it needs.
   */
  private void lane(int from, int kinds, IntUnaryOperator episode) {
    List<Integer> round = new ArrayList<>(IntStream.range(0, kinds).boxed().toList());
    for (now = from; ; ) {
      Collections.shuffle(round, random);
      for (int kind : round) {
        int before = steps.size();
        now += episode.applyAsInt(kind) + random.nextDouble();
        if (now > options.seconds) {
          steps.subList(before, steps.size()).clear();
          return;
        }
      }
    }
  }

  /** Enforcers keep their leases but hear of no change: the best chance for an early answer. */
  private int wardensFrozen() {
    return each(layout.wardens(), 0, Action.PAUSE, 7) + 3;
  }

  private int control(int kind) {
    List<String> roots = shuffled(layout.roots());
    String warden = shuffled(layout.wardens()).get(0);
    return switch (kind) {
      case 0 -> add(0, roots.get(0), Action.KILL, 1) + 6;
      case 1 -> add(0, warden, Action.KILL, 1) + 6;
      case 2 -> each(roots.subList(0, roots.size() / 2), 0, Action.PAUSE, 8) + 2;
      case 3 -> add(0, warden, Action.PAUSE, 8) + 2;
      case 4 -> each(layout.wardens(), 0, Action.KILL, 0) + 16;
      case 5 -> each(layout.control(), 8, Action.STOP, 0) + 8;
      case 6 -> wardensFrozen();
      case 7 -> add(0, roots.get(0), Action.OLD_DISK, 1) + 9;
      case 8 -> add(0, warden, Action.OLD_DISK, 1) + 12;
      case 9 -> add(0, warden, Action.EMPTY_DISK, 1) + 12;
      default -> {
        // The paused root misses changes, so the one that loses its disk was needed to keep them.
        add(0, roots.get(0), Action.PAUSE, 13);
        add(4, roots.get(1), kind == 10 ? Action.OLD_DISK : Action.EMPTY_DISK, 0);
        add(5, roots.get(2), Action.KILL, 11);
        yield 32;
      }
    };
  }

  private int service(int kind) {
    String any = shuffled(Rules.SERVICES).get(0);
    return switch (kind) {
      case 0, 1, 2, 3 -> add(0, Rules.SERVICES.get(kind), Action.PAUSE, 7) + 3;
      case 4 -> add(0, any, Action.PAUSE, 1) + 2;
      case 5 -> add(0, any, Action.KILL, 0) + 8;
      default -> each(shuffled(Rules.SERVICES), 3, Action.STOP, 0) + 8;
    };
  }

  private int broker(int kind) {
    String broker = shuffled(layout.brokers()).get(0);
    return switch (kind) {
      case 0 -> add(0, broker, Action.KILL, 1) + 20;
      case 1 -> add(0, broker, Action.PAUSE, 6) + 6;
      case 2 -> add(0, broker, Action.STOP, 0) + 22;
      default -> add(0, broker, kind == 3 ? Action.OLD_DISK : Action.EMPTY_DISK, 1) + 28;
    };
  }

  private int database(int kind) {
    List<String> copies = Layout.DATABASES;
    return switch (kind) {
      case 0 -> add(0, shuffled(copies).get(0), Action.KILL, 1) + 8;
      case 1 -> add(0, shuffled(copies).get(0), Action.PAUSE, 6) + 4;
      case 2 -> each(copies, 0, Action.FAILOVER, 0) + 18;
      case 3 -> {
        each(copies, 0, Action.SNAPSHOT, 0);
        copies.forEach(node -> add(3, node, Action.FAILOVER_TO_OLD_DISK, 0));
        yield 18;
      }
      case 6 -> each(copies, 0, Action.TWO_PRIMARIES, 10) + 18;
      case 7 -> {
        each(copies, 0, Action.SNAPSHOT, 0);
        copies.forEach(node -> add(3, node, Action.ROLL_BACK, 0));
        yield 24;
      }
      default -> {
        each(copies, 0, kind == 4 ? Action.BACKUP : Action.DUMP, 0);
        copies.forEach(node -> add(10, node, kind == 4 ? Action.RESTORE : Action.RESTORE_DUMP, 0));
        yield 34;
      }
    };
  }

  private int proxy(String name, int kind) {
    return switch (kind) {
      case 0 -> add(0, name, Action.PAUSE, 7) + 15;
      case 1 -> add(0, name, Action.PAUSE, 1) + 5;
      default -> add(0, name, kind == 2 ? Action.KILL : Action.STOP, 0) + 20;
    };
  }

  /** Fills the disks of one warden, of all but one, or of all. */
  private int fullDisks(int kind) {
    List<String> disks = shuffled(layout.wardens()).stream().map(AuditDisk::target).toList();
    int count = kind == 0 ? 1 : disks.size() - 2 + kind;
    return each(disks.subList(0, count), 0, Action.FULL_DISK, 8) + 12;
  }

  private int clockSteps(int kind) {
    List<String> all = shuffled(kind == 0 ? layout.control() : Layout.CLIENTS);
    return each(clocks(all.subList(0, 1 + random.nextInt(all.size()))), 0, Action.CLOCK_STEP, 5)
        + 7;
  }

  private List<String> clocks(List<String> processes) {
    return processes.stream().map(WallClock::target).toList();
  }

  /** In the second kind, no process outlives the roots that could tell them of a newer version. */
  private int restore(int kind) {
    each(layout.roots(), 0, Action.BACK_UP_ROOTS, 0);
    int after = RootRestore.RESTORED_AFTER;
    layout.roots().forEach(root -> add(after, root, Action.RESTORE_ROOTS, 2));
    if (kind == 1) {
      Stream.concat(layout.wardens().stream(), Layout.CLIENTS.stream())
          .forEach(other -> add(after, other, Action.KILL, 2));
    }
    return RootRestore.RESUMED_AFTER + 20 + RootRestore.LOOSENS_BEFORE;
  }

  /** In the changelog's order. */
  private void upgrades() {
    upgradeInTurn(shuffled(layout.control()), Upgrade.CONTROL_NODES, Upgrade.MIGRATE);
    // Together, since the stores serve the adapters of one release.
    upgradeInTurn(shuffled(Layout.CLIENTS), Upgrade.MIGRATE, Upgrade.MIGRATE);
    upgradeInTurn(shuffled(layout.brokers()), Upgrade.BROKERS, Upgrade.MOVED);
    now = options.seconds * Upgrade.KEEPERS;
    each(Layout.DATABASES, 0, Action.UPGRADE, 0);
  }

  private void upgradeInTurn(List<String> order, double from, double to) {
    for (int i = 0; i < order.size(); i++) {
      now = options.seconds * (from + (to - from) * i / order.size());
      add(0, order.get(i), Action.UPGRADE, 0);
    }
  }

  private int outage(int kind) {
    return switch (kind) {
      case 0, 1 -> add(0, shuffled(layout.roots()).get(0), Action.KILL, 6) + 10;
      case 2, 3 -> add(0, shuffled(layout.wardens()).get(0), Action.KILL, 6) + 10;
      case 4 -> add(0, Rules.ADS, Action.KILL, 1) + 22;
      case 5 -> add(0, Rules.ADS, Action.PAUSE, 8) + 8;
      default -> each(layout.control(), 0, Action.BLACKOUT, 8) + 22;
    };
  }

  private int stores(int kind) {
    if (kind == 0) {
      Stream.of(layout.control(), layout.brokers(), Layout.DATABASES, Layout.CLIENTS)
          .forEach(tier -> each(tier, 0, Action.KILL, 2));
      return 50;
    }
    if (kind == 1) {
      Layout.DATABASES.forEach(copy -> add(10, copy, Action.FAILOVER, 0));
      add(20, shuffled(layout.brokers()).get(0), Action.KILL, 1);
      return each(layout.control(), 0, Action.BLACKOUT, 60) + 20;
    }
    for (List<String> tier : List.of(shuffled(layout.brokers()), shuffled(Layout.DATABASES))) {
      add(0, tier.get(0), Action.KILL, 65);
      add(5, tier.get(1), Action.STOP, 0);
      add(30, tier.get(2), Action.STOP, 0);
    }
    return 85;
  }

  private void nodes() {
    now = 15;
    each(Layout.DATABASES, 0, Action.SLOW_DISK, 16);
    add(25, shuffled(layout.brokers()).get(0), Action.SLOW_DISK, 16);
    now += 50;
    now += each(shuffled(layout.brokers()), 20, Action.GROW, 0) + 20;
    now += add(0, layout.brokers().get(0), Action.REBALANCE, 20);
    each(layout.brokers(), 0, Action.KILL, 1);
    steps.removeIf(step -> step.at() > options.seconds * Event.SECOND);
  }

  private int blackout(int kind) {
    if (kind < 2) {
      return each(layout.control(), 0, kind == 0 ? Action.BLACKOUT : Action.PAUSE, 60) + 20;
    }
    List<String> roots = shuffled(layout.roots());
    add(5, roots.get(1), Action.STOP, 0);
    return add(0, roots.get(0), Action.KILL, 40) + 10;
  }

  private int each(List<String> targets, int gap, Action action, int lasts) {
    int end = 0;
    for (int i = 0; i < targets.size(); i++) {
      end = add(i * gap, targets.get(i), action, lasts);
    }
    return end;
  }

  private int add(int after, String target, Action action, int lasts) {
    steps.add(
        new Step((long) ((now + after) * Event.SECOND), target, action, lasts * Event.SECOND));
    return after + lasts;
  }

  private List<String> shuffled(List<String> names) {
    List<String> copy = new ArrayList<>(names);
    Collections.shuffle(copy, random);
    return copy;
  }
}
