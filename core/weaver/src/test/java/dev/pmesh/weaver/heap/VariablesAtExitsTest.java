package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A variable of a closed scope, on a thread whose past is forgotten as its enforcer closes. */
class VariablesAtExitsTest {
  @AutoClose private final GuardedProcess app;

  VariablesAtExitsTest() throws Exception {
    app = new GuardedProcess();
  }

  @Test
  void itIsNotWrittenAfterTheEnforcerHasClosed(@TempDir Path dir) throws Exception {
    String faith;
    try (Scope request = app.enforcer.enter("faith")) {
      faith = GuardedProcess.FAITH;
    }
    app.closeEnforcer();
    Custody.forgetKept();
    assertThatThrownBy(() -> Files.writeString(dir.resolve("last"), faith))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(dir.resolve("last")).doesNotExist();
    assertThat(Files.writeString(dir.resolve("stopped"), "done")).hasContent("done");
  }
}
