package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;

/**
 * A database in this process keeps no labels, and writes its files from native code or a thread of
 * its own. Any other database is behind a socket, which is guarded.
 */
@AutoService(Weaving.class)
public final class EmbeddedDatabases implements Weaving {
  private static final List<String> DRIVERS =
      List.of("org.apache.derby.", "org.duckdb.", "org.h2.", "org.hsqldb.", "org.sqlite.");
  private static final String WRITES = "execute(Large)?(Update|Batch)?|addBatch";

  @Override
  public void declare(Weaver weaver) {
    Kind kind =
        new Kind(
            List.of("Statement"),
            name -> DRIVERS.stream().noneMatch(name::startsWith),
            Pattern.compile(WRITES).asMatchPredicate());
    weaver.advise(kind, isPublic().and(nameMatches(WRITES)), Write.class);
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      Zone zone = Exits.unchecked();
      if (zone != null) {
        throw zone.gate()
            .refusal(
                RefusedException.Reason.UNTRACEABLE,
                "an embedded database would keep this zone's data without its label; use"
                    + " PostgreSQL through GuardedDataSource, or a FileSink");
      }
    }
  }
}
