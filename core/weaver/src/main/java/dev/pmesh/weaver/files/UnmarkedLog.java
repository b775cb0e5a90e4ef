package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.exits.Exits;
import java.io.IOException;

/** A labelled line cannot go to this file, as another process would read it as public. */
public final class UnmarkedLog extends IOException {
  private static final long serialVersionUID = 1;

  UnmarkedLog(String file) {
    super(
        file
            + " takes no extended attributes, so its label would be lost. Let the service own it,"
            + " keep it under /var/log, or "
            + Exits.listing("file:" + file));
  }
}
