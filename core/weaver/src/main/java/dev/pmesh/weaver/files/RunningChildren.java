package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.deadlines.Rounds;
import dev.pmesh.weaver.deadlines.Watchdog;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/**
 * Checks the {@linkplain LocalExit#ofUnreadOutput unread output} of each child again under each new
 * policy, and kills a child that could not be started now. The first sender of a new category to a
 * command waits out a notice, which is far longer than a round.
 */
final class RunningChildren {
  /** Each with the version that it was last checked under. */
  private static final Map<Child, Long> WATCHED = new ConcurrentHashMap<>();

  private static final Rounds ROUNDS = new Rounds(Duration.ofMillis(100), RunningChildren::round);

  static {
    Watchdog.ROUNDS.execute(ROUNDS);
  }

  private record Child(Gate gate, LocalExit exit, Process process) {}

  private RunningChildren() {}

  static void watch(Gate gate, LocalExit exit, Process process, long checkedUnder) {
    WATCHED.put(new Child(gate, exit, process), checkedUnder);
    ROUNDS.want();
  }

  private static boolean round() {
    WATCHED.keySet().removeIf(child -> !Exits.gates().contains(child.gate));
    WATCHED.forEach(RunningChildren::look);
    return !WATCHED.isEmpty();
  }

  /** One that ends while there is no lease stays, so that its files get the next policy's label. */
  private static void look(Child child, long checkedUnder) {
    boolean ended = !child.process.isAlive();
    if (child.gate.hasLostLease()) {
      if (!ended && !Exits.isPublic(child.exit.mayRemember(child.gate.lastPolicy()))) {
        kill(child, "its command remembers, and this process has no lease");
      }
      return;
    }
    long version = child.gate.lastPolicy().version();
    if (version != checkedUnder) {
      checkAgain(child);
      WATCHED.put(child, version);
    }
    if (ended) {
      WATCHED.remove(child);
    }
  }

  private static void checkAgain(Child child) {
    try {
      child.exit.checkUnreadOutput();
    } catch (IOException denied) {
      kill(child, String.valueOf(denied.getMessage()));
      try {
        child.exit.mayHaveGivenOut(child.exit.mayRemember(child.gate.lastPolicy()));
      } catch (IOException e) {
        LoggerFactory.getLogger(RunningChildren.class)
            .error("The output of the child process {} has no label", child.process.pid(), e);
      }
    }
  }

  private static void kill(Child child, String cause) {
    if (child.process.isAlive()) {
      var offspring = child.process.descendants().toList();
      child.exit.cutShort();
      offspring.forEach(ProcessHandle::destroyForcibly);
      LoggerFactory.getLogger(RunningChildren.class)
          .warn("Killed the child process {}: {}", child.process.pid(), cause);
    }
  }
}
