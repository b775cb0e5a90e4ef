package dev.pmesh.policy;

import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Whose data something is: the part of a {@link Label} that consent is judged by.
 *
 * <p>Members are named, and each check asks what they say now. A label's bytes name eight at most,
 * and a process keeps the names of 16,384. More are a <i>crowd</i>, which is judged by its
 * <i>screening</i>: the purposes that all of them allowed when their data was read, and the time of
 * the earliest such read. A join needs no policy, and never passes where a part of it is blocked.
 *
 * <p>A crowd is a <i>batch</i>, which any new choice ends, since it may hold one member's own data.
 * Only a traced total or the policy's word makes it an <i>aggregate</i>, which no withdrawal
 * recalls.
 *
 * <p>Input that nobody has named a member for is {@link #UNKNOWN}, and becomes the member's under
 * whom it is stored. So a join with it keeps the other names, or else is {@link #MIXED}.
 */
public final class Subjects {
  static final int MAX_NAMED = 8;
  static final int MAX_KEPT = 1 << 14;

  /** No member's data, such as a list of cities. */
  public static final Subjects NOBODY = new Subjects(new long[0], null, false, new int[0], 0);

  /** Not yet known to be any member's. No purpose that needs consent admits it, or the next two. */
  public static final Subjects UNKNOWN = new Subjects(new long[0], null, true, new int[0], 0);

  /** Of members whose names are lost. */
  public static final Subjects MIXED = new Subjects(null, null, true, new int[0], 0);

  /**
   * Only in a store's own labels: an item holds data of other members than its own. It covers all
   * others, and no zone has it.
   */
  public static final Subjects STRANGERS = new Subjects(null, null, true, new int[0], -1);

  /** In order. Null if they are over {@link #MAX_NAMED}. */
  final long @Nullable [] named;

  /** Those who are too many for that. A batch has neither. */
  final @Nullable Roster roster;

  final boolean crowd;

  /** The {@linkplain Consent#tag tags} of the screening's purposes and choices, in order. */
  final int[] screened;

  final long sinceSeconds;

  /**
   * The screening as a check last found it, so that a roster is gone through once an edition. It is
   * true of the members whenever it was made, and so is no part of their identity.
   */
  private volatile int[] latest;

  private Subjects(
      long @Nullable [] named,
      @Nullable Roster roster,
      boolean crowd,
      int[] screened,
      long sinceSeconds) {
    this.named = named;
    this.roster = roster;
    this.crowd = crowd;
    this.screened = screened;
    this.sinceSeconds = sinceSeconds;
    this.latest = screened;
  }

  /** At least one member, or a crowd. */
  static Subjects of(long @Nullable [] named, boolean crowd, int[] screened, long sinceSeconds) {
    return of(named, null, crowd || named == null, screened, sinceSeconds);
  }

  private static Subjects of(
      long @Nullable [] named,
      @Nullable Roster roster,
      boolean crowd,
      int[] screened,
      long sinceSeconds) {
    return new Subjects(named, roster, crowd, screened, screened.length == 0 ? 0 : sinceSeconds);
  }

  /** Whether its bytes are a screened crowd and name nobody. */
  public boolean isCrowd() {
    return screened.length > 0 && (named == null || (crowd && named.length == 0));
  }

  /** Whether it names nobody and may be any one member's. More members add nothing to that. */
  public boolean isBatch() {
    return named == null && roster == null;
  }

  /** Whether time alone can change a verdict on them, as a crowd has a {@code max_age}. */
  public boolean ages() {
    return crowd && screened.length > 0;
  }

  /** Whether it names more members than its bytes can. */
  public boolean isRoster() {
    return roster != null;
  }

  /** The same, with a crowd taken for a batch. */
  public Subjects asBatch() {
    return crowd && !isBatch() && !isUnknown() ? of(null, true, screened, sinceSeconds) : this;
  }

  /** The same, with a batch taken for an aggregate. That lowers them. */
  public Subjects asAggregate() {
    return isBatch() ? of(new long[0], true, screened, sinceSeconds) : this;
  }

  /**
   * Those whose own data would go into an item that is stored under other members. Input of unknown
   * members becomes theirs, and an aggregate is no one member's.
   */
  public Subjects besides(Subjects owners) {
    if (named == null) {
      return roster == null ? this : of(null, roster, false, screened, sinceSeconds);
    }
    long[] rest = new long[named.length];
    int count = 0;
    for (long member : named) {
      if (owners.named == null || !owners.names(member)) {
        rest[count++] = member;
      }
    }
    return count == 0 ? NOBODY : of(Arrays.copyOf(rest, count), false, screened, sinceSeconds);
  }

  /** The key of the member, if they name exactly one. */
  public OptionalLong only() {
    return named != null && named.length == 1 ? OptionalLong.of(named[0]) : OptionalLong.empty();
  }

  /** Whether some of it is known to be a member's own data. */
  public boolean hasMembers() {
    return named == null || named.length > 0;
  }

  /** What a label's bytes can say of them: a roster becomes a batch. */
  Subjects portable() {
    // An aggregate that is taken for a batch must keep the choices under which it was read.
    return roster == null ? this : of(null, true, crowd ? screened : latest, sinceSeconds);
  }

  /** Notes the screening that all of the roster have now. */
  void found(int[] screening) {
    latest = screening;
  }

  boolean wasFoundWith(int tag) {
    return Arrays.binarySearch(latest, tag) >= 0;
  }

  boolean isNobody() {
    return !crowd && named != null && named.length == 0;
  }

  boolean isUnknown() {
    return isUnscreened() && !hasMembers();
  }

  /** Whether no purpose that needs consent admits them, whatever anybody chooses. */
  public boolean isUnscreened() {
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
    if (isBatch() || other.isBatch()) {
      return portable().with(other.portable(), null, null);
    }
    long[] few = named == null || other.named == null ? null : Roster.union(named, other.named);
    if (few != null && few.length <= MAX_NAMED) {
      return with(other, few, null);
    }
    Roster all = everybody().union(other.everybody());
    Subjects both = with(other, null, all);
    if (both.roster != null) {
      both.latest = common(latest, other.latest);
    }
    return all.size > MAX_KEPT ? both.portable() : both;
  }

  private Roster everybody() {
    return roster != null ? roster : Roster.of(Objects.requireNonNull(named));
  }

  private Subjects with(Subjects other, long @Nullable [] few, @Nullable Roster many) {
    return of(
        few,
        many,
        crowd || other.crowd,
        common(screened, other.screened),
        Math.min(sinceSeconds, other.sinceSeconds));
  }

  private static int[] common(int[] some, int[] others) {
    if (Arrays.equals(some, others)) {
      return some;
    }
    int[] both = new int[some.length];
    int count = 0;
    for (int tag : some) {
      if (Arrays.binarySearch(others, tag) >= 0) {
        both[count++] = tag;
      }
    }
    return count == some.length ? some : Arrays.copyOf(both, count);
  }

  /** Whether joining the other changes nothing. */
  @SuppressWarnings("ReferenceEquality") // It only saves work.
  public boolean covers(Subjects other) {
    if (other == this || other.isNobody()) {
      return true;
    }
    if (isBatch() && other.roster != null) {
      return covers(other.portable());
    }
    if (isNobody() || (other.crowd && !crowd) || sinceSeconds > other.sinceSeconds) {
      return false;
    }
    for (int i = 0; screened != other.screened && i < screened.length; i++) {
      if (!other.isScreenedFor(screened[i])) {
        return false;
      }
    }
    if (isBatch() || other.named == null) {
      return isBatch()
          || (roster != null && other.roster != null && roster.containsAll(other.roster));
    }
    for (long member : other.named) {
      if (!names(member)) {
        return false;
      }
    }
    return true;
  }

  private boolean names(long member) {
    return named != null ? Arrays.binarySearch(named, member) >= 0 : everybody().contains(member);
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
        && Objects.equals(roster, subjects.roster)
        && Arrays.equals(screened, subjects.screened);
  }

  @Override
  public int hashCode() {
    return ((Arrays.hashCode(named) + Objects.hashCode(roster)) * 31 + Arrays.hashCode(screened))
            * 31
        + Long.hashCode(sinceSeconds);
  }

  /** Names nobody, as labels are logged. */
  @Override
  public String toString() {
    if (isUnknown()) {
      return "unknown members";
    }
    if (isUnscreened() && isBatch()) {
      return "members whose names are lost";
    }
    int count = named != null ? named.length : roster != null ? roster.size : 0;
    return crowd && count == 0 ? "a crowd" : count + " named" + (crowd ? " and a crowd" : "");
  }
}
