package dev.pmesh.weaver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import dev.pmesh.agent.AgentJar;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Runs tests that need the API of Java 25. Each is a source file among the resources. */
public final class Java25 {
  private Java25() {}

  public static void assertPasses(String source) throws Exception {
    assumeTrue(Runtime.version().feature() == 25);
    Process run =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                AgentJar.option(),
                "--enable-preview",
                "--source=25",
                "-cp",
                System.getProperty("java.class.path"),
                Path.of(Resources.getResource("shop/" + source).toURI()).toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(run.getInputStream().readAllBytes(), UTF_8);
    assertThat(run.waitFor()).as(output).isZero();
  }

  /** For such a file's {@code main}: runs each public method on a fixture of its own, and exits. */
  public static void runAll(Class<?> tests, Supplier<MeshFixture> fixtures) throws Exception {
    int passed = 0;
    int failed = 0;
    for (Method test : tests.getDeclaredMethods()) {
      if (test.getModifiers() == Modifier.PUBLIC) {
        MeshFixture fixture = fixtures.get();
        try {
          test.invoke(fixture);
          passed++;
        } catch (InvocationTargetException e) {
          failed++;
          System.out.println(test.getName() + " failed");
          e.getCause().printStackTrace(System.out);
        } finally {
          fixture.stop();
        }
      }
    }
    System.exit(passed > 0 && failed == 0 ? 0 : 1);
  }
}
