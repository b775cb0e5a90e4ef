package dev.pmesh.policy;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Whose data something is: the part of a {@link Label} that consent is judged by.
 *
 * <p>Up to eight members are named, and each check asks what they say now. More are a <i>crowd</i>,
 * which is judged by its <i>screening</i>: the purposes that all of them allowed when their data
 * was read, and the time of the earliest such read. A join needs no policy.
 *
 * <p>A crowd is a <i>batch</i>, which any new choice ends, since it may hold one member's own data.
 * Only a traced total or the policy's word makes it an <i>aggregate</i>, which no withdrawal
 * recalls.
 */
public final class Subjects {
  static final int MAX_NAMED = 8;

  /** No member's data, such as a list of cities. */
  public static final Subjects NOBODY = new Subjects(new long[0], false, new int[0], 0);

  /** Anybody's. No purpose that needs consent admits it. */
  public static final Subjects UNKNOWN = new Subjects(null, true, new int[0], 0);

  /** In order. Null for a batch. */
  final long @Nullable [] named;

  final boolean crowd;

  /** The {@linkplain Consent#tag tags} of the screening's purposes and choices, in order. */
  final int[] screened;

  final long sinceSeconds;

  private Subjects(long @Nullable [] named, boolean crowd, int[] screened, long sinceSeconds) {
    this.named = named;
    this.crowd = crowd;
    this.screened = screened;
    this.sinceSeconds = sinceSeconds;
  }

  /** At least one member, or a crowd. */
  static Subjects of(long @Nullable [] named, boolean crowd, int[] screened, long sinceSeconds) {
    boolean many = crowd || named == null;
    if (screened.length == 0) {
      return many ? UNKNOWN : new Subjects(named, false, screened, 0);
    }
    return new Subjects(named, many, screened, sinceSeconds);
  }

  /** Whether it is a screened crowd and names nobody. */
  public boolean isCrowd() {
    return crowd && !isUnknown() && (named == null || named.length == 0);
  }

  /** Whether it names nobody and may be any one member's. More members add nothing to that. */
  public boolean isBatch() {
    return named == null;
  }

  /** The same, with a crowd taken for a batch. */
  public Subjects asBatch() {
    return crowd && named != null ? of(null, true, screened, sinceSeconds) : this;
  }

  /** The same, with a batch taken for an aggregate. That lowers them. */
  public Subjects asAggregate() {
    return named == null ? of(new long[0], true, screened, sinceSeconds) : this;
  }

  boolean isNobody() {
    return !crowd && named != null && named.length == 0;
  }

  boolean isUnknown() {
    return crowd && screened.length == 0;
  }

  /** Those of data derived from both. */
  public Subjects join(Subjects other) {
    if (covers(other)) {
      return this;
    }
    if (other.covers(this)) {
      return other;
    }
    return of(
        union(named, other.named),
        crowd || other.crowd,
        Arrays.equals(screened, other.screened)
            ? screened
            : Arrays.stream(screened).filter(other::isScreenedFor).toArray(),
        Math.min(sinceSeconds, other.sinceSeconds));
  }

  private static long @Nullable [] union(long @Nullable [] some, long @Nullable [] others) {
    if (some == null || others == null) {
      return null;
    }
    long[] all = Arrays.copyOf(some, some.length + others.length);
    int size = some.length;
    for (long member : others) {
      if (Arrays.binarySearch(some, member) < 0) {
        all[size++] = member;
      }
    }
    Arrays.sort(all, 0, size);
    return size > MAX_NAMED ? null : Arrays.copyOf(all, size);
  }

  /** Whether joining the other changes nothing. */
  public boolean covers(Subjects other) {
    if (other.isNobody() || isUnknown()) {
      return true;
    }
    if (isNobody() || (other.crowd && !crowd) || sinceSeconds > other.sinceSeconds) {
      return false;
    }
    for (int tag : screened) {
      if (!other.isScreenedFor(tag)) {
        return false;
      }
    }
    if (named == null || other.named == null) {
      return named == null;
    }
    for (long member : other.named) {
      if (Arrays.binarySearch(named, member) < 0) {
        return false;
      }
    }
    return true;
  }

  boolean isScreenedFor(int tag) {
    return Arrays.binarySearch(screened, tag) >= 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Subjects subjects
        && crowd == subjects.crowd
        && sinceSeconds == subjects.sinceSeconds
        && Arrays.equals(named, subjects.named)
        && Arrays.equals(screened, subjects.screened);
  }

  @Override
  public int hashCode() {
    return (Arrays.hashCode(named) * 31 + Arrays.hashCode(screened)) * 31
        + Long.hashCode(sinceSeconds);
  }

  /** Names nobody, as labels are logged. */
  @Override
  public String toString() {
    if (isUnknown()) {
      return "unknown members";
    }
    int count = named == null ? 0 : named.length;
    return isCrowd() ? "a crowd" : count + " named" + (crowd ? " and a crowd" : "");
  }
}
