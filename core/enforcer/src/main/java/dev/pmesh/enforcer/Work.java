package dev.pmesh.enforcer;

import org.jspecify.annotations.Nullable;

/** Code that runs in a zone of its own, and may throw a checked exception. */
@FunctionalInterface
public interface Work<T extends @Nullable Object, E extends Exception> {
  T run() throws E;
}
