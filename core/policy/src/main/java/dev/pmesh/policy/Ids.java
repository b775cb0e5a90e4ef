package dev.pmesh.policy;

import java.text.Normalizer;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * How a text is taken for a member's id. One that was mangled on its way names a member who has
 * never chosen, so her choice would bind nobody, and her data would pass.
 */
public enum Ids {
  /** Only an integer, a UUID or a word. */
  SURE,

  /** Any text that can be an id, on the word of somebody who knows that the stores spell it so. */
  AS_WRITTEN;

  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+(\\.00?)?");

  /** With the signs of e-mail addresses, Base64 and identity providers. */
  private static final Pattern WORD =
      Pattern.compile("[-_+/@]*+[\\p{L}\\p{Nd}][\\p{L}\\p{M}\\p{Nd}\\-_+/@.:|=~'#$ ]*+");

  /** Words that are some number in another notation. */
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?[\\p{Nd}.' ]++([eE][-+]\\d+)?|[-+]?\\d++\\.\\d*+[eE]\\d+");

  /** What programs print where they have no id. */
  private static final Set<String> ABSENT =
      Set.of("null", "NULL", "nil", "None", "undefined", "NaN", "nan", "NA", "N/A");

  /** Whether the text is taken. */
  public boolean takes(String id) {
    return Members.isNumber(id) || (Members.isId(id) && isClear(id));
  }

  private boolean isClear(String id) {
    return this == AS_WRITTEN || (!Members.isTooWide(id) && isUsual(id));
  }

  private static boolean isUsual(String id) {
    return Members.isUuid(id)
        || INTEGER.matcher(id).matches()
        || (WORD.matcher(id).matches()
            && !NUMBER.matcher(id).matches()
            && !ABSENT.contains(id)
            && Normalizer.isNormalized(id, Normalizer.Form.NFKC));
  }

  public Choice grant(String member, String purpose) {
    return clear(member, Members::checkedKey, Choice.Action.GRANT, purpose);
  }

  public Choice withdraw(String member, String purpose) {
    return clear(member, Members::refusalKey, Choice.Action.WITHDRAW, purpose);
  }

  public Choice erase(String member) {
    String form = Members.isId(member) ? "" : Members.form(member);
    return clear(member, Members::refusalKey, Choice.Action.ERASE, form);
  }

  private Choice clear(
      String id, ToLongFunction<String> keys, Choice.Action action, String purpose) {
    if (Members.isFullUuid(id)) {
      return Members.ofFullUuid(id, action, purpose);
    }
    long key = keys.applyAsLong(id);
    if (!Members.isNumber(id) && !isClear(id)) {
      throw new IllegalArgumentException(
          "the id "
              + Names.quote(id)
              + " is a formatted number, stands for no id, or has a character that ids seldom have;"
              + " write it plainly, or give 'pmesh consent' --text-ids if your stores spell it so");
    }
    return new Choice(key, action, purpose, key < 0 ? Members.check(id) : 0);
  }
}
