package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.sockets.Replies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Native code may write anywhere and keep anything, as a child process may. So it is the sink
 * {@code native:NAME}, and its caller gains all that it has been given.
 */
public final class NativeExit {
  private final LocalExit exit;
  private final Replies replies;

  /** A package's classes share one library, and so one sink. */
  public static NativeExit ofClass(String name) {
    int dot = name.lastIndexOf('.');
    return new NativeExit(dot < 0 ? name : name.substring(0, dot) + ".*");
  }

  NativeExit(String name) {
    this.exit = LocalExit.nativeCode(name);
    this.replies = new Replies(List.of("native:" + name), exit);
  }

  /** This thread is about to run it. Throws if the thread's data may not go there. */
  public void call() {
    if (!Exits.everGuarded() || Pass.current() != null) {
      return;
    }
    Zone zone = Exits.uncheckedWriter();
    try {
      if (zone != null) {
        exit.check(zone);
      }
    } catch (IOException denied) {
      throw new UncheckedIOException(denied.getMessage(), denied);
    }
    replies.toThisThread();
  }
}
