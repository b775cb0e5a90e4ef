package dev.pmesh.policy;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A value in a policy's text. Asking it for the wrong shape is an error that names its line. */
final class Yaml {
  private final YamlNode node;
  private final String what;
  private final int line;
  private final int column;

  private Yaml(YamlNode node, String what, int line, int column) {
    this.column = column;
    this.node = node;
    this.what = what;
    this.line = line;
  }

  static Yaml parse(String text) {
    return of(YamlComposer.compose(text));
  }

  static Yaml of(YamlNode root) {
    return new Yaml(root, "the policy", root.line(), 0);
  }

  YamlNode node() {
    return node;
  }

  /** The line of its key, or its own if it has none. */
  int line() {
    return line;
  }

  /** The column of its key, or 0 if it has none. */
  int column() {
    return column;
  }

  PolicyException error(String problem) {
    return new PolicyException(line, problem);
  }

  boolean isList() {
    return node instanceof YamlNode.Sequence;
  }

  boolean isWord() {
    return node instanceof YamlNode.Scalar;
  }

  String word() {
    if (node instanceof YamlNode.Scalar scalar) {
      return scalar.text();
    }
    throw error(what + " must be a name");
  }

  boolean flag() {
    String word = node instanceof YamlNode.Scalar scalar ? scalar.text() : "";
    if (!word.equalsIgnoreCase("true") && !word.equalsIgnoreCase("false")) {
      throw error(what + " must be true or false");
    }
    return Boolean.parseBoolean(word);
  }

  int count() {
    if (node instanceof YamlNode.Scalar scalar && scalar.text().matches("[0-9]{1,9}")) {
      return Integer.parseInt(scalar.text());
    }
    throw error(what + " must be a whole number of up to nine digits");
  }

  List<Yaml> items() {
    if (!(node instanceof YamlNode.Sequence sequence)) {
      throw error(what + " must be a list");
    }
    String each = "each item of " + what;
    return sequence.items().stream().map(item -> new Yaml(item, each, item.line(), 0)).toList();
  }

  Map<String, Yaml> entries() {
    if (!(node instanceof YamlNode.Mapping mapping)) {
      throw error(what + " must be a mapping");
    }
    Map<String, Yaml> entries = new LinkedHashMap<>();
    List<YamlNode> nodes = mapping.keysAndValues();
    for (int i = 0; i < nodes.size(); i += 2) {
      int keyLine = nodes.get(i).line();
      String key = new Yaml(nodes.get(i), "a key", keyLine, 0).word();
      int keyColumn = ((YamlNode.Scalar) nodes.get(i)).column();
      Yaml first =
          entries.put(key, new Yaml(nodes.get(i + 1), "'" + key + "'", keyLine, keyColumn));
      if (first != null) {
        throw new PolicyException(
            keyLine, "duplicate key " + Names.quote(key) + ", first on line " + first.line);
      }
    }
    return entries;
  }

  /** This value as a mapping that may have only the given keys. */
  Fields fields(String... keys) {
    Map<String, Yaml> entries = entries();
    List<String> known = Arrays.asList(keys);
    entries.forEach(
        (key, value) -> {
          if (!known.contains(key)) {
            throw value.error(Names.unknown("key", key, known));
          }
        });
    return new Fields(this, entries);
  }

  record Fields(Yaml parent, Map<String, Yaml> entries) {
    Optional<Yaml> optional(String key) {
      return Optional.ofNullable(entries.get(key));
    }

    Yaml required(String key) {
      return optional(key).orElseThrow(() -> parent.error(parent.what + " needs '" + key + "'"));
    }

    boolean flag(String key) {
      return optional(key).map(Yaml::flag).orElse(false);
    }
  }
}
