package dev.pmesh.tidewell.fault;

import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.Place;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.plan.Spot;
import dev.pmesh.tidewell.report.Share.Injection;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects the timeline's faults into this machine's processes, each at its time, and undoes them.
 */
public final class Faults {
  private static final Logger log = LoggerFactory.getLogger(Faults.class);
  private static final Executor OWN_THREAD = task -> new Thread(task).start();

  /** Every machine asks this long before any acts, so that all see the same leader. */
  private static final double ASK_AHEAD_SECONDS = 0.5;

  /** On a loaded fleet, to ask three copies can take seconds. */
  private static final double FLEET_ASKS_AHEAD_SECONDS = 3;

  private final Workload workload;
  private final Layout layout;
  private final Map<String, Node> nodes;
  private final Rig rig;
  private final Replicas replicas;
  private final Supplier<Optional<String>> leader;
  private final Consumer<String> progress;
  private final Collection<String> problems = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<Void>> running = new ArrayList<>();
  private final List<Course> courses;
  private long start;

  /** Takes this machine's processes by name, and a way to ask which root leads. */
  public Faults(
      Workload workload,
      Layout layout,
      Map<String, Node> nodes,
      Rig rig,
      Cluster cluster,
      Supplier<Optional<String>> leader,
      Consumer<String> progress) {
    this.workload = workload;
    this.layout = layout;
    this.nodes = nodes;
    this.rig = rig;
    this.replicas = new Replicas(cluster);
    this.leader = leader;
    this.progress = progress;
    this.courses = IntStream.range(0, layout.victims().size()).mapToObj(Course::new).toList();
  }

  public void schedule(long runStart) {
    start = runStart;
    rig.disks.settle();
    courses.forEach(Course::schedule);
  }

  /** Waits until every fault has been undone. */
  public List<Injection> await() {
    running.forEach(CompletableFuture::join);
    return courses.stream()
        .map(
            c ->
                new Injection(
                    c.fault.describe(),
                    List.copyOf(c.hit),
                    c.undoneAt.get(),
                    List.copyOf(c.notInjected)))
        .toList();
  }

  /** Faults that went wrong, such as a replica that could not be rebuilt. */
  public List<String> problems() {
    return List.copyOf(problems);
  }

  /** Sleeps until a second of the run. A fault that would outlast the run ends with it. */
  private void until(double second) {
    layout
        .plan()
        .clock()
        .sleepUntil(start + RunClock.micros(Math.min(second, workload.duration())));
  }

  /** One fault from beginning to end. */
  private final class Course {
    final Fault fault;
    final int index;
    final List<Spot> victims;
    final Collection<String> hit = new ConcurrentSkipListSet<>();
    final Collection<String> notInjected = new ConcurrentSkipListSet<>();

    /** Asked once for each shard, or a late asker would find the first victim's successor. */
    final Map<Integer, Place> primaries = new ConcurrentHashMap<>();

    final DoubleAccumulator undoneAt = new DoubleAccumulator(Math::max, 0);

    Course(int index) {
      this.index = index;
      this.fault = workload.timeline(Fault.class).get(index);
      this.victims = layout.victims().get(index);
    }

    void schedule() {
      if (victims.isEmpty() || fault.at() > workload.duration()) {
        notInjected.add(
            victims.isEmpty() ? "the run has no such process" : "the run ends before it");
        return;
      }
      CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
      for (Spot victim : victims) {
        if (nodes.containsKey(victim.name())) {
          boolean inTurn =
              fault.op() == Fault.Op.ROLLING_RESTART && fault.role() != Fault.Role.STORE;
          CompletableFuture<Void> after =
              inTurn ? previous : CompletableFuture.completedFuture(null);
          previous =
              after.thenRunAsync(() -> attempt(victim.name(), () -> strike(victim)), OWN_THREAD);
          running.add(previous);
        }
      }
    }

    private void strike(Spot victim) throws IOException {
      Strike strike = strikeAt(victim.name());
      if (fault.role() == Fault.Role.STORE
          && fault.op() == Fault.Op.RESTORE
          && !replicas.isFirst(victim)) {
        if (Strike.restoresShard(fault)) {
          until(fault.at());
          end(strike.wipe());
        }
        return;
      }
      if (fault.op() == Fault.Op.RESTORE) {
        until(fault.backupAt());
        strike.backUp();
      }
      if (!applies(victim)) {
        return;
      }
      until(timeOf(victim));
      Undo undo = strike.inject();
      hit.add(victim.name());
      progress.accept(fault.describe() + ": " + victim.name());
      end(undo);
    }

    private boolean applies(Spot victim) {
      if (fault.op() == Fault.Op.REWIND
          && layout.plan().rewinds().stream().noneMatch(r -> r.instance().equals(victim.name()))) {
        throw new CannotInject(victim.name() + " consumes nothing");
      }
      if (fault.role() == Fault.Role.STORE && fault.op() != Fault.Op.RESTORE) {
        Place place = Objects.requireNonNull(victim.place());
        return leads(
            victim,
            () ->
                place.equals(
                    primaries.computeIfAbsent(place.group(), shard -> replicas.primary(victim))));
      }
      if (fault.role() != Fault.Role.POLICY_LEADER) {
        return true;
      }
      return leads(
          victim,
          () ->
              leader
                  .get()
                  .orElseThrow(() -> new CannotInject("no root led"))
                  .equals(victim.name()));
    }

    /** Machines ask by themselves, so a late answer may name the successor of another's victim. */
    private boolean leads(Spot victim, BooleanSupplier ask) {
      boolean alone = layout.plan().hosts() == 1;
      until(timeOf(victim) - (alone ? ASK_AHEAD_SECONDS : FLEET_ASKS_AHEAD_SECONDS));
      boolean leads = ask.getAsBoolean();
      if (leads
          && !alone
          && layout.plan().clock().micros() > start + RunClock.micros(timeOf(victim))) {
        throw new CannotInject(
            "that " + victim.name() + " leads was known only after the fault's time");
      }
      return leads;
    }

    /** A rolling restart is spread over its time, with one turn for each shard. */
    private double timeOf(Spot victim) {
      if (fault.op() != Fault.Op.ROLLING_RESTART || fault.role() == Fault.Role.POLICY_LEADER) {
        return fault.at();
      }
      int atOnce = fault.role() == Fault.Role.STORE ? Shard.COPIES : 1;
      int first = victims.indexOf(victim) - victims.indexOf(victim) % atOnce;
      return fault.at() + fault.lasts() * first / victims.size();
    }

    private void end(Undo undo) throws IOException {
      until(fault.at() + fault.lasts());
      undo.run();
      undoneAt.accumulate((layout.plan().clock().micros() - start) / 1e6);
    }

    private Strike strikeAt(String name) {
      Node node = Objects.requireNonNull(nodes.get(name));
      return new Strike(
          fault, node, rig, replicas, rig.backups.resolve(index + "-" + name), notInjected::add);
    }

    private void attempt(String name, Undo action) {
      try {
        action.run();
      } catch (CannotInject e) {
        notInjected.add(String.valueOf(e.getMessage()));
      } catch (IOException | RuntimeException e) {
        log.error("{} went wrong at {}", fault.describe(), name, e);
        problems.add(fault.describe() + " went wrong at " + name + ": " + e);
      }
    }
  }
}
