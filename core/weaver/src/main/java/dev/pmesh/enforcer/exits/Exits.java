package dev.pmesh.enforcer.exits;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.deadlines.KernelTimer;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.files.Contents;
import dev.pmesh.weaver.files.Places;
import dev.pmesh.weaver.files.ReadAhead;
import dev.pmesh.weaver.files.StoredLabel;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The guard of every exit that has no adapter. {@link dev.pmesh.enforcer.Enforcer#connect} starts
 * it. Each such exit is a sink of the policy, named for what it is: {@code log:SERVICE}, {@code
 * net:HOST:PORT}, {@code port:PORT}, {@code file:PATH} or {@code process:COMMAND}.
 */
public final class Exits implements AutoCloseable {
  /** A thread may hold a stream's lock here, so a stalled audit must not hold it for long. */
  private static final long AUDIT_SECONDS = 2;

  /** A gate stays here after its enforcer has closed, as its zones may still hold data. */
  private static final Set<Gate> GUARDED =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private static volatile List<Gate> open = List.of();
  private static volatile boolean everOpened;

  /** Answers for data in no zone once every guard has closed, as in a shutdown hook. */
  private static volatile @Nullable Gate lastClosed;

  private final Gate gate;

  private Exits(Gate gate) {
    this.gate = gate;
  }

  /** Guards this process for an enforcer that was started without connecting, as in a test. */
  public static synchronized Exits guard(Gate gate) {
    if (!KernelTimer.AVAILABLE) {
      throw new IllegalStateException(
          "an enforcer needs 64-bit Linux: on this system a frozen process could write after a"
              + " tightening, and files would keep no labels. Run the service in a Linux container");
    }
    // Loading a class makes exceptions, whose advice looks for the zone.
    Custody unused = Custody.current();
    StoredLabel.load();
    ReadAhead.follow();
    GUARDED.add(gate);
    Places.prepare(gate);
    open = ImmutableList.<Gate>builder().addAll(open).add(gate).build();
    everOpened = true;
    return new Exits(gate);
  }

  /** From then on, whatever may hold data is refused, as no policy is left to allow it. */
  @Override
  public void close() {
    synchronized (Exits.class) {
      if (open.contains(gate)) {
        lastClosed = gate;
        open = open.stream().filter(other -> other != gate).toList();
      }
    }
  }

  /** For an enforcer that starts: data in no zone is no longer taken for a closed one's. */
  public static void forgetClosed() {
    lastClosed = null;
  }

  /** Whether any enforcer guards the process now. */
  public static boolean anyOpen() {
    return !open.isEmpty();
  }

  /** The gates of the enforcers that guard the process now, the newest last. */
  public static List<Gate> gates() {
    return open;
  }

  /** The newest of the {@link #gates}, or else the last that closed. */
  public static @Nullable Gate lastGate() {
    List<Gate> gates = open;
    return gates.isEmpty() ? lastClosed : gates.get(gates.size() - 1);
  }

  static boolean guards(Gate gate) {
    // The weak set is too many loads away for each write.
    return gate == lastGate() || GUARDED.contains(gate);
  }

  public static boolean everGuarded() {
    return everOpened;
  }

  /** This thread's zone, if its exits are guarded. */
  public static @Nullable Zone zone() {
    Zone zone = everOpened ? Zone.find().orElse(null) : null;
    return zone != null && guards(zone.gate()) ? zone : null;
  }

  /**
   * This thread's zone, if its exits are guarded and it holds data that is not public. A task that
   * was given such data in no zone gets one that stands for it.
   */
  public static @Nullable Zone holder() {
    Label label = everOpened ? Custody.current().label() : Label.PUBLIC;
    if (isPublic(label)) {
      return null;
    }
    return Zone.find().isPresent() ? zone() : standIn(label, "a task in no zone");
  }

  /**
   * For a thread in no zone, a zone with all that it may hold, if that is more than it was given.
   */
  public static @Nullable Zone formerHolder() {
    Gate gate = lastGate();
    if (gate == null || Zone.find().isPresent()) {
      return null;
    }
    Label past = Custody.ofPast().join(gate.floor());
    if (isPublic(past)) {
      return null;
    }
    Label given = Custody.current().label();
    return given.covers(past)
        ? null
        : standIn(given.join(past), "an earlier request on this thread");
  }

  static @Nullable Zone standIn(Label label, String origin) {
    Gate gate = lastGate();
    return gate == null || (open.isEmpty() && isLauncher()) ? null : gate.open(label, origin, null);
  }

  /**
   * Whether a test runner or Spring Boot has this thread back from the application. They share only
   * the first thread with it, so no other needs a look at its stack.
   */
  public static boolean isLauncher() {
    String thread = Thread.currentThread().getName();
    return (thread.equals("main") || thread.equals("Test worker"))
        && !Callers.includeTheApplication();
  }

  /**
   * The zone whose data may be in what this thread writes to a file or prints. Variables outlive
   * their scopes, so in no zone that is all that the thread has held.
   */
  public static @Nullable Zone writer() {
    Zone former = formerHolder();
    return former != null && !isLauncher() ? former : holder();
  }

  /** As {@link #writer}, unless an adapter has checked what the thread writes. */
  public static @Nullable Zone uncheckedWriter() {
    return everOpened && Pass.current() == null ? writer() : null;
  }

  /** As {@link #uncheckedWriter()}, for a thread that also passes on a file with this label. */
  public static @Nullable Zone uncheckedWriter(Label held) {
    Zone zone = uncheckedWriter();
    return isPublic(held)
        ? zone
        : standIn(zone == null ? held : held.join(zone.label()), Contents.ORIGIN);
  }

  /** As {@link #holder}, unless an adapter has checked what the thread writes. */
  public static @Nullable Zone unchecked() {
    Zone zone = holder();
    return zone != null && Pass.current() == null ? zone : null;
  }

  /** Counts public data that needs no check, since its source may gain a category. */
  public static void countPublic(Gate gate, String sink) {
    Target target = gate.target(sink);
    gate.countPublic(target.under(gate.lastPolicy()).known() ? inItsRole(target) : target);
  }

  public static boolean isPublic(Label label) {
    return Label.PUBLIC.covers(label);
  }

  /** The policy's entry for an exit. A prefix that is shorter than the exit's scheme is none. */
  public static Optional<String> entry(Policy policy, String exit) {
    String scheme = exit.substring(0, exit.indexOf(':') + 1);
    return policy.rules().entryFor(exit).filter(entry -> entry.startsWith(scheme));
  }

  /**
   * The sink that stands for an unlisted exit if the service only observes: a file's is its folder.
   */
  public static Optional<String> observed(Gate gate, String exit) {
    int folder = exit.startsWith("file:") ? exit.lastIndexOf('/') : -1;
    return gate.observes()
        ? Optional.of(folder < 0 ? exit : exit.substring(0, folder + 1) + "*")
        : Optional.empty();
  }

  /** Starts a resting hand-over, or throws the outcome of its denial. */
  public static HandOver rest(Zone zone, String sink) {
    return admitted(
        HandOver.resting(zone.gate(), zone, zone.label(), target(zone, sink), HandOver::close));
  }

  /** Starts a hand-over that closing its channel aborts, or throws the outcome of its denial. */
  public static HandOver begin(Zone zone, String sink, Closeable channel) {
    return begin(zone, sink, null, channel);
  }

  /** The same for a peer that was reached at this address, if that is known. */
  public static HandOver begin(
      Zone zone, String sink, @Nullable String address, Closeable channel) {
    Target target = target(zone, sink);
    return admitted(
        HandOver.begin(
            zone.gate(),
            zone,
            zone.label(),
            address == null ? target : target.asPeerAt(address),
            stuck -> shut(channel)));
  }

  /** A prefix of tables or topics can match an exit's name by chance, and must not open it. */
  private static Target target(Zone zone, String sink) {
    Gate gate = zone.gate();
    Target target = gate.target(sink);
    Destination destination = target.under(gate.policy());
    if (destination.known() && destination.kind() != Kind.SINK) {
      throw outcome(gate.reject(gate.self().name(), sink, "an exit must be a sink", zone.id()));
    }
    return inItsRole(target);
  }

  /** A file keeps its own label. Whatever else can answer has that of all that it was sent. */
  private static Target inItsRole(Target exit) {
    return exit.name().startsWith("file:") || exit.name().startsWith("log:") ? exit : exit.asPeer();
  }

  private static HandOver admitted(HandOver handOver) {
    Denial denial = handOver.denial();
    if (denial != null) {
      throw outcome(denial);
    }
    return handOver;
  }

  public static FlowException outcome(Denial denial) {
    if (EventLoops.includeThisThread() && !denial.settled().isDone()) {
      return new RefusedException(
          RefusedException.Reason.NO_AUDIT,
          "an event loop does not wait for one, so look for this request's block in the audit");
    }
    try {
      return requireNonNull(
          Uninterruptibles.getUninterruptibly(denial.settled(), AUDIT_SECONDS, TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException e) {
      return new RefusedException(RefusedException.Reason.NO_AUDIT);
    }
  }

  /** Bytes that were denied may still be in a buffer, which another thread could flush. */
  public static void shut(Closeable channel) {
    try {
      channel.close();
    } catch (IOException closedAllTheSame) {
      // The caller reports the denial, which says more.
    }
  }

  /** How to list an exit, for the message of an error. */
  public static String listing(String exit) {
    return "list it in the policy's destinations: \"" + exit + "\": {kind: sink, purposes: [...]}";
  }
}
