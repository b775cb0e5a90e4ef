package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final String address = "127.0.0.1:" + Ports.free();

  @Test
  void aKilledNodeStartsFromItsArchiveAndAlsoWithADamagedOneOrNone() throws IOException {
    Authority authority = Authority.open(dir.resolve("ca"));
    var root = authority.issue(new Identity(Role.CONTROL, "c0"), dir.resolve("c0"));
    var credentials = authority.issue(new Identity(Role.ADMIN, "admin"), dir.resolve("admin"));
    Path home = dir.resolve("home");
    Path archive = home.resolve("classes.jsa");
    try (Child node = Child.start(launch(home), FirstUse.handDown(root));
        var admin = new AdminClient(credentials, List.of(address), Plane.LONG)) {
      admin.apply(Policies.TIGHT);
      await().atMost(Plane.LONG.multipliedBy(3)).until(() -> Files.exists(archive));
      node.kill();
      node.start();
      assertThat(admin.policy().version()).isEqualTo(1);
      assertThat(mappedFiles(node)).contains(archive.toString());

      node.kill();
      byte[] bytes = Files.readAllBytes(archive);
      bytes[bytes.length / 2] ^= 1;
      Files.delete(archive);
      Files.write(archive, bytes);
      node.start();
      assertThat(admin.policy().version()).isEqualTo(1);
      assertThat(mappedFiles(node)).doesNotContain(archive.toString());

      node.kill();
      Plane.wipe(home);
      node.start();
      admin.found();
      assertThat(admin.policy().version()).isZero();
    }
  }

  @Test
  void aFolderWithAColonGetsNoArchive() {
    assertThat(ClassArchive.options(Path.of("/srv/run"), "a.jar")).isNotEmpty();
    assertThat(ClassArchive.options(Path.of("/srv/run-18:45:00"), "a.jar")).isEmpty();
  }

  private Launch launch(Path home) {
    String jars = onlyJars();
    List<String> options = new ArrayList<>(ClassArchive.options(home, jars));
    options.add("-XX:TieredStopAtLevel=1");
    // As with a heap of over 32 GB.
    options.add("-XX:-UseCompressedOops");
    List<String> args =
        List.of(
            "--name=c0",
            "--dir=" + home.resolve("data"),
            "--credentials=" + dir.resolve("c0"),
            "--roots=c0=" + address);
    List<String> command =
        new ArrayList<>(
            Jvm.launch("c0", home, 256, options, ControlMain.class.getName(), args).command());
    command.set(command.indexOf("-cp") + 1, jars);
    return new Launch("c0", command, home);
  }

  /** This JVM's class path with its folders packed, as the JVM archives nothing else. */
  private String onlyJars() {
    List<String> jars = new ArrayList<>();
    for (String entry :
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .split(System.getProperty("java.class.path"))) {
      String jar = entry;
      if (Files.isDirectory(Path.of(entry))) {
        jar = dir.resolve(jars.size() + ".jar").toString();
        ToolProvider packer = ToolProvider.findFirst("jar").orElseThrow();
        assertThat(packer.run(System.out, System.err, "cf", jar, "-C", entry, ".")).isZero();
      }
      jars.add(jar);
    }
    return String.join(File.pathSeparator, jars);
  }

  private static String mappedFiles(Child node) throws IOException {
    return Files.readString(Path.of("/proc", "" + node.pid(), "maps"));
  }
}
