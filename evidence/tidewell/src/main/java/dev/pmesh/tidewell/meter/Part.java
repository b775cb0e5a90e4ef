package dev.pmesh.tidewell.meter;

import java.util.Locale;

/** The kinds of things whose waits are also kept apart, so that the slowest can be named. */
public enum Part {
  SHARD,
  QUEUE,
  CONSUMER;

  /** The key in {@link Readings#parts}. */
  public String key(Object name) {
    return name().toLowerCase(Locale.ROOT) + " " + name;
  }
}
