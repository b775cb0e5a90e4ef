package dev.pmesh.policy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of the policy, with the stable ids that it inherited. Safe to share by threads. */
public final class Policy {
  /** Version 0, which names nothing and so blocks everything. */
  public static final Policy EMPTY = new Policy(0, Rules.NONE, 0);

  /** The longest text that {@link #next} accepts, in characters. */
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  /** How many of the low bits of a {@link #meaning} are used. */
  public static final int MEANING_BITS = 23;

  private static final Rule.Place NOWHERE =
      new Rule.Place(Kind.UNKNOWN, List.of(), false, false, 0, false, false);

  private static final Rule.Place ANY_SERVICE =
      new Rule.Place(Kind.SERVICE, List.of(), false, false, 0, false, false);

  private final long version;
  private final Rules rules;
  private final long fingerprint;
  private final Vocabulary vocabulary;
  private final Masks masks;
  private final Catalog catalog;
  private final long edition;
  private final Choices choices;
  private final Consent consent;

  // Filled on first use. Their keys are the policy's own rules, which bounds them.

  private final Map<Rule.Source, Label> sourceLabels;
  private final Map<String, Declassifier> declassifiers;
  private final Meanings meanings;

  /** The version that this is an edition of. It keeps what is worked out on first use. */
  private final Policy compiled;

  /** The service whose trial sees the policy so, or null. */
  private final @Nullable String onTrial;

  private volatile @Nullable Label anything;

  private Policy(long version, Rules rules, long fingerprint) {
    this(version, rules, fingerprint, null);
  }

  Policy(long version, Rules rules, long fingerprint, @Nullable Policy base) {
    this.version = version;
    this.rules = rules;
    this.fingerprint = fingerprint;
    this.vocabulary = new Vocabulary(rules.purposes(), rules.categories());
    this.masks = new Masks(rules, vocabulary, base == null ? null : base.masks);
    this.catalog = Catalog.of(rules, base == null ? null : base.catalog);
    this.meanings = new Meanings(rules);
    this.sourceLabels = new ConcurrentHashMap<>();
    this.declassifiers = new ConcurrentHashMap<>();
    this.compiled = this;
    this.edition = version;
    this.choices = Choices.NONE;
    this.consent = Consent.UNUSED;
    this.onTrial = null;
  }

  private Policy(
      Policy compiled, long edition, Choices choices, Consent consent, @Nullable String onTrial) {
    this.onTrial = onTrial;
    this.version = compiled.version;
    this.rules = compiled.rules;
    this.fingerprint = compiled.fingerprint;
    this.vocabulary = compiled.vocabulary;
    this.masks = compiled.masks;
    this.catalog = compiled.catalog;
    this.meanings = compiled.meanings;
    this.sourceLabels = compiled.sourceLabels;
    this.declassifiers = compiled.declassifiers;
    this.compiled = compiled;
    this.edition = edition;
    this.choices = choices;
    this.consent = consent;
  }

  /**
   * This version in force, with the members' choices as they were committed. Only such a policy
   * judges {@link #consent}. If this one is in force already, it too goes by the newer choices.
   */
  public Policy inForce(long laterEdition, Choices newer) {
    if (consent.isUsed()) {
      consent.follow(newer);
      return new Policy(compiled, laterEdition, newer, consent, onTrial);
    }
    if (rules.consent().size() > 0) {
      return new Policy(compiled, laterEdition, newer, new Consent(rules, newer), onTrial);
    }
    return laterEdition == edition && newer == choices
        ? this
        : new Policy(compiled, laterEdition, newer, consent, onTrial);
  }

  /**
   * This version as a service's trial sees it. Its rules say the same, but every destination only
   * observes, listed or not. It has no encoding of its own, so it never reaches an enforcer.
   */
  public Policy onTrial(String service) {
    return new Policy(compiled, edition, choices, consent, service);
  }

  /** This version without the members' choices. It says where data may go if they consent. */
  public Policy compiled() {
    return compiled;
  }

  /**
   * Rises with each version and with each batch of choices, so a verdict may be kept for as long as
   * it stays. Leases and fences count by it. Until a member chooses, it is the version.
   */
  public long edition() {
    return edition;
  }

  /** Those of this edition. */
  public Choices choices() {
    return choices;
  }

  /** It is unused unless this policy is {@link #inForce}. */
  public Consent consent() {
    return consent;
  }

  /**
   * The version after this one, from a whole policy file. The same history of texts gives the same
   * ids and bytes on every machine. A category or purpose that the text leaves out is retired.
   *
   * @throws PolicyException if the text is invalid, breaks one of its own {@code never} assertions,
   *     or takes something away from a source
   */
  public Policy next(String yamlText) {
    return successor(new Succession(rules, PolicyParser.parse(yamlText)).forward());
  }

  /**
   * As {@link #next}, for going back to an earlier version's text: what has been added to sources
   * since then is kept, where {@code next} would reject the text.
   */
  public Policy rollBack(String earlierYamlText) {
    return successor(new Succession(rules, PolicyParser.parse(earlierYamlText)).back());
  }

  /**
   * The same rules at a later version, with ids set aside that lost versions may have given out. A
   * restored control plane uses it. No destination with purposes admits a label with such an id.
   *
   * @throws PolicyException if there are not that many ids left
   */
  public Policy skip(long laterVersion, int categories, int purposes) {
    if (laterVersion <= version) {
      throw new IllegalArgumentException(laterVersion + " is not later than " + this);
    }
    Rules burnt = Succession.burn(rules, categories, purposes);
    return new Policy(laterVersion, burnt, PolicyCodec.fingerprint(laterVersion, burnt));
  }

  /**
   * This version, which must not be in force yet, with the word that processes which are older may
   * hold data without a label that it has gained since.
   *
   * @param services those that the data may have reached, by what it lacks
   */
  public Policy outdating(Map<Label, List<String>> services) {
    if (services.isEmpty()) {
      return this;
    }
    var outdated = new Section.Builder<Rule.Outdated>();
    outdated.putAll(rules.outdated());
    int count = rules.outdated().size();
    for (Map.Entry<Label, List<String>> some : services.entrySet()) {
      var lacks = new Rule.Source(categories(some.getKey()), purposes(some.getKey()).orElse(null));
      List<String> names = some.getValue().stream().distinct().sorted().toList();
      outdated.put(String.valueOf(count++), new Rule.Outdated(version, names, lacks), 0);
    }
    Rules more =
        rules.with(rules.purposes(), rules.categories(), rules.sources(), outdated.build());
    return new Policy(version, more, PolicyCodec.fingerprint(version, more));
  }

  /** What the data in a service's process may lack, if the process began under that version. */
  public Label lackedBy(String service, long firstVersion) {
    return Label.joinAll(
        rules.outdated().rules().stream()
            .filter(rule -> firstVersion < rule.since() && rule.services().contains(service))
            .map(rule -> labelOf(rule.lacks()))
            .map(lacked -> lacked.equals(Label.PUBLIC) ? lacked.about(Subjects.UNKNOWN) : lacked)
            .toList());
  }

  Policy successor(Rules next) {
    Assertions.enforce(next);
    return new Policy(version + 1, next, PolicyCodec.fingerprint(version + 1, next), this);
  }

  /** Counts from 1. */
  public long version() {
    return version;
  }

  /** A hash of the version and all its rules, which tells two candidates for a version apart. */
  public long fingerprint() {
    return fingerprint;
  }

  /** The rules as written, with their lines. */
  public Rules rules() {
    return rules;
  }

  /** The whole policy as bytes. */
  public byte[] encode() {
    return deltaFrom(EMPTY);
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws PolicyException if the bytes are damaged or of an unknown format
   */
  public static Policy decode(byte[] bytes) {
    return EMPTY.applyDelta(bytes);
  }

  /** The bytes that turn {@code older}, which may be any version, into this one. */
  public byte[] deltaFrom(Policy older) {
    return PolicyCodec.delta(older, this);
  }

  /**
   * The version that a delta leads to. Unchanged sections are shared with this one.
   *
   * @throws PolicyException if the delta is damaged or was made from another policy than this one
   */
  public Policy applyDelta(byte[] delta) {
    return PolicyCodec.apply(this, delta);
  }

  /**
   * A label with no declared purposes.
   *
   * @throws UnknownNameException if a category is not in the policy
   */
  public Label label(Collection<String> categories) {
    return vocabulary.label(categories, null);
  }

  /**
   * A label for data collected for these purposes only. An empty collection permits no purpose.
   *
   * @throws UnknownNameException if a category or purpose is not in the policy
   */
  public Label label(Collection<String> categories, Collection<String> purposes) {
    return vocabulary.label(categories, purposes);
  }

  /** The label of data that could be anything: every category, and every source's purposes. */
  public Label anything() {
    Label all = compiled.anything;
    if (all == null) {
      all =
          catalog.declaring().stream()
              .map(this::labelOf)
              .reduce(
                  label(
                      rules.categories().names().stream()
                          .filter(name -> !Names.isSetAside(name))
                          .toList()),
                  Label::join);
      compiled.anything = all;
    }
    return all;
  }

  /** What a file with no stamp may hold, in a place that has these purposes or only observes. */
  public Label ofUnstampedFile(List<String> purposes, boolean observes) {
    return observes ? anything() : label(List.of(), purposes);
  }

  /** The label's categories, sorted. An id newer than this version shows as {@code #id}. */
  public List<String> categories(Label label) {
    return vocabulary.categories(label);
  }

  /** The topmost purposes that the label declares, sorted, if it declares any. */
  public Optional<List<String>> purposes(Label label) {
    return Optional.ofNullable(label.declared).map(vocabulary::purposes);
  }

  /** The label in words, such as {@code location.city, profile for [matchmaking]}. */
  public String describe(Label label) {
    return (label.limit == 0 ? "public" : String.join(", ", categories(label)))
        + purposes(label).map(declared -> " for " + declared).orElse("");
  }

  /** Whether this version has every id in the label. */
  public boolean knows(Label label) {
    return vocabulary.knows(label);
  }

  /**
   * A fingerprint of the names behind a label's ids, to be stored with it. It is the same in all
   * later versions.
   *
   * @throws IllegalArgumentException unless this version {@link #knows} the label
   */
  public int meaning(Label label) {
    if (!knows(label)) {
      throw new IllegalArgumentException(label + " is newer than " + this);
    }
    return meanings.of(label);
  }

  /**
   * Whether a label that was stored with this {@link #meaning} is safe to read. It is not if the
   * roots have since lost their state and given its ids to other names. One with a category or a
   * purpose that a restore set aside is safe, as that id reaches no destination.
   *
   * @throws IllegalArgumentException unless this version {@link #knows} the label
   */
  public boolean keepsMeaning(Label label, int meaning) {
    return meaning(label) == meaning || meanings.isSetAside(label);
  }

  /** How many categories' ids restores have {@linkplain #skip set aside}. Each adds some. */
  public long idsSetAside() {
    return rules.categories().names().stream().filter(Names::isSetAside).count();
  }

  /** Just its purposes and categories, which is all that it takes to name labels. */
  public Policy namesOnly() {
    Rules names =
        Rules.NONE.with(rules.purposes(), rules.categories(), Section.empty(), Section.empty());
    return new Policy(version, names, PolicyCodec.fingerprint(version, names));
  }

  /** Whether no id of the earlier version can mean something else in this one or its successors. */
  public boolean keepsIdsOf(Policy earlier) {
    return Meanings.areKept(earlier.rules.categories(), rules.categories())
        && Meanings.areKept(earlier.rules.purposes(), rules.purposes());
  }

  /**
   * The label given to a table, a {@code table.column}, a topic, an entry route or a peer without
   * an enforcer. A source listed with no categories is present, and public.
   */
  public Optional<Label> source(String name) {
    if (Qualifier.of(name).equals(Qualifier.NONE)) {
      return rules.sources().find(name).map(this::labelOf);
    }
    return Qualifier.spellings(name).stream()
        .flatMap(spelling -> rules.sources().find(spelling).stream())
        .map(this::labelOf)
        .reduce(Label::join);
  }

  /** The same for a bare name of a known kind: the join of all sources that stand for it. */
  public Optional<Label> source(Qualifier kind, String name) {
    return source(hasQualifiers() ? kind.name(name) : name);
  }

  /** The shortest spelling of a qualified name of which this policy says the same. */
  public String shorten(String name) {
    if (Qualifier.of(name).equals(Qualifier.NONE) || !hasQualifiers()) {
      return Qualifier.bare(name);
    }
    Optional<String> entry = rules.entryFor(name);
    Qualifier needed = entry.map(Qualifier::of).orElse(Qualifier.NONE);
    return Qualifier.spellings(name).stream()
        .filter(each -> Qualifier.of(each).equals(needed) || rules.sources().position(each) >= 0)
        .findFirst()
        .orElse(name);
  }

  /** The same for a bare name of a known kind. */
  public String shorten(Qualifier kind, String name) {
    return hasQualifiers() ? shorten(kind.name(name)) : name;
  }

  /** A name, and each more qualified one that it stands for and this policy may tell apart. */
  public Stream<String> namesakes(String name) {
    Qualifier own = Qualifier.of(name);
    return Stream.concat(
        Stream.of(name),
        catalog.qualifiers().stream()
            .filter(own::includes)
            .map(each -> each.name(Qualifier.bare(name))));
  }

  private boolean hasQualifiers() {
    return !catalog.qualifiers().isEmpty();
  }

  Catalog catalog() {
    return catalog;
  }

  /**
   * Whether the policy vouches for a database function, which is named with its schema unless that
   * is {@code public}.
   */
  public boolean isPure(String function) {
    return rules.pureFunctions().position(function) >= 0;
  }

  /** The categories of which a reader of permitted rows may notice that a row has gained them. */
  public Label optOuts() {
    return label(rules.optOuts().names());
  }

  /**
   * Whether {@code heap_exempt} lists a class, a class that it is nested in, or a package above it.
   *
   * @param className as {@link Class#getName} gives it
   */
  public boolean isHeapExempt(String className) {
    Section<Rule.Exempt> exempt = rules.heapExempt();
    for (int end = 0; exempt.size() > 0 && end < className.length(); end++) {
      char next = className.charAt(end);
      if ((next == '.' && exempt.position(className.substring(0, end + 1) + Names.STAR) >= 0)
          || (next == '$' && exempt.position(className.substring(0, end)) >= 0)) {
        return true;
      }
    }
    return exempt.position(className) >= 0;
  }

  private Label labelOf(Rule.Source source) {
    return sourceLabels.computeIfAbsent(
        source, rule -> vocabulary.label(rule.categories(), rule.purposes()));
  }

  /** The destination of this name. One that the policy does not name blocks every label. */
  public Destination destination(String name) {
    Rule.Place place = rules.entryFor(name).flatMap(rules.destinations()::find).orElse(NOWHERE);
    if (onTrial != null) {
      boolean unlisted = name.equals(onTrial) && place.kind() != Kind.SERVICE;
      place = (unlisted ? ANY_SERVICE : place).observing(true);
    }
    Mask mask = place.purposes().isEmpty() ? null : masks.of(place.purposes());
    Label cover = place.compacted() && onTrial == null ? source(name).orElseThrow() : null;
    Screen screen = consent.screenFor(place.purposes());
    return new Destination(
        name, rules, vocabulary, place, mask, screen.isNeeded() ? screen : null, cover);
  }

  /** The bare names of one kind of destination. A prefix ends in a star. */
  public List<String> destinations(Kind kind) {
    return catalog.destinations(kind);
  }

  /** The label of each topic that has a source, by its bare name. */
  public Map<String, Label> topicSources() {
    Map<String, Label> labels = new HashMap<>();
    for (String topic : catalog.topics()) {
      source(Qualifier.TOPIC, topic).ifPresent(label -> labels.put(topic, label));
    }
    return labels;
  }

  /** The declassifier of this name. */
  public Optional<Declassifier> declassifier(String name) {
    return rules
        .declassifiers()
        .find(name)
        .map(
            rule ->
                declassifiers.computeIfAbsent(name, n -> new Declassifier(n, rule, vocabulary)));
  }

  /** Finds a rule, with its line and owner, from the {@link Reason#rule} in an audit record. */
  public Optional<Reason> rule(String rule) {
    String[] place = rule.split("/", 2);
    Section<?> section = rules.byKey().get(place[0]);
    if (section == null || place.length < 2) {
      return Optional.empty();
    }
    return section
        .find(place[1])
        .map(
            found ->
                new Reason(
                    rule,
                    found.text(),
                    section.line(place[1]),
                    Explanation.ownersOf(rules, found),
                    List.of()));
  }

  @Override
  public String toString() {
    return "policy version " + version;
  }
}
