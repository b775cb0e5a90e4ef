package dev.pmesh.benchmarks.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;

/** An engine that is set up: how its labels travel, how it reads them, and how it decides. */
record Decider<T>(
    Function<List<String>, byte[]> write, Function<byte[], T> read, Decision<T> decision) {

  interface Decision<T> {
    boolean allows(T label) throws Exception;
  }

  static Decider<Label> ofLabels(Policy policy, Decision<Label> decision) {
    return new Decider<>(names -> policy.label(names).encode(), Label::decode, decision);
  }

  /** For labels that travel as their names, joined by {@code &}. */
  static <T> Decider<T> ofText(Function<String, T> parse, Decision<T> decision) {
    return new Decider<>(
        names -> String.join("&", names).getBytes(UTF_8),
        bytes -> parse.apply(new String(bytes, UTF_8)),
        decision);
  }

  static List<String> names(String text) {
    return List.of(text.split("&", -1));
  }

  /** A decision that can be repeated, on a label that is read once or for each decision. */
  Callable<Boolean> on(List<String> names, boolean fromBytes) {
    byte[] bytes = write.apply(names);
    T held = read.apply(bytes);
    return fromBytes ? () -> decision.allows(read.apply(bytes)) : () -> decision.allows(held);
  }
}
