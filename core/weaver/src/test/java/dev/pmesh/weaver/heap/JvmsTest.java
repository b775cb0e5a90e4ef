package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import dev.pmesh.agent.AgentJar;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Labels in headers depend on the JVM, so their tests run again under each kind. */
@Timeout(300)
class JvmsTest {
  public static final class Again {
    public static void main(String[] args) {
      var listener = new SummaryGeneratingListener();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(selectClass(BirthsTest.class), selectClass(LoopsTest.class))
                  .build(),
              listener);
      var summary = listener.getSummary();
      summary.printFailuresTo(new PrintWriter(System.out, true, UTF_8));
      System.exit(summary.getTestsSucceededCount() > 0 && summary.getFailures().isEmpty() ? 0 : 1);
    }
  }

  private static void assertSucceeds(Class<?> main, String... options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:ActiveProcessorCount=2", AgentJar.option()));
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Serial", "Parallel", "G1", "Z"})
  void eachCollectorKeepsThem(String collector) throws Exception {
    assertSucceeds(Again.class, "-XX:+Use" + collector + "GC");
  }

  @Test
  @EnabledForJreRange(minVersion = 25)
  void compactHeadersHaveNoRoomAndLoseNoLabel() throws Exception {
    assertSucceeds(Again.class, "-XX:+UseCompactObjectHeaders", "-Dexpect.cells=true");
  }

  @Test
  void anUntestedJvmIsToldFromATestedOne() {
    String flags = "-XX:CICompilerCount=2 -XX:+UseG1GC\n";
    assertThat(KnownJvms.isTested(21, "amd64", flags)).isTrue();
    assertThat(KnownJvms.isTested(26, "amd64", flags)).isFalse();
    assertThat(KnownJvms.isTested(21, "aarch64", flags)).isFalse();
    assertThat(KnownJvms.isTested(21, "amd64", "")).isFalse();
    assertThat(KnownJvms.isTested(21, "amd64", "-XX:+UseShenandoahGC")).isFalse();
    assertThat(KnownJvms.isTested(21, "amd64", flags + "-XX:+UseJVMCICompiler")).isFalse();
  }

  /** Unless it is alone, a second enforcer starts before the policy asks for one label. */
  public static final class WithOneLabel {
    static String last = "";

    static final class Note {
      String text = "";

      void keep(String more) {
        text = more;
        last = more;
      }
    }

    public static void main(String[] args) throws Exception {
      boolean isAlone = Boolean.getBoolean("alone");
      MeshFixture mesh = new MeshFixture() {};
      Note note = new Note();
      if (!isAlone) {
        mesh.mesh.enforcer("ranker");
      }
      OneLabel.follow(mesh.gate);
      mesh.assertDoesNotRaise(() -> note.keep("tea"));
      assertThat(HeapBarriers.areInCode()).isTrue();

      mesh.mesh.apply(
          MeshFixture.POLICY.replace("carrier: true", "carrier: true, one_label: true"));
      mesh.request(() -> note.keep(mesh.readReligion()));
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals(OneLabel.THREAD)) {
          thread.join();
        }
      }
      mesh.assertRaises(() -> assertThat(note.text).isEqualTo("a faith"));
      mesh.mesh.apply(MeshFixture.POLICY); // It has one label until it restarts.
      mesh.assertRaises(() -> assertThat(last).isEqualTo("a faith"));

      // Another service's write shows whether the loaded code still has barriers.
      Enforcer later = mesh.mesh.enforcer("ranker");
      inAZone(
          later,
          Label.PUBLIC,
          () -> {
            assertThat(Zone.current().label().covers(mesh.religion)).isEqualTo(isAlone);
            assertThat(note.text).isEqualTo("a faith");
            assertThat(Zone.current().label().covers(mesh.religion)).isTrue();
          });
      Label affinity = mesh.mesh.label("affinity");
      inAZone(later, affinity, () -> note.keep("a score"));
      mesh.request(
          () -> {
            assertThat(note.text).isEqualTo("a score");
            assertThat(mesh.sendTo("ranker")).contains("affinity");
          });
      Note other = new Note();
      inAZone(later, mesh.religion, () -> other.keep("a faith"));
      assertThat(Stamps.ofAll(other) == null).isEqualTo(isAlone);
      inAZone(
          later,
          Label.PUBLIC,
          () -> {
            assertThat(other.text).isEqualTo("a faith");
            assertThat(Zone.current().label().covers(mesh.religion)).isTrue();
          });
      System.exit(0);
    }

    private static void inAZone(Enforcer enforcer, Label label, Runnable step) {
      try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
          Scope zone = enforcer.gate().open(label, "a test", null).attach()) {
        step.run();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneLabelTakesTheBarriersOutOnlyWhereNoOtherEnforcerHasRun(boolean isAlone) throws Exception {
    assertSucceeds(WithOneLabel.class, "-Dalone=" + isAlone, "-XX:TieredStopAtLevel=1");
  }
}
