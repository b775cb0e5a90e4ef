package dev.pmesh.weaver.libraries;

import static net.bytebuddy.matcher.ElementMatchers.isMethod;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.ClassList;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Advises the methods that the libraries' folders name. A fact only takes needless labels away, so
 * a version that lacks the method is safe without it.
 */
@AutoService(Weaving.class)
public final class LibraryFacts implements Weaving {
  /** The sections that name methods. {@code libraries/index.txt} says what each means. */
  private enum Section {
    OWN_WORK,
    RECYCLERS,
    STATEMENT_CACHES
  }

  @Override
  public void declare(Weaver weaver) {
    advise(weaver, Section.OWN_WORK, OwnWork.class);
    advise(weaver, Section.RECYCLERS, Recycle.class);
    advise(weaver, Section.STATEMENT_CACHES, AskedStatements.Prepare.class);
  }

  private static void advise(Weaver weaver, Section section, Class<?> advice) {
    for (String entry : ClassList.section(section)) {
      int split = entry.indexOf('#');
      weaver.adviseIfPresent(
          entry.substring(0, split),
          isMethod().and(nameMatches(entry.substring(split + 1))),
          advice);
    }
  }

  static final class OwnWork {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Origin("#t") String library) {
      Custody caller = Custody.current();
      if (caller.hasZone()) {
        return caller.apart(Label.PUBLIC, library).resume(Tenure.CALLBACK);
      }
      Gate gate = Exits.anyOpen() ? Exits.lastGate() : null;
      return gate == null ? null : gate.open(Label.PUBLIC, library, null).bind();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Origin("#t") String library, @Advice.Enter @Nullable Object scope) {
      if (scope != null) {
        Label read = Custody.ofResults();
        ((Scope) scope).close();
        Custody.gainOrKeep(read, library);
      }
    }
  }

  static final class Recycle {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter() {
      return !Label.PUBLIC.covers(Custody.current().label());
    }
  }
}
