package dev.pmesh.tidewell.workload;

import dev.pmesh.tidewell.workload.Names.Kind;
import dev.pmesh.tidewell.workload.Step.Op;
import dev.pmesh.tidewell.workload.Step.Retry;
import dev.pmesh.tidewell.workload.Workload.Size;
import java.util.ArrayList;
import java.util.List;

/** Reads trees of steps, and numbers every step of the file. */
final class StepReader {
  private static final int MAX_DEPTH = 128;

  /** Four times this, the largest size that is drawn, fits a Kafka batch. */
  private static final int MAX_STORED_BYTES = 200_000;

  private static final Size DEFAULT_SIZE = new Size(200, 200);

  private final Names names;
  private final List<Step> all = new ArrayList<>();

  StepReader(Names names) {
    this.names = names;
  }

  List<Step> all() {
    return List.copyOf(all);
  }

  /** The call that starts a request, a batch or a query. */
  Step root(Field flow) {
    String service = names.resolve(Kind.SERVICE, flow.get("service"));
    List<Step> steps = flow.get("steps").list(step -> step(step, 1));
    Size reply = size(flow.get("bytes"), Size.MAX_REPLY_BYTES);
    return numbered(
        new Step(
            all.size(),
            Op.CALL,
            service,
            1,
            1,
            false,
            Step.Key.ACTOR,
            List.of(),
            reply,
            0,
            Retry.NEVER,
            steps));
  }

  private Step step(Field step, int depth) {
    if (depth > MAX_DEPTH) {
      throw step.error("steps nest more than " + MAX_DEPTH + " deep");
    }
    Op op = step.get("op").constant(Op.class, "op");
    List<Step> steps = step.get("steps").list(inner -> step(inner, depth + 1));
    if (!steps.isEmpty() && op != Op.CALL && op != Op.PAR && op != Op.DECLASSIFY) {
      throw step.get("steps").error("only call, par and declassify have steps of their own");
    }
    Step.Key key =
        step.get("key").present()
            ? step.get("key").constant(Step.Key.class, "key")
            : Step.Key.ACTOR;
    if (op == Op.READ && key == Step.Key.NEW) {
      throw step.get("key").error("'new' appends a row, so it cannot be read");
    }
    return numbered(
        new Step(
            all.size(),
            op,
            destination(op, step.get("to")),
            step.get("p").number(0, 1, 1),
            step.get("n").whole(0, 10_000, 1),
            step.get("optional").flag(),
            key,
            names.categories(step.get("add")),
            size(step.get("bytes"), Size.MAX_REPLY_BYTES),
            step.get("fail_p").number(0, 1, 0),
            retry(step.get("retry")),
            steps));
  }

  private Step numbered(Step step) {
    all.add(step);
    return step;
  }

  private String destination(Op op, Field to) {
    return switch (op) {
      case CALL -> names.resolve(Kind.SERVICE, to);
      case READ, WRITE -> names.resolve(Kind.TABLE, to);
      case EMIT -> names.resolve(Kind.TOPIC, to);
      case DELIVER -> names.resolve(Kind.SINK, to);
      case DECLASSIFY -> names.resolve(Kind.DECLASSIFIER, to);
      case PAR -> "";
    };
  }

  private static Retry retry(Field retry) {
    if (!retry.present()) {
      return Retry.NEVER;
    }
    Field on = retry.get("on");
    List<String> causes =
        on.present() ? on.list(c -> c.among(List.of("error", "block"), "cause")) : List.of("error");
    return new Retry(
        retry.get("max").whole(0, 30),
        retry.get("backoff_ms").number(0, 60_000, 0),
        causes.contains("error"),
        causes.contains("block"));
  }

  /** The size of a row or an event. */
  static Size size(Field bytes) {
    return size(bytes, MAX_STORED_BYTES);
  }

  private static Size size(Field bytes, int limit) {
    if (!bytes.present()) {
      return DEFAULT_SIZE;
    }
    int median = bytes.first().whole(1, limit);
    return new Size(median, bytes.second().whole(median, limit));
  }
}
