package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import dev.pmesh.agent.AgentJar;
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

  public static final class WithNoBarriers {
    static String last = "";

    public static void main(String[] args) throws Exception {
      MeshFixture mesh = new MeshFixture() {};
      mesh.assertDoesNotRaise(() -> last = "tea");
      mesh.request(() -> last = mesh.readReligion());
      assertThat(
              Stamps.ofAll(
                  FieldSite.holderOfStatics("dev/pmesh/weaver/heap/JvmsTest$WithNoBarriers")
                      .intern()))
          .isNull();
      mesh.assertRaises(() -> assertThat(last).isEqualTo("a faith"));
      System.exit(0);
    }
  }

  @Test
  void withNoBarriersAllWorkHasAllLabelsThoughThePolicyDoesNotAskForThat() throws Exception {
    assertSucceeds(WithNoBarriers.class, "-Dpmesh.heap.barriers=false");
  }
}
