package dev.pmesh.policy;

import java.util.List;

/** A YAML value and its line. The library's own nodes take several times the memory. */
sealed interface YamlNode {
  int line();

  record Null(int line) implements YamlNode {}

  /** Always text, so that {@code no} and {@code 1.10} are names as written. */
  record Scalar(int line, int column, String text) implements YamlNode {}

  record Sequence(int line, List<YamlNode> items) implements YamlNode {}

  record Mapping(int line, List<YamlNode> keysAndValues) implements YamlNode {}
}
