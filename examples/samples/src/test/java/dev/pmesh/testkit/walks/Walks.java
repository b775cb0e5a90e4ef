package dev.pmesh.testkit.walks;

import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.base.Joiner;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;

/** Sees every look at the stack in this JVM. Its package has no barriers. */
@AutoService(Weaving.class)
public final class Walks implements Weaving {
  private static final int FRAMES = 24;
  private static final Set<String> PLACES = new HashSet<>();

  /** Recording a place may itself take a look. */
  private static boolean recording;

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "java.lang.StackWalker", namedOneOf("walk", "forEach", "getCallerClass"), Walks.class);
  }

  public static synchronized void forget() {
    PLACES.clear();
  }

  /** The stack of each look, once. */
  public static synchronized List<String> places() {
    return List.copyOf(PLACES);
  }

  @Advice.OnMethodEnter(inline = false)
  static synchronized void enter() {
    if (!recording) {
      recording = true;
      PLACES.add(
          Joiner.on('\n').skipNulls().join(Arrays.copyOf(new Throwable().getStackTrace(), FRAMES)));
      recording = false;
    }
  }
}
