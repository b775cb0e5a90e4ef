package dev.pmesh.tidewell.workload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The names that a file declares, and those that the run uses for them. The two differ where a real
 * policy would read a name otherwise: its dots make trees and columns, and it has one namespace for
 * services, tables, topics and sinks.
 */
final class Names {
  enum Kind {
    PURPOSE,
    CATEGORY,
    DECLASSIFIER,
    SERVICE,
    TABLE,
    TOPIC,
    SINK;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Kind, Map<String, String>> declared = new HashMap<>();
  private final Set<String> taken = new HashSet<>();

  String declare(Kind kind, String name) {
    return of(kind).computeIfAbsent(name, unused -> fresh(kind, name));
  }

  /** A name that nothing else of its namespace has. */
  String fresh(Kind kind, String name) {
    String namespace = kind.compareTo(Kind.SERVICE) < 0 ? kind.word() : "destination";
    String used = flat(name);
    while (!taken.add(namespace + ":" + used)) {
      used += "_" + kind.word();
    }
    return used;
  }

  static String flat(String name) {
    return name.replace('.', '_');
  }

  boolean knows(Kind kind, String name) {
    return of(kind).containsKey(name);
  }

  String resolve(Kind kind, Field field) {
    Map<String, String> names = of(kind);
    return names.getOrDefault(field.among(names.keySet(), kind.word()), "");
  }

  List<String> categories(Field list) {
    return list.list(item -> resolve(Kind.CATEGORY, item));
  }

  private Map<String, String> of(Kind kind) {
    return declared.computeIfAbsent(kind, unused -> new LinkedHashMap<>());
  }
}
