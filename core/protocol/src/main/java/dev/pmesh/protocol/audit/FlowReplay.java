package dev.pmesh.protocol.audit;

import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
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
        : Optional.empty();
  }

  /** Why a blocked flow is still blocked now, if the candidate lets it pass. */
  public Optional<Supplier<String>> opens(FlowCount flow) {
    return flow.outcome().shown() == FlowCount.Outcome.BLOCKED
            && obstacle(candidate, flow, flow.label().join(gain(flow))).isEmpty()
        ? obstacle(current, flow, flow.label())
        : Optional.empty();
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
