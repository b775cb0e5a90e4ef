package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the labels that {@linkplain Headers headers} hold. Nothing tells when the last object
 * with a number has died, so none is used again. Once they have run out, work under a new label
 * uses cells, which is slower and as safe.
 *
 * <p>There are too many members for that. So a mark's number only says which of its request's
 * labels it has, and with what categories. A {@link Legend} has the members.
 */
final class LabelNumbers {
  /** A number takes up to 250 bytes here, so all may take 4% of the heap. */
  private static final int LIMIT =
      (int) Math.min(Headers.NUMBERS, Runtime.getRuntime().maxMemory() / 6400);

  /** The rank of a number that stands for a whole label. */
  private static final int WHOLE = -1;

  /** Few requests have more labels with members. */
  private static final int USUAL_RANKS = 8;

  private static final Map<Meaning, Integer> NUMBERS = new ConcurrentHashMap<>();
  private static volatile Meaning[] meanings = new Meaning[1024];
  private static volatile int count = OwnSummaries.END;

  /** A label, in the marks of one generation of {@linkplain HashRange hash codes}. */
  private record Meaning(Label label, int generation, int rank) {
    // The methods that a record is given would be linked in the middle of a barrier.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Meaning that
          && generation == that.generation
          && rank == that.rank
          && label.equals(that.label);
    }

    @Override
    public int hashCode() {
      return label.hashCode() + generation * 1031 + rank;
    }
  }

  private LabelNumbers() {}

  /** Whether many requests have the same label. */
  static boolean isCommon(Label label) {
    Subjects subjects = label.subjects();
    return subjects.equals(Subjects.UNKNOWN) || subjects.equals(Subjects.NOBODY);
  }

  /** One that stands for the whole label, or zero. Labels with members get a quarter at most. */
  static int of(Label label, int generation) {
    if (label.subjects().isRoster()) {
      return 0;
    }
    return of(new Meaning(label, generation, WHOLE), isCommon(label) ? LIMIT : LIMIT / 4);
  }

  /** The number of a request's label that has so many others with members before it, or zero. */
  static int ofRank(Label label, int generation, int rank) {
    Meaning meaning = new Meaning(label.withoutSubjects(), generation, rank);
    return of(meaning, rank < USUAL_RANKS ? LIMIT : LIMIT / 2);
  }

  private static int of(Meaning meaning, int limit) {
    Integer known = NUMBERS.get(meaning);
    return known != null ? known : count < limit ? add(meaning) : 0;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Every update has the lock.
  private static synchronized int add(Meaning meaning) {
    Integer known = NUMBERS.get(meaning);
    int number = count;
    if (known != null || number == LIMIT) {
      return known == null ? 0 : known;
    }
    Meaning[] all = number < meanings.length ? meanings : Arrays.copyOf(meanings, 2 * number);
    all[number] = meaning;
    meanings = all;
    count = number + 1;
    NUMBERS.put(meaning, number);
    return number;
  }

  /** It lacks the members if the number has a {@link #rank}. */
  static Label label(int number) {
    return number == Headers.BLANK ? Label.PUBLIC : meanings[number].label;
  }

  /** Less than zero if the number stands for a whole label. */
  static int rank(int number) {
    return number == Headers.BLANK ? WHOLE : meanings[number].rank;
  }

  static int generation(int number) {
    return meanings[number].generation;
  }
}
