package dev.pmesh.policy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the members who allow some purposes from those who do not, by their newest choices. */
public final class Screen {
  private final Consent consent;

  /** Positions in {@link Consent#asked}. */
  private final int[] needed;

  private @Nullable Admissions admissions;
  private Consent.@Nullable Standing listedUnder;

  Screen(Consent consent, List<Integer> needed) {
    this.consent = consent;
    this.needed = needed.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Whether any of the purposes needs consent. */
  public boolean isNeeded() {
    return needed.length > 0;
  }

  /** Whether the member allows all the purposes. */
  public boolean admits(long member) {
    Consent.Standing standing = consent.standing();
    for (int purpose : needed) {
      if (!standing.rolls[purpose].admits(member)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it admits a member who has never chosen. */
  public boolean admitsByDefault() {
    return Arrays.stream(needed).noneMatch(purpose -> consent.asked.get(purpose).rule().optIn());
  }

  /**
   * The members who are not treated {@linkplain #admitsByDefault by default}, in order. Among those
   * who are turned away, a number stands for its {@linkplain Members#unpadded padded} ids too.
   */
  public long[] exceptions() {
    return admissions().exceptions();
  }

  /** The same, packed. It is the same object until the choices change. */
  public synchronized Admissions admissions() {
    Consent.Standing now = consent.standing();
    if (admissions == null || listedUnder != now) {
      admissions = Admissions.of(rolls(now), admissions);
      listedUnder = now;
    }
    return admissions;
  }

  List<Choices.Roll> rolls() {
    return rolls(consent.standing());
  }

  private List<Choices.Roll> rolls(Consent.Standing standing) {
    return Arrays.stream(needed).mapToObj(purpose -> standing.rolls[purpose]).toList();
  }

  /** No fewer than there are {@link #exceptions}. It lists none of them. */
  public long mostExceptions() {
    return candidates(consent.standing()).mapToLong(set -> set.size).sum();
  }

  /** Whether it admits every member. It lists the exceptions only if their number cannot tell. */
  public boolean admitsAll() {
    Choices.Roll[] rolls = consent.standing().rolls;
    for (int purpose : needed) {
      Choices.Roll roll = rolls[purpose];
      if (roll.optIn()
          || roll.withdrawn().size > 0
          || roll.onceErased().size > roll.granted().size) {
        return false;
      }
    }
    return needed.length == 0 || admissions().admitsAll();
  }

  private Stream<MemberSet> candidates(Consent.Standing now) {
    return Arrays.stream(needed).boxed().flatMap(i -> now.rolls[i].candidates());
  }

  /**
   * Stands for the choices that it now goes by. It is the same object until there are newer ones.
   */
  public Object edition() {
    return consent.standing();
  }

  /** Those of an aggregate of what has just been filtered through this screen. */
  public Subjects subjects() {
    int[] tags = consent.standing().screening(purpose -> Arrays.binarySearch(needed, purpose) >= 0);
    return Subjects.of(new long[0], true, tags, Consent.nowSeconds());
  }

  /** The rule in the way of these members' data, or null if it may pass. */
  @Nullable String obstacle(Subjects subjects) {
    Consent.Standing now = consent.standing();
    for (int purpose : needed) {
      Consent.Asked asked = consent.asked.get(purpose);
      if (!now.admitsNamed(purpose, subjects)) {
        return Consent.RULE + asked.purpose();
      }
      if (subjects.crowd && !subjects.isScreenedFor(asked.tag())) {
        return Consent.RULE + asked.purpose() + ": the data's members are unknown or unscreened";
      }
      if (subjects.isBatch() && !subjects.isScreenedFor(now.marks[purpose])) {
        return Consent.RULE + asked.purpose() + ": a member has chosen since the batch was read";
      }
      if (subjects.crowd
          && Consent.nowSeconds() - subjects.sinceSeconds >= asked.rule().maxAgeSeconds()) {
        return Consent.RULE + asked.purpose() + ": the aggregate is past its max_age";
      }
    }
    return null;
  }
}
