package dev.pmesh.tidewell.run;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The CPU time of one JVM's JIT compilers, from Linux's /proc. Elsewhere it is always zero. */
final class CompilerThreads {
  private static final long OTHER_THREAD = -1;

  private final Path tasks;
  private Map<Path, Long> nanosByThread = new HashMap<>();

  CompilerThreads(ProcessHandle process) {
    this.tasks = tasksOf(process);
  }

  /** The folder that has one for each of the process's threads. */
  static Path tasksOf(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()), "task");
  }

  static boolean isCompiler(String threadName) {
    return threadName.contains(" CompilerThre");
  }

  static long cpuNanos(Path thread) throws IOException {
    return Long.parseLong(
        Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat"))).get(0));
  }

  /** Microseconds since the last call. A thread that ended loses at most that span's share. */
  long takeMicros() {
    Map<Path, Long> now = new HashMap<>();
    long used = 0;
    try {
      for (Path thread : MoreFiles.listFiles(tasks)) {
        long before = nanosByThread.getOrDefault(thread, 0L);
        long nanos = before == OTHER_THREAD ? OTHER_THREAD : nanos(thread);
        now.put(thread, nanos);
        used += Math.max(0, nanos - before);
      }
    } catch (IOException processEnded) {
      return 0;
    }
    nanosByThread = now;
    return used / 1000;
  }

  private static long nanos(Path thread) {
    try {
      return isCompiler(Files.readString(thread.resolve("comm"))) ? cpuNanos(thread) : OTHER_THREAD;
    } catch (IOException threadEnded) {
      return OTHER_THREAD;
    }
  }
}
