package dev.pmesh.protocol.audit;

import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.internal.review.ConsentChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Judges counted flows again under a candidate policy, with every check that a transfer meets.
 *
 * @param candidate made from {@code current}
 */
public record FlowReplay(Policy current, Policy candidate) {
  private static final String COMBINATION = "combinations/";

  /** What the candidate's sources add to the label of a flow as it is read. */
  public Label gain(FlowCount flow) {
    Label gain = gain(flow.source());
    for (String name : flow.through()) {
      gain = gain.join(gain(name));
    }
    return gain;
  }

  private Label gain(String source) {
    Optional<Label> label = candidate.source(source);
    return label.equals(current.source(source)) ? Label.PUBLIC : label.orElse(Label.PUBLIC);
  }

  /** Why the candidate stops a flow that passed and still would. Words are made on demand. */
  public Optional<Supplier<String>> breaks(FlowCount flow) {
    return breaks(flow, Label.PUBLIC);
  }

  /** As {@link #breaks(FlowCount)}, if its label has gained more on the way. */
  public Optional<Supplier<String>> breaks(FlowCount flow, Label upstream) {
    return (flow.outcome().tookPlace() || flow.outcome() == FlowCount.Outcome.CALLED)
            && obstacle(current, flow, flow.label()).isEmpty()
        ? obstacle(candidate, flow, flow.label().join(gain(flow)).join(upstream))
            .or(() -> shutOut(current, candidate, flow))
        : Optional.empty();
  }

  /** Why a blocked flow is still blocked now, if the candidate lets it pass. */
  public Optional<Supplier<String>> opens(FlowCount flow) {
    return (flow.outcome().shown() == FlowCount.Outcome.BLOCKED
                || flow.outcome() == FlowCount.Outcome.OMITTED)
            && obstacle(candidate, flow, flow.label().join(gain(flow))).isEmpty()
        ? obstacle(current, flow, flow.label()).or(() -> shutOut(candidate, current, flow))
        : Optional.empty();
  }

  /** A count names no members, so any of its transfers may be of those whom consent keeps out. */
  private static Optional<Supplier<String>> shutOut(Policy from, Policy to, FlowCount flow) {
    return flow.outcome().isTransfer()
        ? ConsentChanges.shutOut(from, to, flow.destination()).stream()
            .findFirst()
            .map(whose -> () -> "only " + whose)
        : Optional.empty();
  }

  /** What a replay of these flows cannot tell, in sentences. */
  public List<String> unjudged(List<FlowCount> flows) {
    List<String> gaps = new ArrayList<>();
    Rules was = current.rules();
    Rules is = candidate.rules();
    if (flows.stream()
        .anyMatch(
            flow ->
                shutOut(current, candidate, flow).isPresent()
                    || shutOut(candidate, current, flow).isPresent())) {
      gaps.add(
          "Counts name no members, so each transfer that consent may now decide otherwise is counted."
              + " Rows that scans leave out for consent are not.");
    }
    if (!is.consent().names().isEmpty() && !was.subjects().saysTheSameAs(is.subjects())) {
      gaps.add("Counts name no members, so they do not show what the change to subjects does.");
    }
    if (!was.sources().saysTheSameAs(is.sources())
        && flows.stream().anyMatch(flow -> flow.outcome() == FlowCount.Outcome.REJECTED)) {
      gaps.add("Records with no valid label stay blocked here, though a cut-over may open them.");
    }
    return gaps;
  }

  private Optional<Supplier<String>> obstacle(Policy policy, FlowCount flow, Label label) {
    Destination to = policy.destination(flow.destination());
    return switch (flow.outcome()) {
      case DECLASSIFIED, NOT_DECLASSIFIED -> release(policy, flow, label);
      case REJECTED -> Optional.of(() -> "the data had no valid label");
      case UNSOURCED ->
          policy.source(flow.source()).isEmpty()
              ? Optional.of(() -> flow.source() + " has no source")
              : transfer(policy, flow, to, label);
      case CALLED ->
          flow.through().stream()
              .filter(function -> !policy.isPure(function))
              .findFirst()
              .map(function -> () -> "the function " + function + " is not among pure_functions");
      // Its parts are flows of their own, which show every other obstacle.
      case DERIVED -> verdict(to, label).filter(why -> to.rule(label).startsWith(COMBINATION));
      default -> transfer(policy, flow, to, label);
    };
  }

  private Optional<Supplier<String>> transfer(
      Policy policy, FlowCount flow, Destination to, Label label) {
    if (label.equals(Label.PUBLIC) && FlowCount.takesPublicUnlisted(to.name())) {
      return Optional.empty();
    }
    if (flow.outcome() == FlowCount.Outcome.OBSERVED && !to.known()) {
      return verdict(to.asExitOf(policy.destination(flow.source())), label);
    }
    // A table must be allowed to hold the row, which has the table's own source too.
    Label held =
        to.kind() == Kind.TABLE ? label.join(policy.source(to.name()).orElse(Label.PUBLIC)) : label;
    return verdict(to.asWritten(), held).or(() -> atSource(policy, flow, label));
  }

  /**
   * A service, table or topic hands out only what it may hold. A route or plain peer has no say.
   */
  private Optional<Supplier<String>> atSource(Policy policy, FlowCount flow, Label label) {
    Kind kind = current.destination(flow.source()).kind();
    // A read that failed for want of a source may be of a table that has no entry either.
    boolean table =
        flow.outcome() == FlowCount.Outcome.UNSOURCED
            && (!flow.through().isEmpty()
                || Qualifier.of(flow.source()).kind().isStore()
                || policy.destination(flow.source()).kind() == Kind.TABLE);
    return !table && (kind == Kind.UNKNOWN || kind == Kind.SINK)
        ? Optional.empty()
        : verdict(policy.destination(flow.source()), label);
  }

  private static Optional<Supplier<String>> release(Policy policy, FlowCount flow, Label label) {
    Optional<Declassifier> usable =
        policy.declassifier(flow.destination()).filter(found -> found.usableBy(flow.source()));
    return usable.isPresent()
        ? verdict(policy.destination(flow.source()), label)
        : Optional.of(() -> flow.source() + " has no declassifier " + flow.destination());
  }

  private static Optional<Supplier<String>> verdict(Destination place, Label label) {
    return place.letsThrough(label) ? Optional.empty() : Optional.of(() -> place.why(label).text());
  }
}
