package dev.pmesh.examples.exits;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.exits.FileSink;
import dev.pmesh.exits.GuardedAppender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records page visits in a file for analytics, and logs them. */
public final class Visits {
  private static final Logger log = LoggerFactory.getLogger(Visits.class);

  private Visits() {}

  /** Records a visit to each page. The policy gives each page its label. */
  public static void record(Enforcer enforcer, Path file, List<String> pages) throws IOException {
    GuardedAppender.bind(enforcer);
    try (FileSink visits = FileSink.open(enforcer, "analytics-log", file)) {
      for (String page : pages) {
        try (Scope request = enforcer.enter(page)) {
          log.warn("A visit to {}", page);
          visits.writeLine("ann visited " + page);
        } catch (BlockedException e) {
          log.warn("A visit was not recorded");
        }
      }
    }
  }
}
