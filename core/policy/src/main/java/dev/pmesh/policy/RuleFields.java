package dev.pmesh.policy;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rules as keys with lists of words: the one shape that is stored, sent and shown. */
final class RuleFields {
  private final Map<String, List<String>> fields;

  RuleFields(Map<String, List<String>> fields) {
    this.fields = fields;
  }

  static Map<String, List<String>> of(Rule rule) {
    var out = new RuleFields(new LinkedHashMap<>());
    if (rule instanceof Rule.Purpose purpose) {
      out.flag("retired", purpose.retired());
    } else if (rule instanceof Rule.Category category) {
      out.put("owner", List.of(category.owner()));
      out.put("allow", category.allow());
      out.putIfAny("deny", category.deny());
      out.flag("retired", category.retired());
    } else if (rule instanceof Rule.Combination combination) {
      out.put("all_of", combination.allOf());
      out.put("deny", combination.deny());
    } else if (rule instanceof Rule.Place place) {
      out.put("kind", List.of(place.kind().toString()));
      out.flag("carrier", place.carrier());
      out.putIfAny("purposes", place.purposes());
      out.flag("compacted", place.compacted());
      out.flag("stateless", place.stateless());
      out.put("emptied", place.emptied() == 0 ? null : List.of(String.valueOf(place.emptied())));
      out.flag("one_label", place.oneLabel());
      out.flag("observe", place.observe());
      out.flag("no_agent", place.noAgent());
    } else if (rule instanceof Rule.Source source) {
      out.put("categories", source.categories());
      out.put("purposes", source.purposes());
      out.flag("absent", source.absent());
    } else if (rule instanceof Rule.Release release) {
      out.put("by", release.by());
      out.put("remove", release.remove());
      out.putIfAny("add", release.add());
      out.put("approved_by", release.approvedBy());
    } else if (rule instanceof Rule.Never never) {
      out.put("category", List.of(never.category()));
      out.put("reaches", never.reaches());
      out.putIfAny("except", never.except());
    } else if (rule instanceof Rule.Consent consent) {
      out.put("default", List.of(consent.optIn() ? ConsentParser.OPT_IN : ConsentParser.OPT_OUT));
      out.put("max_age", List.of(consent.maxAgeSeconds() + "s"));
    } else if (rule instanceof Rule.Subject subject) {
      out.put("member", List.of(subject.by()));
    } else if (rule instanceof Rule.Outdated outdated) {
      out.put("since", List.of(String.valueOf(outdated.since())));
      out.put("services", outdated.services());
      out.fields.putAll(of(outdated.lacks()));
    }
    return out.fields;
  }

  /** The rule much as a policy file has it. */
  static String show(Rule rule) {
    return show(rule, UnaryOperator.identity());
  }

  /** The same, with each word spelt in some way. */
  static String show(Rule rule, UnaryOperator<String> spelling) {
    Set<String> single =
        Set.of(
            "owner",
            "kind",
            "category",
            "retired",
            "carrier",
            "compacted",
            "stateless",
            "emptied",
            "one_label",
            "observe",
            "no_agent",
            "default",
            "max_age",
            "member",
            "absent");
    return of(rule).entrySet().stream()
        .map(
            e -> {
              List<String> words = e.getValue().stream().map(spelling).toList();
              return e.getKey() + ": " + (single.contains(e.getKey()) ? words.get(0) : words);
            })
        .collect(Collectors.joining(", ", "{", "}"));
  }

  Rule.Purpose purpose() {
    return new Rule.Purpose(fields.containsKey("retired"));
  }

  Rule.Category category() {
    return new Rule.Category(
        word("owner"), fields.get("allow"), list("deny"), fields.containsKey("retired"));
  }

  Rule.Combination combination() {
    return new Rule.Combination(list("all_of"), list("deny"));
  }

  Rule.Place place() {
    Kind kind = Kind.valueOf(word("kind").toUpperCase(Locale.ROOT));
    return new Rule.Place(
        kind,
        list("purposes"),
        fields.containsKey("compacted"),
        fields.containsKey("stateless"),
        fields.containsKey("emptied") ? Integer.parseInt(word("emptied")) : 0,
        fields.containsKey("one_label"),
        fields.containsKey("observe"),
        fields.containsKey("no_agent"));
  }

  Rule.Source source() {
    return new Rule.Source(
        list("categories"), fields.get("purposes"), fields.containsKey("absent"));
  }

  Rule.Release release() {
    return new Rule.Release(list("by"), list("remove"), list("add"), list("approved_by"));
  }

  Rule.Never never() {
    return new Rule.Never(word("category"), list("reaches"), list("except"));
  }

  Rule.Consent consent() {
    return new Rule.Consent(
        word("default").equals(ConsentParser.OPT_IN),
        Long.parseLong(word("max_age").replace("s", "")));
  }

  Rule.Subject subject() {
    return new Rule.Subject(word("member"));
  }

  Rule.Outdated outdated() {
    return new Rule.Outdated(Long.parseLong(word("since")), list("services"), source());
  }

  private List<String> list(String key) {
    return fields.getOrDefault(key, List.of());
  }

  private String word(String key) {
    return list(key).get(0);
  }

  private void put(String key, @Nullable List<String> words) {
    if (words != null) {
      fields.put(key, words);
    }
  }

  private void putIfAny(String key, List<String> words) {
    put(key, words.isEmpty() ? null : words);
  }

  private void flag(String key, boolean set) {
    put(key, set ? List.of("true") : null);
  }
}
