package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the labels that {@linkplain Headers headers} hold. Nothing tells when the last object
 * with a number has died, so none is used again. Once they have run out, work under a new label
 * uses cells, which is slower and as safe.
 */
final class LabelNumbers {
  /** A label of one member takes about 250 bytes here, so all may take 4% of the heap. */
  private static final int LIMIT =
      (int) Math.min(Headers.NUMBERS, Runtime.getRuntime().maxMemory() / 6400);

  /** Labels that name members leave these to those that do not, which all requests share. */
  private static final int KEPT_BACK = LIMIT / 4;

  /** A batch's label has thousands of members, and no later one has the same. */
  private static final int MAX_BATCHES = LIMIT / 1024;

  private static final Map<Meaning, Integer> NUMBERS = new ConcurrentHashMap<>();
  private static volatile Meaning[] meanings = new Meaning[1024];
  private static volatile int count = Headers.BLANK + 1;
  private static volatile int batches;

  /** A label, in the marks of one generation of {@linkplain HashRange hash codes}. */
  private record Meaning(Label label, int generation) {
    // The methods that a record is given would be linked in the middle of a barrier.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Meaning that
          && generation == that.generation
          && label.equals(that.label);
    }

    @Override
    public int hashCode() {
      return label.hashCode() + generation;
    }
  }

  private LabelNumbers() {}

  /** Zero if it can have none. */
  static int of(Label label, int generation) {
    Meaning meaning = new Meaning(label, generation);
    Integer known = NUMBERS.get(meaning);
    if (known != null) {
      return known;
    }
    boolean common = label.equals(label.withoutSubjects());
    boolean batch = !common && label.subjects().isRoster();
    return count < LIMIT - (common ? 0 : KEPT_BACK) && !(batch && batches >= MAX_BATCHES)
        ? add(meaning, batch)
        : 0;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Every update has the lock.
  private static synchronized int add(Meaning meaning, boolean batch) {
    Integer known = NUMBERS.get(meaning);
    int number = count;
    if (known != null || number == LIMIT) {
      return known == null ? 0 : known;
    }
    Meaning[] all = number < meanings.length ? meanings : Arrays.copyOf(meanings, 2 * number);
    all[number] = meaning;
    meanings = all;
    count = number + 1;
    batches += batch ? 1 : 0;
    NUMBERS.put(meaning, number);
    return number;
  }

  static Label label(int number) {
    return number == Headers.BLANK ? Label.PUBLIC : meanings[number].label;
  }

  static int generation(int number) {
    return meanings[number].generation;
  }
}
