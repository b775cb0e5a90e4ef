package dev.pmesh.control;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** How a control node's JVM is started. The launcher has the same options. */
public final class NodeJvm {
  /**
   * A node that has just started otherwise keeps several cores compiling, when it is needed most.
   */
  public static final List<String> SHALLOW_INLINING =
      List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");

  private NodeJvm() {}

  /** For a node on this JVM's class path, whose folder exists when it starts. */
  public static List<String> options(Path folder) {
    return Stream.concat(SHALLOW_INLINING.stream(), ClassArchive.options(folder).stream()).toList();
  }
}
