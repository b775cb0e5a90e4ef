package dev.pmesh.tidewell.fault;

import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps a run's firewall rules and mounts from the rest of the machine. They end with the run. */
public final class Namespaces {
  private Namespaces() {}

  /**
   * The wrapper that gives a run the namespaces that its faults need, as far as it may have them.
   *
   * @param loopback whether the run can do without the machine's network
   */
  public static List<String> wrapper(Workload workload, boolean loopback) {
    List<String> wanted = new ArrayList<>();
    if (loopback && (workload.roundTripMillis() > 0 || has(workload, Network.OPS))) {
      wanted.add("--net");
    }
    if (has(workload, Disks.OPS)) {
      wanted.add("--mount");
    }
    wanted.removeIf(flag -> !granted(flag));
    if (!wanted.isEmpty()) {
      wanted.add(0, "unshare");
    }
    return wanted;
  }

  /** A new network namespace starts with its loopback off. */
  public static void switchOnLoopback() {
    if (isOwn("net")) {
      Tool.run("ip", "link", "set", "lo", "up");
    }
  }

  /** Whether this process has a namespace of this kind that its parent is not in. */
  static boolean isOwn(String kind) {
    long parent = ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(1L);
    try {
      return !Files.readSymbolicLink(Path.of("/proc/self/ns", kind))
          .equals(Files.readSymbolicLink(Path.of("/proc/" + parent + "/ns", kind)));
    } catch (IOException notLinux) {
      return false;
    }
  }

  private static boolean has(Workload workload, Set<Fault.Op> ops) {
    return workload.timeline(Fault.class).stream().anyMatch(fault -> ops.contains(fault.op()));
  }

  private static boolean granted(String flag) {
    try {
      if (flag.equals("--net")) {
        Tool.run("unshare", flag, "ip", "link", "set", "lo", "up");
      } else {
        Tool.run("unshare", flag, "true");
      }
      return true;
    } catch (CannotInject refused) {
      return false;
    }
  }
}
