package dev.pmesh.protocol.internal.link;

import java.security.SecureRandom;

/** Random names for processes, requests and lineages. */
public final class RandomIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private RandomIds() {}

  /** Never zero, which messages use for "none". */
  public static long draw() {
    return RANDOM.nextLong() | 1;
  }
}
