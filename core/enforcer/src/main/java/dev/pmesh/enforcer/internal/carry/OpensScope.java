package dev.pmesh.enforcer.internal.carry;

import dev.pmesh.enforcer.Scope;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Advice that may give a scope on entry, which is closed however the method ends. */
abstract class OpensScope {
  @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
  static void exit(@Advice.Enter @Nullable Object scope) {
    if (scope != null) {
      ((Scope) scope).close();
    }
  }
}
