package dev.pmesh.query.wire;

import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * How labels and verdicts travel between a guarded client and an engine, in messages that any
 * driver lets through. A statement starts with a comment that holds its sender's label, and a
 * result or an error comes after a {@code ParameterStatus} with its own.
 */
public final class Labels {
  /** The name of the status parameter. */
  public static final String STATUS = "pmesh.label";

  /** The status that says whose own data the rows are. The engine has checked each of them. */
  public static final String MEMBERS = "pmesh.members";

  /** The "routine" of an error that is a block; its detail is the audit id. */
  public static final String BLOCKED = "pmesh.blocked";

  /** The "routine" of an error that is a refusal; its detail is the reason's name. */
  public static final String REFUSED = "pmesh.refused";

  /** Follows the label of a write whose sender will end the transaction once it has the answer. */
  public static final String BRIEF = "/*pmesh.brief*/";

  private static final String OPENING = "/*" + STATUS + " ";
  private static final String CLOSING = "*/";

  private Labels() {}

  public static String encode(Label label) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Seal.seal(label));
  }

  /**
   * The label, or null if there is no text. Throws {@link LabelFormatException} if it is damaged.
   */
  public static @Nullable Label decode(@Nullable String text) {
    try {
      return text == null ? null : Seal.open(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw new LabelFormatException("the label is damaged");
    }
  }

  public static String attach(Label label, String sql) {
    return OPENING + encode(label) + CLOSING + sql;
  }

  public static boolean isBrief(String sql) {
    return attached(sql) != null && sql.startsWith(BRIEF, sql.indexOf(CLOSING) + CLOSING.length());
  }

  /** The encoded label of a statement: null if it has none, and undecodable if it has two. */
  public static @Nullable String attached(String sql) {
    int end = sql.indexOf(CLOSING);
    if (!sql.startsWith(OPENING) || end < 0) {
      return null;
    }
    return sql.startsWith(OPENING, end + CLOSING.length())
        ? ""
        : sql.substring(OPENING.length(), end);
  }
}
