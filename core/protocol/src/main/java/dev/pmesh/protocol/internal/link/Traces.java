package dev.pmesh.protocol.internal.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * Keys that an enforcer puts in the registry before it acts, so that the search for earlier copies
 * knows what is missing if the enforcer's counts are lost. They are kept as labels, since only
 * those can be listed.
 */
public final class Traces {
  public static final String PREFIX = "traces/";

  private static final String UNHEARD = PREFIX + "unheard/";
  private static final String VIEW = PREFIX + "view/";
  private static final int HEX_DIGITS = 16;

  private Traces() {}

  /** An enforcer that begins to work before the audit has heard of it. */
  public static String unheard(String service, long incarnation) {
    return UNHEARD + HexFormat.of().toHexDigits(incarnation) + service;
  }

  /** The services of those among some keys, by incarnation. */
  public static Map<Long, String> unheard(Collection<String> keys) {
    Map<Long, String> services = new HashMap<>();
    for (String rest : after(UNHEARD, keys)) {
      if (rest.length() > HEX_DIGITS
          && rest.chars().limit(HEX_DIGITS).allMatch(HexFormat::isHexDigit)) {
        services.put(
            HexFormat.fromHexDigitsToLong(rest, 0, HEX_DIGITS), rest.substring(HEX_DIGITS));
      }
    }
    return services;
  }

  /** A view that is about to be read. Unlike a table, it need not be in the policy for that. */
  public static String view(String name) {
    return VIEW + name;
  }

  /** The names of those among some keys. */
  public static List<String> views(Collection<String> keys) {
    return after(VIEW, keys);
  }

  private static List<String> after(String prefix, Collection<String> keys) {
    return keys.stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()))
        .toList();
  }
}
