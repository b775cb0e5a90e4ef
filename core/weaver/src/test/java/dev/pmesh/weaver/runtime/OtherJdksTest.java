package dev.pmesh.weaver.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.pmesh.agent.AgentJar;
import dev.pmesh.weaver.MeshFixture;
import dev.pmesh.weaver.runtime.AgentStartTest.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** An enforcer does not start on a JDK in which a barrier or an advice would be missing. */
@Timeout(120)
class OtherJdksTest {
  @TempDir Path patch;

  public static final class Service {
    public static void main(String[] args) {
      new MeshFixture() {}.stop();
    }
  }

  private Exit startWithRenamed(String type, String method, String option) throws Exception {
    ClassWriter renamed = new ClassWriter(0);
    @SuppressWarnings("deprecation") // The other constructor is missing from older versions.
    Remapper names =
        new Remapper() {
          @Override
          public String mapMethodName(String owner, String name, String descriptor) {
            return name.equals(method) ? "renamed" : name;
          }
        };
    new ClassReader(type).accept(new ClassRemapper(renamed, names), 0);
    Path file = patch.resolve(type + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, renamed.toByteArray());
    return AgentStartTest.java(
        option,
        "--patch-module=java.base=" + patch,
        "-cp",
        System.getProperty("java.class.path"),
        Service.class.getName());
  }

  @Test
  void aRenamedMethodThatNeedsABarrier() throws Exception {
    Exit exit = startWithRenamed("java/io/ObjectOutputStream", "writeObject0", AgentJar.option());
    assertThat(exit.code()).isNotZero();
    assertThat(exit.output())
        .contains("do not fit [java.io.ObjectOutputStream]", "no method writeObject0");
  }

  @Test
  void alsoIfTheAgentAttaches() throws Exception {
    Exit exit = startWithRenamed("java/util/TreeMap", "addEntry", "-ea");
    AgentStartTest.assertSucceeds(exit);
    exit = startWithRenamed("java/io/ObjectOutputStream", "writeObject0", "-ea");
    assertThat(exit.code()).isNotZero();
    assertThat(exit.output()).contains("do not fit [java.io.ObjectOutputStream]");
  }

  @Test
  void aMissingClassThatNeedsAdvice() throws Exception {
    Jdk.requireClass("sun.nio.ch.NioSocketImpl");
    Jdk.requireClass("com.example.AbsentLibrary");
    assertThatIllegalStateException()
        .isThrownBy(() -> Jdk.requireClass("sun.nio.ch.RenamedSocketImpl"))
        .withMessageContaining("has no class sun.nio.ch.RenamedSocketImpl");
  }

  @Test
  void aLaterRelease() {
    Jdk.requireKnown(Runtime.Version.parse("25.0.3"));
    assertThatIllegalStateException()
        .isThrownBy(() -> Jdk.requireKnown(Runtime.Version.parse("26")))
        .withMessageContaining("JDK 26 is newer than 25");
  }
}
