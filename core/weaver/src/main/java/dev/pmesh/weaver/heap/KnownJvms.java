package dev.pmesh.weaver.heap;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.pmesh.weaver.runtime.DiagnosticCommands;
import java.lang.instrument.Instrumentation;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * The JVMs that have been tested to keep a {@linkplain Headers mark} through locks and collections.
 */
final class KnownJvms {
  private static final Set<Integer> RELEASES = Set.of(17, 21, 25);

  private static final Set<String> COLLECTORS =
      Set.of("-XX:+UseSerialGC", "-XX:+UseParallelGC", "-XX:+UseG1GC", "-XX:+UseZGC");

  /** Another compiler, or another way to lock. */
  private static final Pattern UNTESTED =
      Pattern.compile("-XX:(\\+(UseJVMCICompiler|UseHeavyMonitors|UseRTMLocking)|LockingMode=.*)");

  private KnownJvms() {}

  static void useHeadersIfTested(Instrumentation instrumentation) {
    String flags = DiagnosticCommands.run(instrumentation, "VM.flags").orElse("");
    if (Memory.LINKED.hasRoomForMarks()
        && isTested(Runtime.version().feature(), System.getProperty("os.arch"), flags)) {
      Memory.LINKED.watchKinds(Births.kinds());
      HeaderStamps.use();
    } else {
      LoggerFactory.getLogger(KnownJvms.class)
          .info(
              "This JVM's object headers cannot hold labels, or were not tested to, so code that"
                  + " fills arrays and collections is slower. docs/heap.md lists those that can.");
    }
  }

  static boolean isTested(int release, String processor, String flags) {
    List<String> each = Splitter.on(CharMatcher.whitespace()).splitToList(flags);
    return RELEASES.contains(release)
        && (processor.equals("amd64") || processor.equals("x86_64"))
        && each.stream().anyMatch(COLLECTORS::contains)
        && each.stream().noneMatch(UNTESTED.asMatchPredicate());
  }
}
