package dev.pmesh.policy;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whom a {@link Screen} admits under one edition of the choices, in a form that another server can
 * search: a bit for each of the lowest keys, and a list of the exceptions among all others. Each is
 * made from the one before at the cost of a copy. Do not write to its arrays.
 */
public final class Admissions {
  /** What a listed key costs a server, in bytes. */
  private static final int KEY_BYTES = 24;

  /** So few keys are listed, wherever they lie. */
  private static final int FEW = 2000;

  /** After more changes than these it is cheaper to begin anew. */
  private static final int MANY = 20_000;

  /** Only keys of up to so many bits can have one of their own. */
  private static final int WIDEST = 30;

  private final List<Choices.Roll> rolls;
  private final byte[] refused;
  private final long[] others;

  /** How many others there were when the bits were laid out. */
  private final int laidOutWith;

  private Admissions(List<Choices.Roll> rolls, byte[] refused, long[] others, int laidOutWith) {
    this.rolls = rolls;
    this.refused = refused;
    this.others = others;
    this.laidOutWith = laidOutWith;
  }

  static Admissions of(List<Choices.Roll> rolls, @Nullable Admissions earlier) {
    long[] changed = earlier == null ? null : earlier.changedIn(rolls);
    if (earlier != null
        && changed != null
        && earlier.others.length <= 2L * earlier.laidOutWith + FEW) {
      return earlier.after(changed, rolls);
    }
    byte[] bits = new byte[bytesFor(candidates(rolls))];
    boolean usual = admitsByDefault(rolls);
    Arrays.fill(bits, (byte) (usual ? 0 : -1));
    LongStream.Builder rest = LongStream.builder();
    candidates(rolls)
        .filter(key -> admits(rolls, key) != usual)
        .forEach(
            key -> {
              if (hasBit(bits, key)) {
                set(bits, key, usual);
              } else {
                rest.add(key);
              }
            });
    long[] others = distinct(rest.build().toArray());
    return new Admissions(rolls, bits, others, others.length);
  }

  /** The number of bytes of bits that saves most. */
  private static int bytesFor(LongStream keys) {
    long[] counts = new long[WIDEST + 1];
    long[] highest = new long[WIDEST + 1];
    keys.filter(key -> key >>> WIDEST == 0)
        .forEach(
            key -> {
              int width = Long.SIZE - Long.numberOfLeadingZeros(key);
              counts[width]++;
              highest[width] = Math.max(highest[width], key);
            });
    long best = (long) KEY_BYTES * FEW;
    long bytes = 0;
    long listed = 0;
    for (int width = 0; width <= WIDEST; width++) {
      listed += KEY_BYTES * counts[width];
      long needed = highest[width] / Byte.SIZE + 1;
      if (counts[width] > 0 && listed - needed > best) {
        best = listed - needed;
        bytes = needed;
      }
    }
    return (int) bytes;
  }

  private Admissions after(long[] changed, List<Choices.Roll> now) {
    byte[] bits = changed.length == 0 ? refused : refused.clone();
    boolean usual = admitsByDefault();
    long[] rest = Arrays.stream(changed).filter(key -> !hasBit(bits, key)).toArray();
    for (long key : changed) {
      if (hasBit(bits, key)) {
        set(bits, key, !admits(now, key));
      }
    }
    LongPredicate isException = isCandidate(now).and(key -> admits(now, key) != usual);
    return new Admissions(now, bits, merged(rest, isException), laidOutWith);
  }

  /** The others, with each of some keys in order put in or left out. */
  private long[] merged(long[] keys, LongPredicate listed) {
    long[] flipped = Arrays.stream(keys).filter(key -> listed.test(key) != isListed(key)).toArray();
    if (flipped.length == 0) {
      return others;
    }
    int gone = (int) Arrays.stream(flipped).filter(this::isListed).count();
    long[] all = new long[others.length + flipped.length - 2 * gone];
    int from = 0;
    int size = 0;
    for (long key : flipped) {
      int at = Arrays.binarySearch(others, key);
      int to = at >= 0 ? at : -at - 1;
      System.arraycopy(others, from, all, size, to - from);
      size += to - from;
      from = at >= 0 ? to + 1 : to;
      if (at < 0) {
        all[size++] = key;
      }
    }
    System.arraycopy(others, from, all, size, others.length - from);
    return all;
  }

  private boolean isListed(long key) {
    return Arrays.binarySearch(others, key) >= 0;
  }

  /** In order, the keys on which other rolls may differ. Null if those are many, or unalike. */
  private long @Nullable [] changedIn(List<Choices.Roll> now) {
    if (!shape(rolls).equals(shape(now))) {
      return null;
    }
    List<MemberSet> before = sets(rolls);
    List<MemberSet> after = sets(now);
    LongPredicate hasChosen = isCandidate(rolls).or(isCandidate(now));
    LongStream.Builder all = LongStream.builder();
    for (int i = 0; i < before.size(); i++) {
      long[] keys = after.get(i).differences(before.get(i)).limit(MANY + 1).toArray();
      if (keys.length > MANY) {
        return null;
      }
      for (long key : keys) {
        // A choice under one way to write a number bears on the others.
        long number = Members.unpadded(key);
        all.add(key).add(number);
        IntStream.range(0, Members.PADDINGS)
            .mapToLong(padding -> Members.padded(number, padding))
            .filter(hasChosen)
            .forEach(all);
      }
    }
    return distinct(all.build().toArray());
  }

  private static List<Integer> shape(List<Choices.Roll> rolls) {
    return rolls.stream().map(it -> 2 * it.inherited().size() + (it.optIn() ? 1 : 0)).toList();
  }

  private static List<MemberSet> sets(List<Choices.Roll> rolls) {
    return rolls.stream()
        .flatMap(
            roll ->
                Stream.concat(
                    Stream.of(roll.granted(), roll.withdrawn(), roll.onceErased(), roll.padded()),
                    roll.inherited().stream()
                        .flatMap(it -> Stream.of(it.withdrawn(), it.lifted()))))
        .toList();
  }

  private static LongStream candidates(List<Choices.Roll> rolls) {
    return rolls.stream().flatMap(Choices.Roll::candidates).flatMapToLong(MemberSet::keys);
  }

  private static LongPredicate isCandidate(List<Choices.Roll> rolls) {
    return rolls.stream()
        .flatMap(Choices.Roll::candidates)
        .filter(set -> set.size > 0)
        .<LongPredicate>map(set -> set::contains)
        .reduce(key -> false, LongPredicate::or);
  }

  private static boolean admits(List<Choices.Roll> rolls, long key) {
    for (int i = 0; i < rolls.size(); i++) {
      if (!rolls.get(i).admits(key)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasBit(byte[] bits, long key) {
    return key >= 0 && key / Byte.SIZE < bits.length;
  }

  private static void set(byte[] bits, long key, boolean on) {
    int at = (int) (key / Byte.SIZE);
    int bit = 1 << (key % Byte.SIZE);
    bits[at] = (byte) (on ? bits[at] | bit : bits[at] & ~bit);
  }

  private static long[] distinct(long[] keys) {
    Arrays.sort(keys);
    int size = 0;
    for (long key : keys) {
      if (size == 0 || keys[size - 1] != key) {
        keys[size++] = key;
      }
    }
    return size == keys.length ? keys : Arrays.copyOf(keys, size);
  }

  /** Whether it admits a member who has never chosen. */
  public boolean admitsByDefault() {
    return admitsByDefault(rolls);
  }

  private static boolean admitsByDefault(List<Choices.Roll> rolls) {
    return rolls.stream().noneMatch(Choices.Roll::optIn);
  }

  /** For each key from 0, lowest bit first, whether it is turned away. It may be empty. */
  public byte[] refusedBits() {
    return refused;
  }

  /** Those of {@link Screen#exceptions} that have no bit. */
  public long[] otherExceptions() {
    return others;
  }

  long[] exceptions() {
    int usual = admitsByDefault() ? 0 : 1;
    LongStream ofBits =
        LongStream.range(0, (long) Byte.SIZE * refused.length)
            .filter(key -> (refused[(int) (key / Byte.SIZE)] >> (key % Byte.SIZE) & 1) != usual);
    return distinct(LongStream.concat(ofBits, Arrays.stream(others)).toArray());
  }

  boolean admitsAll() {
    return admitsByDefault()
        && others.length == 0
        && IntStream.range(0, refused.length).allMatch(at -> refused[at] == 0);
  }

  /**
   * Whether a screen now admits all whom this does. It mostly looks only at who has chosen since.
   */
  public boolean holdUnder(Screen screen) {
    List<Choices.Roll> now = screen.rolls();
    long[] changed = changedIn(now);
    LongStream doubtful =
        changed != null
            ? Arrays.stream(changed)
            : LongStream.concat(candidates(rolls), candidates(now));
    return (!admitsByDefault() || admitsByDefault(now))
        && doubtful.noneMatch(key -> admits(rolls, key) && !admits(now, key));
  }
}
