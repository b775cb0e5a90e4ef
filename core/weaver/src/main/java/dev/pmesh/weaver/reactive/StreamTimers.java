package dev.pmesh.weaver.reactive;

import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import java.util.List;

/** Tells the timers of the application's streams from a client's heartbeat. */
public final class StreamTimers {
  private static final List<String> STREAMS =
      List.of("reactor.core.", "io.reactivex.", "io.smallrye.mutiny.");

  private StreamTimers() {}

  /** A scheduler's own task only ends its idle threads. */
  public static boolean isAwaited(Object task) {
    Class<?> type = Profile.innermost(task).getClass();
    return Author.isIn(type, STREAMS)
        && !type.getName().contains("Scheduler$")
        && isSetByAwaitedWork();
  }

  /** Whether awaited work is setting a timer, through a stream and no other library. */
  public static boolean isSetByAwaitedWork() {
    return Errand.owner() instanceof Errand.Sender
        && Callers.walk(
            frames ->
                frames
                    .takeWhile(frame -> !Callers.isOfTheApplicationItself(frame))
                    .filter(Callers::isOutsider)
                    .filter(frame -> !frame.getClassName().startsWith("jdk."))
                    .allMatch(frame -> Author.isIn(frame.getDeclaringClass(), STREAMS)));
  }
}
