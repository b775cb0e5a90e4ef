package dev.pmesh.weaver.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.FileHandler;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Public data needs no check, but its source may gain a category, so where it goes is counted. */
class PublicExitsTest {
  @TempDir Path dir;

  @Test
  void publicWritesOfARequestAreCountedForEachListedFileAndProcess() throws Exception {
    String file = "file:" + dir + "/";
    try (var app =
        new GuardedProcess(
            file + "a*", "ads", file + "b*", "ads", file + "c*", "ads", "process:true", "ads")) {
      app.inPublic(
          () -> {
            Files.writeString(dir.resolve("a.csv"), "x");
            try (OutputStream out = new FileOutputStream(dir.resolve("b.csv").toFile())) {
              out.write(1);
            }
            new ProcessBuilder("true").start().waitFor();
          });
      Files.writeString(dir.resolve("c.csv"), "by no request");

      assertThat(reached(app)).containsOnly("app", file + "a*", file + "b*", "process:true");
    }
  }

  @Test
  void soAreThoseToUnlistedFilesProcessesAndPorts() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var older = new Socket(server.getInetAddress(), server.getLocalPort());
        var app = new GuardedProcess();
        var accepted = server.accept()) {
      app.inPublic(
          () -> {
            Files.writeString(dir.resolve("export.csv"), "x");
            new ProcessBuilder("true").start().waitFor();
            older.getOutputStream().write(1);
            accepted.getOutputStream().write(1);
          });
      assertThat(reached(app))
          .containsOnly(
              "app",
              "file:(unlisted)",
              "process:(unlisted)",
              "net:(unlisted)",
              "port:" + server.getLocalPort());
    }
  }

  @Test
  void aLoggersFileCountsAsTheLogAlone() throws Exception {
    Logger log = Logger.getAnonymousLogger();
    FileHandler file = new FileHandler(dir + "/app.log");
    log.setUseParentHandlers(false);
    log.addHandler(file);
    try (var app = new GuardedProcess()) {
      app.inPublic(() -> log.warning("home"));
      file.close();
      assertThat(reached(app)).containsOnly("app", "log:app");
    }
  }

  private static List<String> reached(GuardedProcess app) {
    app.enforcer.close();
    return app.mesh.tallies().stream()
        .flatMap(tally -> tally.flows().stream())
        .map(FlowCount::destination)
        .toList();
  }
}
