package dev.pmesh.policy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Translates between the names of one policy version and the stable ids in labels. */
final class Vocabulary {
  private final Section<Rule.Category> categories;
  private final Map<String, String> pathsByName = new LinkedHashMap<>();
  private final Map<String, String> namesByPath = new HashMap<>();
  private final int categoryCount;

  Vocabulary(Section<Rule.Purpose> purposes, Section<Rule.Category> categories) {
    this.categories = categories;
    this.categoryCount = categories.size();
    for (String name : purposes.names()) {
      var path = new StringBuilder();
      Names.lineage(name).forEach(part -> path.append((char) purposes.position(part)));
      pathsByName.put(name, path.toString());
      namesByPath.put(path.toString(), name);
    }
  }

  boolean knows(Label label) {
    if (label.limit > categoryCount) {
      return false;
    }
    if (label.declared != null) {
      for (String path : label.declared.paths) {
        if (!namesByPath.containsKey(path)) {
          return false;
        }
      }
    }
    return true;
  }

  Label label(Collection<String> categoryNames, @Nullable Collection<String> purposeNames) {
    return new Label(
        ids(categoryNames).toLongArray(),
        purposeNames == null
            ? null
            : Declared.topmostOf(purposeNames.stream().map(this::path).toList()));
  }

  BitSet ids(Collection<String> categoryNames) {
    var ids = new BitSet();
    for (String name : categoryNames) {
      int id = categories.position(name);
      if (id < 0) {
        throw new UnknownNameException("category", name, categories.names());
      }
      ids.set(id);
    }
    return ids;
  }

  String path(String purpose) {
    String path = pathsByName.get(purpose);
    if (path == null) {
      throw new UnknownNameException("purpose", purpose, pathsByName.keySet());
    }
    return path;
  }

  List<String> categories(Label label) {
    return label
        .ids()
        .mapToObj(id -> id < categoryCount ? categories.names().get(id) : "#" + id)
        .sorted()
        .toList();
  }

  List<String> purposes(Declared declared) {
    return Arrays.stream(declared.paths)
        .map(path -> namesByPath.getOrDefault(path, "#" + (int) path.charAt(path.length() - 1)))
        .sorted()
        .toList();
  }
}
