package dev.pmesh.stores.keeper;

import dev.pmesh.stores.Launch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pipes stand in for a volume on which both a keeper's syncs and its log hang. */
class HungDiskTest extends Failovers {
  @Override
  Launch adapt(Launch keeper) {
    return keeper.through(List.of("bash", "-c", "exec \"$@\" > >(exec cat) 2>&1", "keeper"));
  }

  @Test
  void primaryThatCannotEvenLogIsReplaced() throws Exception {
    Node first = primary(nodes);
    ProcessHandle reader =
        first
            .keeper()
            .handle()
            .children()
            .filter(child -> child.info().command().orElse("").endsWith("/cat"))
            .findAny()
            .orElseThrow();
    signal("STOP", reader.pid());
    Path log = Path.of("/proc/" + first.keeper().pid() + "/fd/2");
    // One byte at a time, until the pipe has no room for any.
    shell("! dd if=/dev/zero of=%s bs=1 oflag=nonblock 2>%s", log, dir.resolve("full"));
    write(nodes);

    shell("mkfifo %1$s; mv %1$s %2$s", dir.resolve("pipe"), first.server().dir().resolve("probe"));
    write(without(first));
  }
}
