package dev.pmesh.weaver.runtime;

import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;

/**
 * One part of the agent's instrumentation. Each is found by {@link java.util.ServiceLoader} beside
 * the enforcer, and asked once in a process, before its first enforcer starts.
 */
public interface Weaving {
  void declare(Weaver weaver);

  /** Called once every declared class that is loaded has its advice. */
  default void woven() {}

  /** Called after {@link #woven}, for a part that transforms classes by itself. */
  default void install(Instrumentation instrumentation)
      throws UnmodifiableClassException, ReflectiveOperationException {}
}
