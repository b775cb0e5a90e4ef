package dev.pmesh.stores;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Stops the children that still run when this JVM exits, also after Ctrl-C. */
final class Reaper {
  private static final Set<ProcessHandle> WATCHED = ConcurrentHashMap.newKeySet();
  private static volatile boolean exiting;

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Reaper::stopAll, "pmesh-reaper"));
  }

  private Reaper() {}

  static void watch(ProcessHandle child) {
    WATCHED.removeIf(process -> !process.isAlive());
    WATCHED.add(child);
    if (exiting) {
      ProcessTrees.kill(child);
    }
  }

  static void release(ProcessHandle child) {
    WATCHED.remove(child);
  }

  private static void stopAll() {
    exiting = true;
    ProcessTrees.stopAll(List.copyOf(WATCHED));
  }
}
