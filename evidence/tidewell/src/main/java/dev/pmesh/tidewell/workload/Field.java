package dev.pmesh.tidewell.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A JSON value that knows its path in the file, so that every complaint can name it. */
record Field(JsonNode json, String path) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,49}");

  Field get(String key) {
    if (present() && !json.isObject()) {
      throw error("expected an object");
    }
    return new Field(json.path(key), path.isEmpty() ? key : path + "." + key);
  }

  /** Part of this value's text, under the same path. */
  Field withText(String text) {
    return new Field(TextNode.valueOf(text), path);
  }

  boolean present() {
    return !json.isMissingNode() && !json.isNull();
  }

  /** The elements of a list. An absent list is empty. */
  List<Field> items() {
    if (present() && !json.isArray()) {
      throw error("expected a list");
    }
    List<Field> items = new ArrayList<>();
    for (JsonNode item : json) {
      items.add(new Field(item, path + "[" + items.size() + "]"));
    }
    return items;
  }

  <T> List<T> list(Function<Field, T> reader) {
    return items().stream().map(reader).toList();
  }

  /** The entries of an object, in file order. An absent object is empty. */
  Map<String, Field> entries() {
    if (present() && !json.isObject()) {
      throw error("expected an object");
    }
    Map<String, Field> entries = new LinkedHashMap<>();
    json.fieldNames().forEachRemaining(key -> entries.put(checkedName(key), get(key)));
    return entries;
  }

  Field first() {
    return pair().get(0);
  }

  Field second() {
    return pair().get(1);
  }

  private List<Field> pair() {
    List<Field> items = items();
    if (items.size() != 2) {
      throw error("expected a list of two values");
    }
    return items;
  }

  String text() {
    if (!json.isTextual()) {
      throw error(present() ? "expected text, found " + json : "is missing");
    }
    return json.textValue();
  }

  String name() {
    return checkedName(text());
  }

  private String checkedName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw error("'" + name + "' is not a name: use up to 50 letters, digits, '_', '.' or '-'");
    }
    return name;
  }

  /** This name, which must be one of those declared. */
  String among(Collection<String> declared, String what) {
    String name = text();
    if (!declared.contains(name)) {
      String known = declared.stream().limit(12).collect(Collectors.joining(", "));
      throw error(
          "unknown %s '%s' (known: %s%s)"
              .formatted(what, name, known, declared.size() > 12 ? ", ..." : ""));
    }
    return name;
  }

  <E extends Enum<E>> E constant(Class<E> type, String what) {
    List<String> names =
        Arrays.stream(type.getEnumConstants()).map(e -> e.name().toLowerCase(Locale.ROOT)).toList();
    return type.getEnumConstants()[names.indexOf(among(names, what))];
  }

  double number(double min, double max) {
    if (!json.isNumber()) {
      throw error(present() ? "expected a number, found " + json : "is missing");
    }
    double value = json.doubleValue();
    if (value < min || value > max) {
      throw error(
          String.format(Locale.ROOT, "%s is outside %s to %s", json, plain(min), plain(max)));
    }
    return value;
  }

  private static String plain(double bound) {
    return bound == Math.rint(bound) ? Long.toString((long) bound) : Double.toString(bound);
  }

  double number(double min, double max, double absent) {
    return present() ? number(min, max) : absent;
  }

  int whole(int min, int max) {
    double value = number(min, max);
    if (value != Math.rint(value)) {
      throw error("expected a whole number, found " + json);
    }
    return (int) value;
  }

  int whole(int min, int max, int absent) {
    return present() ? whole(min, max) : absent;
  }

  boolean flag() {
    if (present() && !json.isBoolean()) {
      throw error("expected true or false, found " + json);
    }
    return json.asBoolean();
  }

  WorkloadException error(String cause) {
    return new WorkloadException(path.isEmpty() ? cause : path + ": " + cause);
  }
}
