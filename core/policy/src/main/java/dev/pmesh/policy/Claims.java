package dev.pmesh.policy;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which ids have chosen, as told by their {@linkplain Choice#check checks}. It finds the keys under
 * which two have, so that neither's grant counts for the other. It is immutable, and no enforcer
 * needs it.
 */
public final class Claims {
  public static final Claims NONE =
      new Claims(
          MemberSet.EMPTY, MemberSet.EMPTY, MemberSet.EMPTY, MemberSet.EMPTY, MemberSet.EMPTY);

  private final MemberSet checks;
  private final MemberSet keys;
  private final MemberSet shared;

  /**
   * 48 bits of each imported id's check, in the leaf of its key. Those keys are not kept here: they
   * are all that have chosen, but for the unchecked.
   */
  private final MemberSet imported;

  /** From the first import on, the keys that first chose with no check. */
  private final MemberSet unchecked;

  private Claims(
      MemberSet checks, MemberSet keys, MemberSet shared, MemberSet imported, MemberSet unchecked) {
    this.checks = checks;
    this.keys = keys;
    this.shared = shared;
    this.imported = imported;
    this.unchecked = unchecked;
  }

  /** After these choices, for claims that have no {@linkplain #hasImports imports}. */
  public Claims with(List<Choice> choices) {
    return with(choices, Choices.NONE);
  }

  /** After these choices, which follow those that stand. Their order does not matter. */
  public Claims with(List<Choice> choices, Choices standing) {
    Map<Long, Boolean> newChecks = new HashMap<>();
    Map<Long, Boolean> newKeys = new HashMap<>();
    Map<Long, Boolean> newlyShared = new HashMap<>();
    Map<Long, Boolean> newlyUnchecked = new HashMap<>();
    for (Choice choice : choices) {
      long member = choice.member();
      long check = choice.check();
      if (check == 0) {
        if (member < 0 && imported.size > 0 && !standing.mentions(member)) {
          newlyUnchecked.put(member, true);
        }
      } else if (!knows(member, check)
          && newChecks.put(check, true) == null
          && (isClaimed(member, standing) || newKeys.put(member, true) != null)) {
        newlyShared.put(member, true);
      }
    }
    return newChecks.isEmpty() && newlyUnchecked.isEmpty()
        ? this
        : new Claims(
            checks.with(newChecks),
            keys.with(newKeys),
            shared.with(newlyShared),
            imported,
            unchecked.with(newlyUnchecked));
  }

  private boolean isClaimed(long member, Choices standing) {
    return keys.contains(member)
        || (imported.size > 0 && standing.mentions(member) && !unchecked.contains(member));
  }

  /** Whether this very id has chosen. */
  public boolean knows(long member, long check) {
    return checks.contains(check) || imported.contains(MemberSet.beside(member, check));
  }

  /** Whether no id has chosen under a key. */
  public boolean isVacant(long member, Choices standing) {
    return !keys.contains(member) && !shared.contains(member) && !standing.mentions(member);
  }

  /** With ids under different {@linkplain #isVacant vacant} keys, whose choices will all stand. */
  public Claims withImported(long[] members, long[] theirChecks, Choices standing) {
    if (members.length == 0) {
      return this;
    }
    long[] placed = new long[members.length];
    Arrays.setAll(placed, i -> MemberSet.beside(members[i], theirChecks[i]));
    MemberSet without =
        imported.size > 0
            ? unchecked
            : unchecked.with(
                standing.mentioned().filter(key -> key < 0 && !keys.contains(key)).toArray(),
                MemberSet.NO_KEYS);
    return new Claims(checks, keys, shared, imported.with(placed, MemberSet.NO_KEYS), without);
  }

  /** Whether two ids have chosen under a key. */
  public boolean isShared(long member) {
    return shared.contains(member);
  }

  /** Whether only the long form can hold it. */
  public boolean hasImports() {
    return imported.size > 0;
  }

  /** No bytes for {@link #NONE}. The long form shares this one's memory, so do not write to it. */
  public List<ByteBuffer> encode(boolean longForm) {
    ByteSink out = new ByteSink();
    if (this != NONE) {
      for (MemberSet set :
          List.of(checks, keys, shared, imported, unchecked).subList(0, longForm ? 5 : 3)) {
        set.writeLeaves(set.touchedSince(MemberSet.EMPTY), longForm, out);
      }
    }
    return out.buffers();
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws PolicyException if it is cut short
   */
  public static Claims decode(List<ByteBuffer> bytes, boolean longForm) {
    MemberSet none = MemberSet.EMPTY;
    ByteSource in = new ByteSource(bytes);
    try {
      return in.remaining() == 0
          ? NONE
          : new Claims(
              none.readLeaves(longForm, in),
              none.readLeaves(longForm, in),
              none.readLeaves(longForm, in),
              longForm ? none.readLeaves(true, in) : none,
              longForm ? none.readLeaves(true, in) : none);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new PolicyException(0, "the checks of members' ids are malformed: " + e);
    }
  }
}
