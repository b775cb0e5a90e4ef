package dev.pmesh.policy;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Fits a newly parsed file to the version before it: ids stay, and sources only grow. */
final class Succession {
  private final Rules before;
  private final Rules file;
  private final Section<Rule.Purpose> purposes;
  private final Section<Rule.Category> categories;
  private final Vocabulary vocabulary;

  Succession(Rules before, Rules file) {
    this.before = before;
    this.file = file;
    purposes = keepIds(before.purposes(), file.purposes(), old -> new Rule.Purpose(true));
    categories =
        keepIds(
            before.categories(),
            file.categories(),
            old -> new Rule.Category(old.owner(), old.allow(), old.deny(), true));
    requireAtMost(LabelFormat.MAX_PURPOSES, purposes, "purposes");
    requireAtMost(LabelFormat.MAX_CATEGORIES, categories, "categories");
    vocabulary = new Vocabulary(purposes, categories);
  }

  /** The next rules, if the file keeps all that the sources had. */
  Rules forward() {
    if (before.sources().saysTheSameAs(file.sources())) {
      return with(file.sources());
    }
    before
        .sources()
        .forEach(
            (name, old) -> {
              Optional<Rule.Source> now = file.sources().find(name);
              if (now.isEmpty()
                  || !(now.get().equals(old) || label(now.get()).covers(label(old)))) {
                throw new PolicyException(
                    file.sources().line(name),
                    "source %s must keep %s: a version may add to a source, never take away. If the name was a slip, keep it with 'absent: true'"
                        .formatted(Names.quote(name), old.text()));
              }
            });
    return with(file.sources());
  }

  /** The next rules, with what the sources had joined to the file's. */
  Rules back() {
    var sources = new Section.Builder<Rule.Source>();
    sources.putAll(file.sources());
    before
        .sources()
        .forEach(
            (name, old) -> {
              Label both = label(old).join(label(file.sources().find(name).orElse(old)));
              List<String> declared =
                  both.declared == null ? null : vocabulary.purposes(both.declared);
              var joined = new Rule.Source(vocabulary.categories(both), declared, old.absent());
              sources.put(name, joined, file.sources().line(name));
            });
    return with(sources.build());
  }

  /** The same rules, with more ids taken by retired entries that nobody owns. */
  static Rules burn(Rules rules, int categories, int purposes) {
    var more =
        rules.with(
            unnamed(rules.purposes(), purposes, new Rule.Purpose(true)),
            unnamed(rules.categories(), categories, new Rule.Category("", null, List.of(), true)),
            rules.sources(),
            rules.outdated());
    return new Succession(rules, more).forward();
  }

  private static <R extends Rule> Section<R> unnamed(Section<R> section, int count, R rule) {
    var longer = new Section.Builder<R>();
    longer.putAll(section);
    // No file can declare a name with a star, so these are never brought back.
    IntStream.range(0, count).forEach(i -> longer.put(Names.STAR + (section.size() + i), rule, 0));
    return longer.build();
  }

  private Rules with(Section<Rule.Source> sources) {
    return file.with(purposes, categories, sources, before.outdated());
  }

  private Label label(Rule.Source source) {
    return vocabulary.label(source.categories(), source.purposes());
  }

  private static <R extends Rule> Section<R> keepIds(
      Section<R> before, Section<R> file, Function<R, R> retire) {
    var merged = new Section.Builder<R>();
    before.forEach((name, rule) -> merged.put(name, retire.apply(rule), 0));
    merged.putAll(file);
    return merged.build();
  }

  private static void requireAtMost(int limit, Section<?> section, String what) {
    if (section.size() > limit) {
      throw new PolicyException(
          section.line(limit), "there are more than " + limit + " " + what + ", retired included");
    }
  }
}
