package dev.pmesh.audit.copies;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the processes that may still hold data which left a source before it gained a category. A
 * cache, a queue or a running job is a copy like any other, but only its process's end removes it.
 */
final class Memory {
  private static final long STILL = Long.MAX_VALUE;

  private final ListMultimap<String, Life> lives;

  /** Whether an owner has agreed to take silent enforcers for dead. */
  private final boolean silentAreDead;

  /** For each service, when the last of its processes that may have had the data ended. */
  private final Map<String, Long> heldUntil = new HashMap<>();

  private final Queue<String> changed = new ArrayDeque<>();

  private Memory(List<Life> lives, boolean silentAreDead) {
    this.lives = Multimaps.index(lives, Life::service);
    this.silentAreDead = silentAreDead;
  }

  /**
   * The services that have such a process.
   *
   * @param version the one that added the category
   * @param reached the services that the data may have come to
   * @param carriers the flows by which an old process may have passed it to a restarted one
   */
  static Set<String> holders(
      List<Life> lives,
      long version,
      Set<String> reached,
      Collection<FlowCount> carriers,
      boolean silentAreDead) {
    Memory memory = new Memory(lives, silentAreDead);
    lives.stream()
        .filter(life -> reached.contains(life.service()) && life.firstVersion() < version)
        .forEach(memory::holds);
    SetMultimap<String, String> feeds = HashMultimap.create();
    for (FlowCount flow : carriers) {
      if (flow.outcome() == FlowCount.Outcome.ALLOWED && reached.contains(flow.destination())) {
        feeds.put(flow.source(), flow.destination());
      }
    }
    memory.spread(feeds);
    Set<String> holders = new TreeSet<>(memory.heldUntil.keySet());
    holders.removeIf(service -> memory.heldUntil.getOrDefault(service, 0L) != STILL);
    return holders;
  }

  private void spread(SetMultimap<String, String> feeds) {
    for (String from = changed.poll(); from != null; from = changed.poll()) {
      long until = heldUntil.getOrDefault(from, 0L);
      for (String to : feeds.get(from)) {
        lives.get(to).stream().filter(life -> life.beganMillis() < until).forEach(this::holds);
      }
    }
  }

  private void holds(Life life) {
    boolean over =
        life.state() == Life.State.STOPPED || (life.state() == Life.State.SILENT && silentAreDead);
    long end = over ? life.heardMillis() : STILL;
    if (end > heldUntil.getOrDefault(life.service(), Long.MIN_VALUE)) {
      heldUntil.put(life.service(), end);
      changed.add(life.service());
    }
  }
}
