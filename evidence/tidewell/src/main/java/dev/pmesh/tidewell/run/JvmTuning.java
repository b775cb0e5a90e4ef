package dev.pmesh.tidewell.run;

import dev.pmesh.control.NodeJvm;
import dev.pmesh.stores.Launch;
import java.util.ArrayList;
import java.util.List;

/**
 * Options for every JVM of a run, alike on both sides, that keep a JVM's youth out of its waits.
 */
final class JvmTuning {
  private static final List<String> ALWAYS =
      List.of(
          // Else loading one more class can start a full collection, minutes into the run.
          "-XX:MetaspaceSize=256m",
          // Else each of the first 15 collections copies all that the start left behind.
          "-XX:MaxTenuringThreshold=1",
          // Its samples take stack traces, and their wrappers undo compiled code now and then.
          "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
          // With eight, nearly every message wakes a thread of its own.
          "-Dio.grpc.netty.shaded.io.netty.eventLoopThreads=2");

  private static final List<String> WITH_ROOM =
      List.of(
          "-XX:+UseTransparentHugePages",
          // A service that gets 25 calls a second would still be compiling after several minutes.
          "-XX:CompileThresholdScaling=0.25");

  private JvmTuning() {}

  /**
   * Adds the options to a launch, if it is a JVM's.
   *
   * @param room whether the machine has cores and memory to spare
   */
  static Launch apply(Launch launch, boolean room) {
    List<String> command = new ArrayList<>(launch.command());
    if (command.get(0).endsWith("/java")) {
      command.addAll(1, ALWAYS);
      // It leaves a third of the compiling. See journal/jit-compilers.md.
      command.addAll(1, NodeJvm.SHALLOW_INLINING);
      command.addAll(1, room ? WITH_ROOM : List.of());
    }
    return new Launch(launch.name(), command, launch.dir());
  }
}
