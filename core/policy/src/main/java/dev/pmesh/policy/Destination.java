package dev.pmesh.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A place that data may go, compiled for one policy version. Keep it while that version holds. */
public final class Destination {
  /** The {@link #rule} of a write that would not {@linkplain #survivesCompaction survive}. */
  public static final String COMPACTED_RULE =
      "a compacted topic's source label must cover every write";

  /** The {@link #rule} of a send to a carrier's name {@linkplain #asExit where no enforcer is}. */
  public static final String CARRIER_RULE = "a carrier needs an enforcer";

  private final String name;
  private final Rules rules;
  private final Vocabulary vocabulary;
  private final Rule.Place place;

  /** Null for a carrier and for an unknown destination. */
  private final @Nullable Mask mask;

  /** Null unless one of its purposes needs consent. */
  private final @Nullable Screen screen;

  private final boolean carrier;

  /** Why nothing may come here, or null. */
  private final @Nullable String bar;

  /** The source of a compacted topic, or null. */
  private final @Nullable Label cover;

  /** Whether this stands for writes, which {@link #cover} bounds. */
  private final boolean written;

  Destination(
      String name,
      Rules rules,
      Vocabulary vocabulary,
      Rule.Place place,
      @Nullable Mask mask,
      @Nullable Screen screen,
      @Nullable Label cover) {
    this(name, rules, vocabulary, place, mask, screen, null, cover, false);
  }

  private Destination(
      String name,
      Rules rules,
      Vocabulary vocabulary,
      Rule.Place place,
      @Nullable Mask mask,
      @Nullable Screen screen,
      @Nullable String bar,
      @Nullable Label cover,
      boolean written) {
    this.bar = bar;
    this.cover = cover;
    this.written = written;
    this.name = name;
    this.rules = rules;
    this.vocabulary = vocabulary;
    this.place = place;
    this.mask = mask;
    this.screen = screen;
    this.carrier = place.kind() != Kind.UNKNOWN && place.carrier() && bar == null;
  }

  /**
   * The same name as a place where labels end, such as a peer with no enforcer. The entry of a
   * carrier or a store was approved for a place whose exits are checked, so it admits nothing here.
   */
  public Destination asExit() {
    if (!carrier && !kind().isStore()) {
      return this;
    }
    String why = carrier ? CARRIER_RULE : "a table or topic needs an adapter";
    Rule.Place exit = kind().isStore() ? place.observing(false) : place;
    return new Destination(name, rules, vocabulary, exit, null, null, why, null, false);
  }

  /** The same as an exit of a service. An unlisted one observes if that service does. */
  public Destination asExitOf(Destination service) {
    return known() || !service.observesUntraced()
        ? asExit()
        : new Destination(name, rules, vocabulary, place.observing(true), null, null, null);
  }

  /**
   * The same place for one who writes to it. It differs only for a compacted topic, which may hold
   * more than it takes, since it may have been an ordinary topic before.
   */
  public Destination asWritten() {
    return cover == null
        ? this
        : new Destination(name, rules, vocabulary, place, mask, screen, bar, cover, true);
  }

  /**
   * Compaction erases a key's earlier records together with their labels, so only a label that
   * every reader joins anyway may be written.
   */
  public boolean survivesCompaction(Label label) {
    return cover == null || cover.covers(label.withoutSubjects());
  }

  private boolean isErased(Label label) {
    return written && !survivesCompaction(label) && vocabulary.knows(label);
  }

  /** Decides by the rules, whether or not it {@link #observes}. To allow allocates nothing. */
  public Verdict check(Label label) {
    if (!vocabulary.knows(label)) {
      return Verdict.UNKNOWN_ID;
    }
    if (isErased(label)) {
      return Verdict.BLOCK;
    }
    return (mask == null ? carrier : mask.obstacle(label) == null && objection(label) == null)
        ? Verdict.ALLOW
        : Verdict.BLOCK;
  }

  /** The rule of consent that is in the way, or null. */
  private @Nullable String objection(Label label) {
    return screen == null ? null : screen.obstacle(label.subjects());
  }

  /** Whether it only observes: what the rules forbid is audited, and then let through. */
  public boolean observes() {
    return place.observe();
  }

  /** Whether it is a service that only observes, and so does the same with what it cannot trace. */
  public boolean observesUntraced() {
    return observes() && kind() == Kind.SERVICE;
  }

  /** Whether a label gets here, allowed or observed. None does that compaction would erase. */
  public boolean letsThrough(Label label) {
    Verdict verdict = check(label);
    return verdict == Verdict.ALLOW || (verdict == Verdict.BLOCK && observes() && !isErased(label));
  }

  /** The {@link Reason#rule} of {@link #why}, and quick enough for a storm of blocks. */
  public String rule(Label label) {
    if (!vocabulary.knows(label)) {
      return Reason.UNKNOWN_ID;
    }
    if (isErased(label)) {
      return COMPACTED_RULE;
    }
    String obstacle = mask == null ? bar : mask.obstacle(label);
    obstacle = obstacle == null ? objection(label) : obstacle;
    return obstacle != null
        ? obstacle
        : rules
            .entryFor(name)
            .map(entry -> "destinations/" + entry)
            .orElse(Reason.UNKNOWN_DESTINATION);
  }

  /** Explains {@link #check} in words. It is far slower. */
  public Reason why(Label label) {
    if (isErased(label)) {
      String text = name + " is compacted, and its source does not cover the label";
      return new Reason(
          COMPACTED_RULE,
          text,
          rules.entryFor(name).map(rules.destinations()::line).orElse(0),
          "",
          List.of());
    }
    String objection = objection(label);
    if (objection != null && objection.equals(rule(label))) {
      String purpose = objection.substring(objection.indexOf('/') + 1);
      int line = rules.consent().line(purpose);
      String text = line == 0 ? objection : "a member does not consent to " + purpose;
      return new Reason(objection, text, line, "", List.of());
    }
    return bar != null
        ? new Reason(bar, bar, 0, "", List.of())
        : new Explanation(rules, vocabulary, this, label).reason();
  }

  /** The name that was asked for, also where a prefix matched it. */
  public String name() {
    return name;
  }

  /** Whether the policy names it. Nothing may flow to an unknown destination. */
  public boolean known() {
    return place.kind() != Kind.UNKNOWN;
  }

  /** {@link Kind#UNKNOWN} if the policy does not name it. */
  public Kind kind() {
    return place.kind();
  }

  /** Whether it may hold any valid label, because all its exits are checked. */
  public boolean carrier() {
    return carrier;
  }

  /** What it uses data for, sorted. Empty for a carrier and for an unknown destination. */
  public List<String> purposes() {
    return place.purposes();
  }

  /** Whether it is a compacted topic, whose source label must cover every write. */
  public boolean compacted() {
    return place.compacted();
  }

  /** Whether its owners vouch that, with no enforcer, it gives nothing back to a later request. */
  public boolean stateless() {
    return place.stateless();
  }

  /** Whether it is a service whose processes each have one label, for all that they have held. */
  public boolean oneLabel() {
    return place.oneLabel();
  }

  /** Whether it is a service whose owners let it embed an enforcer without the agent. */
  public boolean noAgent() {
    return place.noAgent();
  }

  @Override
  public String toString() {
    return name;
  }
}
