package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.files.LocalExit;
import dev.pmesh.weaver.runtime.Internals;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** For an adapter that can leave a forbidden value out of a file, and go on with the others. */
public final class Streams {
  private Streams() {}

  /**
   * Checks a zone against the file under a stream, which stays open whatever the verdict. A block
   * is audited. The write itself is checked again, as is one that ends elsewhere than in a file.
   *
   * @throws RefusedException if there is no verdict for now
   */
  public static boolean admits(OutputStream stream, Zone zone) {
    if (Exits.isPublic(zone.label())
        || !Exits.guards(zone.gate())
        || !(Internals.bottom(stream) instanceof FileOutputStream file)) {
      return true;
    }
    try {
      LocalExit.behind(file.getFD(), Internals.path(file)).check(zone);
      return true;
    } catch (IOException denied) {
      if (FlowException.behind(denied) instanceof RefusedException refused) {
        throw refused;
      }
      return false;
    }
  }
}
