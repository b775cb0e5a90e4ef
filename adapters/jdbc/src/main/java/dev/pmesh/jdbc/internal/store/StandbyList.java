package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The setting {@code synchronous_standby_names}, which the server has checked.
 *
 * @param needed how many of the standbys confirm each commit
 */
record StandbyList(int needed, List<String> names) {
  private static final Pattern COUNTED =
      Pattern.compile("(?i)\\s*(?:(?:FIRST|ANY)\\s+)?(\\d{1,9})\\s*\\((.*)\\)\\s*");
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")*)\"|[^\\s,\"]+");

  static StandbyList parse(String setting) {
    Matcher counted = COUNTED.matcher(setting);
    return counted.matches()
        ? new StandbyList(Integer.parseInt(counted.group(1)), names(counted.group(2)))
        : new StandbyList(1, names(setting));
  }

  private static List<String> names(String list) {
    return NAME.matcher(list)
        .results()
        .map(name -> name.group(1) == null ? name.group() : name.group(1).replace("\"\"", "\""))
        .map(Ascii::toLowerCase)
        .toList();
  }

  /** Whether a commit could be confirmed by the standby of this name. */
  boolean admits(String name) {
    return names.contains("*") || names.contains(Ascii.toLowerCase(name));
  }

  /** Whether none could be confirmed without it. */
  boolean requires(String name) {
    return admits(name) && !names.contains("*") && needed >= names.size();
  }
}
