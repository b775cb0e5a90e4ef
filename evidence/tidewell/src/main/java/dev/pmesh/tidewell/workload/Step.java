package dev.pmesh.tidewell.workload;

import java.util.List;
import java.util.stream.Stream;

/**
 * One step of a request, a consumer or a query.
 *
 * @param id the step's index in {@link Workload#steps}, by which a call names the work it asks for
 * @param chance how likely the step is to run at all
 * @param copies how many copies run at once
 * @param reply the size of a call's reply
 */
public record Step(
    int id,
    Op op,
    String to,
    double chance,
    int copies,
    boolean optional,
    Key key,
    List<String> add,
    Workload.Size reply,
    double failChance,
    Retry retry,
    List<Step> steps) {

  /** What a step does. */
  public enum Op {
    CALL,
    PAR,
    READ,
    WRITE,
    EMIT,
    DELIVER,
    DECLASSIFY
  }

  /** Which row a read or write touches. */
  public enum Key {
    ACTOR,
    TARGET,
    OTHER,
    NEW,
    EACH
  }

  /** How often a call is tried again, and after what. */
  public record Retry(int max, double backoffMillis, boolean onError, boolean onBlock) {
    static final Retry NEVER = new Retry(0, 0, false, false);
  }

  /** This step and all below it. */
  public Stream<Step> tree() {
    return Stream.concat(Stream.of(this), steps.stream().flatMap(Step::tree));
  }

  /** The steps below this one that run in the same process, so not those inside its calls. */
  public Stream<Step> local() {
    return steps.stream()
        .flatMap(s -> s.op == Op.CALL ? Stream.of(s) : Stream.concat(Stream.of(s), s.local()));
  }
}
