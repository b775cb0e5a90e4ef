package dev.pmesh.policy;

import java.util.List;
import java.util.Locale;

/**
 * One decision of one member.
 *
 * @param member as {@link Members#key} gives it
 * @param purpose a key of the policy's {@code consent}; for an erasure, the id's {@link
 *     Members#form} if the key does not hold it
 * @param check tells her id from others with its key, or is 0 if there are none or it is not known
 */
public record Choice(long member, Action action, String purpose, long check) {
  /** For an integer id, which is its own key. */
  public Choice(long member, Action action, String purpose) {
    this(member, action, purpose, 0);
  }

  /** What a member can decide. */
  public enum Action {
    GRANT,
    WITHDRAW,
    /** Withdraws every purpose, also those that need consent only later. */
    ERASE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Like the next two, it takes only an id that is {@linkplain Ids#SURE sure}. */
  public static Choice grant(String member, String purpose) {
    return Ids.SURE.grant(member, purpose);
  }

  public static Choice withdraw(String member, String purpose) {
    return Ids.SURE.withdraw(member, purpose);
  }

  public static Choice erase(String member) {
    return Ids.SURE.erase(member);
  }

  /**
   * Sees that the policy leaves this choice to members.
   *
   * @throws IllegalArgumentException if it does not, as the choice would have no effect
   */
  public void requireAskedBy(Policy policy) {
    List<String> asked = policy.rules().consent().names();
    if (asked.isEmpty()) {
      throw new IllegalArgumentException("the policy lists no purpose under 'consent'");
    }
    if (action == Action.ERASE && !purpose.matches("([-+]?0{0,30}#(\\.0{1,31})?)?")) {
      throw new IllegalArgumentException("an erasure names no purpose");
    }
    if (action != Action.ERASE && !asked.contains(purpose)) {
      throw new IllegalArgumentException(
          Names.quote(purpose) + " is not among the purposes under 'consent': " + asked);
    }
  }
}
