package dev.pmesh.enforcer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The label that all work of a process carries. That is what its memory may lack because a source
 * gained it later, and with {@code one_label} or a class that lacks its barriers also all that the
 * process has held. It outlives the enforcer, as the data does.
 */
final class ProcessLabel {
  /** By CA file and service. */
  private static final Map<List<Object>, ProcessLabel> ALL = new ConcurrentHashMap<>();

  private static final Set<ProcessLabel> LIVE =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** The classes that need the heap's barriers and could not be given them. */
  private static final Set<String> UNWOVEN = ConcurrentHashMap.newKeySet();

  /** Stands among those once no class has any. No exemption can name it. */
  private static final String EVERY_CLASS = "every class";

  /** From then on, what all enforcers of this JVM have held, as they share one heap. */
  private static final AtomicReference<Label> HELD_BY_ANY = new AtomicReference<>(Label.PUBLIC);

  private final String service;
  private @Nullable Policy latest;
  private volatile long firstVersion;
  private volatile boolean oneLabel;
  private Runnable waiting = () -> {};
  private volatile Label floor = Label.PUBLIC;
  private Label everHeld = Label.PUBLIC;

  ProcessLabel(String service) {
    this.service = service;
    LIVE.add(this);
  }

  static void noteUnwoven(String className) {
    UNWOVEN.add(className);
    LIVE.forEach(process -> process.hold(Label.PUBLIC));
  }

  static ProcessLabel of(Credentials credentials) {
    String service = credentials.identity().name();
    return ALL.computeIfAbsent(
        List.of(credentials.caFile().toAbsolutePath().normalize(), service),
        first -> new ProcessLabel(service));
  }

  /** Call it before anything is checked under the policy. */
  synchronized void follow(Policy policy) {
    firstVersion = firstVersion == 0 ? policy.version() : Math.min(firstVersion, policy.version());
    Label lacked = policy.lackedBy(service, firstVersion);
    // For good: what the process has stored meanwhile has no label of its own.
    if (policy.destination(service).oneLabel()) {
      floor = floor.join(everHeld);
      oneLabel = true;
      whenOneLabel(waiting);
    }
    latest = policy;
    floor = floor.join(lacked);
    holdHere(requireNonNull(HELD_BY_ANY.get()));
  }

  /** Call it before any code can see the data. */
  void hold(Label label) {
    Label own = holdHere(label);
    if (UNWOVEN.contains(EVERY_CLASS)) {
      Label all = HELD_BY_ANY.accumulateAndGet(own, Label::join);
      LIVE.forEach(process -> process.holdHere(all));
    }
  }

  /** Gives all that this one has held. */
  private synchronized Label holdHere(Label label) {
    everHeld = everHeld.join(label);
    if (oneLabel) {
      floor = floor.join(label);
    } else if (isBlind() && !floor.covers(everHeld)) {
      floor = floor.join(everHeld);
    }
    return everHeld;
  }

  /** Whether some code may pass any data to any work unseen. */
  private boolean isBlind() {
    Policy policy = latest;
    return !UNWOVEN.isEmpty()
        && (policy == null || !UNWOVEN.stream().allMatch(policy::isHeapExempt));
  }

  synchronized void raise(Label label) {
    floor = floor.join(label);
  }

  /** The same object until it rises. */
  Label floor() {
    return floor;
  }

  /** It replaces any step that still waits. */
  synchronized void whenOneLabel(Runnable step) {
    waiting = oneLabel ? () -> {} : step;
    if (oneLabel) {
      step.run();
    }
  }

  boolean isOneLabel() {
    return oneLabel;
  }

  /** No data in this process was labelled by an older version, unless another one sent it. */
  long firstVersion() {
    return firstVersion;
  }
}
