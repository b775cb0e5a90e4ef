package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a policy's text into rules, and rejects all that is wrong with the text by itself. */
final class PolicyParser {
  private static final List<Kind> KINDS = List.of(Kind.SERVICE, Kind.TOPIC, Kind.TABLE, Kind.SINK);
  private static final String IDENTIFIER =
      "\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*";
  private static final Pattern CLASSES =
      Pattern.compile(IDENTIFIER + "(\\." + IDENTIFIER + ")*(\\.\\*)?");

  private final List<Entry<Rule.Category>> categoryEntries;
  private final List<Entry<Rule.Place>> destinationEntries;
  private final List<Entry<Rule.Source>> sourceEntries;
  private final Map<Integer, String> consentByTag = new HashMap<>();
  private final Rules rules;
  private final Section<Rule.Purpose> purposes;
  private final Section<Rule.Category> categories;
  private final Section<Rule.Place> destinations;
  private final Section<Rule.Source> sources;
  private final Section<Rule.Release> declassifiers;

  static Rules parse(String text) {
    return whole(text, Rules.NONE).rules();
  }

  static PolicyParser whole(String text, Rules earlier) {
    return new PolicyParser(text, new Omissions<>(), new Omissions<>(), new Omissions<>(), earlier);
  }

  /** Reads each section after those whose names it uses, and shares those that are as they were. */
  PolicyParser(
      String text,
      Omissions<Rule.Category> omittedCategories,
      Omissions<Rule.Place> omittedDestinations,
      Omissions<Rule.Source> omittedSources,
      Rules earlier) {
    Yaml.Fields top = Yaml.parse(text).fields(Rules.NONE.byKey().keySet().toArray(String[]::new));
    purposes = purposes(top.required("purposes"));
    categoryEntries =
        omittedCategories.putBack(named(Optional.of(top.required("categories")), this::category));
    categories = section(categoryEntries, earlier.categories());
    sourceEntries = omittedSources.putBack(named(top.optional("sources"), this::source));
    sources = section(sourceEntries, earlier.sources());
    destinationEntries =
        omittedDestinations.putBack(
            named(Optional.of(top.required("destinations")), this::destination));
    destinations = section(destinationEntries, earlier.destinations());
    declassifiers =
        section(named(top.optional("declassifiers"), this::declassifier), earlier.declassifiers());
    rules =
        new Rules(
            purposes,
            categories,
            listed(top.optional("combinations"), this::combination),
            destinations,
            sources,
            declassifiers,
            listed(top.optional("never"), this::never),
            marked(top.optional("pure_functions"), PolicyParser::anyName, new Rule.Pure()),
            marked(top.optional("opt_outs"), this::categoryName, new Rule.OptOut()),
            marked(top.optional("heap_exempt"), PolicyParser::className, new Rule.Exempt()),
            Section.empty(),
            section(named(top.optional("consent"), this::consent), earlier.consent()),
            section(named(top.optional("subjects"), this::subject), earlier.subjects()));
    Namesakes.reject(rules);
  }

  Rules rules() {
    return rules;
  }

  List<Entry<Rule.Category>> categoryEntries() {
    return categories.sharing(categoryEntries);
  }

  List<Entry<Rule.Place>> destinationEntries() {
    return destinations.sharing(destinationEntries);
  }

  List<Entry<Rule.Source>> sourceEntries() {
    return sources.sharing(sourceEntries);
  }

  private static Section<Rule.Purpose> purposes(Yaml list) {
    var section = new Section.Builder<Rule.Purpose>();
    for (Yaml item : list.items()) {
      List<String> lineage = Names.lineage(valid(item.word(), item));
      if (lineage.size() > LabelFormat.MAX_PURPOSE_DEPTH) {
        throw item.error("a purpose has more than " + LabelFormat.MAX_PURPOSE_DEPTH + " parts");
      }
      lineage.forEach(name -> section.put(name, new Rule.Purpose(false), item.line()));
    }
    return section.build();
  }

  /** A list of bare names, which all have the same rule. */
  private static <R extends Rule> Section<R> marked(
      Optional<Yaml> list, Function<Yaml, String> name, R rule) {
    var section = new Section.Builder<R>();
    for (Yaml item : list.map(Yaml::items).orElse(List.of())) {
      section.put(name.apply(item), rule, item.line());
    }
    return section.build();
  }

  private Rule.Category category(String name, Yaml value) {
    valid(name, value);
    Yaml.Fields fields = value.fields("owner", "allow", "deny", "retired");
    Function<Yaml, String> purposeOrAll =
        item -> item.word().equals(Names.STAR) ? Names.STAR : purposeName(item);
    return new Rule.Category(
        anyName(fields.required("owner")),
        fields.optional("allow").map(list -> names(list, purposeOrAll)).orElse(null),
        names(fields, "deny", this::purposeName),
        fields.flag("retired"));
  }

  private Rule.Source source(String name, Yaml value) {
    String starless = RequestSources.isOne(name) ? name.replace(Names.STAR, "_") : name;
    valid(name, starless, value);
    valid(name, Qualifier.bare(starless), value);
    if (value.isList()) {
      return new Rule.Source(names(value, this::categoryName), null);
    }
    Yaml.Fields fields = value.fields("categories", "purposes", "absent");
    return new Rule.Source(
        names(fields.required("categories"), this::categoryName),
        fields.optional("purposes").map(list -> names(list, this::purposeName)).orElse(null),
        fields.flag("absent"));
  }

  private Rule.Place destination(String name, Yaml value) {
    if (Qualifier.bare(name).equals(Names.STAR)) {
      throw value.error("a destination's name may end in *, but not be only that");
    }
    // The final star stands for the rest of a name, so "ads.*" has no empty part.
    valid(
        name, name.endsWith(Names.STAR) ? name.substring(0, name.length() - 1) + "_" : name, value);
    Yaml.Fields fields =
        value.fields(
            "kind",
            "carrier",
            "purposes",
            "compacted",
            "stateless",
            "emptied",
            "one_label",
            "observe",
            "no_agent");
    Kind kind = kind(fields.required("kind"));
    var place =
        new Rule.Place(
            kind,
            names(fields, "purposes", this::purposeName),
            fields.flag("compacted"),
            fields.flag("stateless"),
            fields.optional("emptied").map(Yaml::count).orElse(0),
            fields.flag("one_label"),
            fields.flag("observe"),
            // That name is the engine's, which cannot run under the agent.
            fields
                .optional("no_agent")
                .map(Yaml::flag)
                .orElse(kind == Kind.SERVICE && name.equals("trino")));
    Qualifier qualifier = Qualifier.of(name);
    if (!qualifier.equals(Qualifier.NONE) && qualifier.kind() != place.kind()) {
      throw value.error(
          "the name of a " + place.kind() + " cannot start with " + Names.quote(qualifier.text()));
    }
    if (fields.flag("carrier") != place.carrier()) {
      throw value.error(
          Names.quote(name) + " needs either 'carrier: true' or some purposes, and not both");
    }
    if (place.carrier() && place.kind() == Kind.SINK) {
      throw value.error(Names.quote(name) + " is a sink, where labels end, so not a carrier");
    }
    if (place.compacted()
        && (place.kind() != Kind.TOPIC
            || Qualifier.spellings(name).stream().allMatch(each -> sources.position(each) < 0))) {
      throw value.error(
          Names.quote(name) + " is compacted, so it must be a topic with a label in 'sources'");
    }
    if ((place.stateless() || (place.emptied() > 0 && !place.kind().isStore()))
        && !place.mayBePeer()) {
      throw value.error(
          Names.quote(name)
              + " is stateless or emptied, so it must be a sink or a service with purposes");
    }
    if (place.oneLabel() && place.kind() != Kind.SERVICE) {
      throw value.error(Names.quote(name) + " has 'one_label', so it must be a service");
    }
    if (place.noAgent() && place.kind() != Kind.SERVICE) {
      throw value.error(Names.quote(name) + " has 'no_agent', so it must be a service");
    }
    return place;
  }

  private Rule.Consent consent(String purpose, Yaml value) {
    if (purposes.position(purpose) < 0) {
      throw value.error(Names.unknown("purpose", purpose, purposes.names()));
    }
    String twin = consentByTag.put(Consent.tag(purpose), purpose);
    if (twin != null) {
      throw value.error("labels cannot tell " + purpose + " from " + twin + "; rename one");
    }
    return ConsentParser.parse(value);
  }

  private Rule.Subject subject(String name, Yaml value) {
    String bare = Qualifier.bare(name);
    if (Rules.entryFor(destinations, name).isEmpty()
        && declassifiers.find(name).isEmpty()
        && Stream.concat(destinations.names().stream(), sources.names().stream())
            .map(Qualifier::bare)
            .noneMatch(known -> Names.standsFor(bare, known))) {
      throw value.error(Names.unknown("store or source", name, destinations.names()));
    }
    return new Rule.Subject(
        anyName(value.isWord() ? value : value.fields("member").required("member")));
  }

  private Rule.Release declassifier(String name, Yaml value) {
    valid(name, value);
    Yaml.Fields fields = value.fields("by", "remove", "add", "approved_by");
    var release =
        new Rule.Release(
            names(fields, "by", this::serviceName),
            names(fields, "remove", this::categoryName),
            names(fields, "add", this::categoryName),
            names(fields, "approved_by", PolicyParser::anyName));
    for (String category : release.remove()) {
      String owner = categories.find(category).orElseThrow().owner();
      if (!release.approvedBy().contains(owner)) {
        throw fields
            .optional("approved_by")
            .orElse(value)
            .error(
                "%s removes %s, so 'approved_by' must name its owner %s"
                    .formatted(Names.quote(name), category, Names.quote(owner)));
      }
    }
    return release;
  }

  private Map.Entry<String, Rule.Combination> combination(Yaml value) {
    Yaml.Fields fields = value.fields("all_of", "deny");
    var rule =
        new Rule.Combination(
            names(fields.required("all_of"), this::categoryName),
            names(fields.required("deny"), this::purposeName));
    if (rule.allOf().isEmpty()) {
      throw value.error("'all_of' needs at least one category");
    }
    return Map.entry(String.join("+", rule.allOf()), rule);
  }

  private Map.Entry<String, Rule.Never> never(Yaml value) {
    Yaml.Fields fields = value.fields("category", "reaches", "except");
    var rule =
        new Rule.Never(
            categoryName(fields.required("category")),
            names(fields.required("reaches"), this::purposeName),
            names(fields, "except", this::passageName));
    if (rule.reaches().isEmpty()) {
      throw value.error("'reaches' needs at least one purpose");
    }
    return Map.entry(rule.category(), rule);
  }

  private static <R extends Rule> List<Entry<R>> named(
      Optional<Yaml> mapping, BiFunction<String, Yaml, R> read) {
    List<Entry<R>> entries = new ArrayList<>();
    mapping
        .map(Yaml::entries)
        .orElse(Map.of())
        .forEach(
            (name, value) ->
                entries.add(
                    new Entry<>(name, read.apply(name, value), value.line(), value.column())));
    return entries;
  }

  private static <R extends Rule> Section<R> section(List<Entry<R>> entries, Section<R> earlier) {
    if (!entries.isEmpty() && earlier.holds(entries)) {
      return earlier.startingAt(entries.get(0).line());
    }
    var builder = new Section.Builder<R>();
    entries.forEach(entry -> builder.put(entry.name(), entry.rule(), entry.line()));
    Section<R> section = builder.build();
    if (section.size() < entries.size()) {
      throw new PolicyException(0, "a name is also among the lines that were left out");
    }
    return section;
  }

  /** Listed rules are named by their categories, with a number added where those repeat. */
  private static <R extends Rule> Section<R> listed(
      Optional<Yaml> list, Function<Yaml, Map.Entry<String, R>> read) {
    var section = new Section.Builder<R>();
    Map<String, Integer> uses = new HashMap<>();
    for (Yaml item : list.map(Yaml::items).orElse(List.of())) {
      Map.Entry<String, R> rule = read.apply(item);
      String stem = rule.getKey().substring(0, Math.min(rule.getKey().length(), Names.MAX_LENGTH));
      int use = uses.merge(stem, 1, Integer::sum);
      // No category has a star in its name, so a numbered name cannot replace another rule.
      section.put(use == 1 ? stem : stem + Names.STAR + use, rule.getValue(), item.line());
    }
    return section.build();
  }

  private static List<String> names(Yaml.Fields fields, String key, Function<Yaml, String> read) {
    return fields.optional(key).map(list -> names(list, read)).orElse(List.of());
  }

  private static List<String> names(Yaml list, Function<Yaml, String> read) {
    var names = new TreeSet<String>();
    list.items().forEach(item -> names.add(read.apply(item)));
    return List.copyOf(names);
  }

  private String purposeName(Yaml item) {
    return known("purpose", item, purposes);
  }

  private String categoryName(Yaml item) {
    return known("category", item, categories);
  }

  private String passageName(Yaml item) {
    Rule.Place place = destinations.find(item.word()).orElse(null);
    if (place == null || declassifiers.position(item.word()) >= 0) {
      return known("declassifier", item, declassifiers);
    }
    if (!place.stateless() && !place.observe()) {
      throw item.error(
          Names.quote(item.word())
              + " neither observes nor is stateless, so take it out of 'except'");
    }
    return item.word();
  }

  private String serviceName(Yaml item) {
    String name = anyName(item);
    Predicate<String> isService =
        entry -> destinations.find(entry).orElseThrow().kind() == Kind.SERVICE;
    if (Rules.entryFor(destinations, name).filter(isService).isEmpty()) {
      List<String> services = destinations.names().stream().filter(isService).toList();
      throw item.error(Names.unknown("service", name, services));
    }
    return name;
  }

  private static String className(Yaml item) {
    String name = item.word();
    if (name.length() > Names.MAX_LENGTH || !CLASSES.matcher(name).matches()) {
      throw item.error(
          Names.quote(name) + " is neither a class's full name nor a package followed by .*");
    }
    return name;
  }

  private static Kind kind(Yaml item) {
    for (Kind kind : KINDS) {
      if (kind.toString().equals(item.word())) {
        return kind;
      }
    }
    throw item.error(
        Names.unknown("kind", item.word(), KINDS.stream().map(Kind::toString).toList()));
  }

  private static String known(String what, Yaml item, Section<?> section) {
    int position = section.position(item.word());
    if (position < 0) {
      throw item.error(Names.unknown(what, item.word(), section.names()));
    }
    return section.names().get(position);
  }

  private static String anyName(Yaml item) {
    return valid(item.word(), item);
  }

  private static String valid(String name, Yaml where) {
    return valid(name, name, where);
  }

  private static String valid(String name, String checkedAs, Yaml where) {
    Optional<String> flaw = Names.flaw(checkedAs);
    if (flaw.isPresent()) {
      throw where.error("the name " + Names.quote(name) + " " + flaw.get());
    }
    return name;
  }
}
