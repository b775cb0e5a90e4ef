package dev.pmesh.jdbc.worlds;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All the chance of one seed. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  <T> T from(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  String pick(String... choices) {
    return choices[below(choices.length)];
  }

  /** The text, or else nothing. */
  String maybe(int chance, String text) {
    return percent(chance) ? text : "";
  }

  /** One to {@code most} items, with commas between. */
  String several(int most, Supplier<String> item) {
    return Stream.generate(item).limit(1 + below(most)).collect(Collectors.joining(", "));
  }

  /** Text that the server cannot compress. */
  String noise(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 'a', 'z' + 1).forEach(text::appendCodePoint);
    return text.toString();
  }
}
