package dev.pmesh.policy;

import java.util.Locale;

/** What sort of thing a destination is. */
public enum Kind {
  SERVICE,
  TOPIC,
  TABLE,
  /** Where labels end: a file, a log, a client without an enforcer. */
  SINK,
  /** The policy does not name it, so nothing may go there. */
  UNKNOWN;

  /** Whether it keeps data, with its label, for later readers. */
  public boolean isStore() {
    return this == TOPIC || this == TABLE;
  }

  /** The word that a policy uses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
