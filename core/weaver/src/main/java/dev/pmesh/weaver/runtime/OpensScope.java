package dev.pmesh.weaver.runtime;

import dev.pmesh.enforcer.Scope;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Advice that may give a scope on entry, which is closed however the method ends. */
public abstract class OpensScope {
  @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
  public static void exit(@Advice.Enter @Nullable Object scope) {
    if (scope != null) {
      ((Scope) scope).close();
    }
  }
}
