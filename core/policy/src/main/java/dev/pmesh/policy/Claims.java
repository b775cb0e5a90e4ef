package dev.pmesh.policy;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which ids have chosen, as told by their {@linkplain Choice#check checks}. It finds the keys under
 * which two have, so that neither's grant counts for the other. It is immutable, and no enforcer
 * needs it.
 */
public final class Claims {
  public static final Claims NONE = new Claims(MemberSet.EMPTY, MemberSet.EMPTY, MemberSet.EMPTY);

  private final MemberSet checks;
  private final MemberSet keys;
  private final MemberSet shared;

  private Claims(MemberSet checks, MemberSet keys, MemberSet shared) {
    this.checks = checks;
    this.keys = keys;
    this.shared = shared;
  }

  /** After these choices. Their order does not matter. */
  public Claims with(List<Choice> choices) {
    Map<Long, Boolean> newChecks = new HashMap<>();
    Map<Long, Boolean> newKeys = new HashMap<>();
    Map<Long, Boolean> newlyShared = new HashMap<>();
    for (Choice choice : choices) {
      long check = choice.check();
      if (check != 0
          && !checks.contains(check)
          && newChecks.put(check, true) == null
          && (keys.contains(choice.member()) || newKeys.put(choice.member(), true) != null)) {
        newlyShared.put(choice.member(), true);
      }
    }
    return newChecks.isEmpty()
        ? this
        : new Claims(checks.with(newChecks), keys.with(newKeys), shared.with(newlyShared));
  }

  /** Whether two ids have chosen under a key. */
  public boolean isShared(long member) {
    return shared.contains(member);
  }

  /** No bytes for {@link #NONE}. */
  public byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      for (MemberSet set : this == NONE ? List.<MemberSet>of() : List.of(checks, keys, shared)) {
        set.writeChanges(MemberSet.EMPTY, out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws PolicyException if it is cut short
   */
  public static Claims decode(ByteBuffer bytes) {
    MemberSet none = MemberSet.EMPTY;
    try {
      return bytes.hasRemaining()
          ? new Claims(none.readChanges(bytes), none.readChanges(bytes), none.readChanges(bytes))
          : NONE;
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new PolicyException(0, "the checks of members' ids are malformed: " + e);
    }
  }
}
