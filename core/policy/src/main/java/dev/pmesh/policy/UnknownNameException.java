package dev.pmesh.policy;

import java.util.Collection;

/** A category or purpose is not in the policy. */
public final class UnknownNameException extends IllegalArgumentException {
  public UnknownNameException(String what, String name, Collection<String> known) {
    super(Names.unknown(what, name, known));
  }
}
