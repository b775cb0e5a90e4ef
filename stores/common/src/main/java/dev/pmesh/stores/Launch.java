package dev.pmesh.stores;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** How to start one node: its command, and the folder where it runs and keeps its log. */
public record Launch(String name, List<String> command, Path dir) {
  public Launch {
    command = List.copyOf(command);
    dir = dir.toAbsolutePath();
  }

  /** Where the node's standard output and error go. */
  public Path log() {
    return dir.resolve(name + ".log");
  }

  /** The same node, with one more argument. */
  public Launch with(String argument) {
    return new Launch(name, Stream.concat(command.stream(), Stream.of(argument)).toList(), dir);
  }

  /** The same node, started through a wrapper such as {@code env} that then becomes the node. */
  public Launch through(List<String> wrapper) {
    return new Launch(name, Stream.concat(wrapper.stream(), command.stream()).toList(), dir);
  }
}
