package dev.pmesh.tidewell.run;

import com.google.common.base.Splitter;
import dev.pmesh.tidewell.report.Measures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** How the whole machine's cores have spent their time, which tells a full one from a slow mesh. */
final class MachineLoad {
  private MachineLoad() {}

  /** Clock ticks since the boot, by the keys of {@link Measures.Load}. Empty outside Linux. */
  static Map<String, Long> read() {
    try {
      // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts, stolen.
      List<Long> ticks =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(Files.readAllLines(Path.of("/proc/stat")).get(0))
              .skip(1)
              .limit(8)
              .map(Long::valueOf)
              .toList();
      return Map.of(
          Measures.Load.ALL,
          ticks.stream().reduce(0L, Long::sum),
          Measures.Load.COMPUTING,
          ticks.get(0) + ticks.get(1),
          Measures.Load.KERNEL,
          ticks.get(2) + ticks.get(5) + ticks.get(6),
          Measures.Load.DISK,
          ticks.get(4),
          Measures.Load.IDLE,
          ticks.get(3) + ticks.get(4),
          Measures.Load.WITHHELD,
          ticks.get(7));
    } catch (IOException noProc) {
      return Map.of();
    }
  }
}
