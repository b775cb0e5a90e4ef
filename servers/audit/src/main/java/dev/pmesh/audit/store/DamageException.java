package dev.pmesh.audit.store;

import org.jspecify.annotations.Nullable;

/** A part of the store cannot be read. It is set aside at the next upkeep, and then repaired. */
public final class DamageException extends RuntimeException {
  DamageException(String file, @Nullable Throwable cause) {
    super("the audit file " + file + " is damaged or unreadable", cause);
  }
}
