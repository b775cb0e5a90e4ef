package dev.pmesh.enforcer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.agent.AgentJar;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How the agent gets into a JVM of its own. */
@Timeout(120)
class AgentStartTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String NO_ATTACH = "-XX:+DisableAttachMechanism";
  private static final String SERVICE = Service.class.getName();

  /** Loads the application as Spring Boot does, below a class path that has only the agent. */
  private static final String LAUNCHER =
      """
      import java.io.File;
      import java.net.URL;
      import java.net.URLClassLoader;

      class Launcher {
        public static void main(String[] args) throws Exception {
          String[] paths = args[0].split(File.pathSeparator);
          URL[] urls = new URL[paths.length];
          for (int i = 0; i < paths.length; i++) {
            urls[i] = new File(paths[i]).toURI().toURL();
          }
          ClassLoader nested = new URLClassLoader(urls, ClassLoader.getSystemClassLoader());
          Thread.currentThread().setContextClassLoader(nested);
          nested.loadClass(args[1]).getMethod("main", String[].class).invoke(null, (Object) args);
        }
      }
      """;

  /** Uses pools and a cache that were at work before its enforcer started. */
  public static final class Service {
    public static void main(String[] args) throws Exception {
      List<ExecutorService> pools =
          List.of(
              Executors.newFixedThreadPool(1),
              Executors.newScheduledThreadPool(1),
              new ForkJoinPool(1));
      Cache<String, String> cache = CacheBuilder.newBuilder().build();
      try {
        for (ExecutorService pool : pools) {
          pool.submit(() -> cache.put("weather", "fine")).get();
        }
        MeshFixture mesh = new MeshFixture() {};
        for (ExecutorService pool : pools) {
          CompletableFuture<String> faith = new CompletableFuture<>();
          mesh.assertRaises(
              () -> {
                pool.execute(() -> faith.complete(mesh.readReligion()));
                cache.put("ann", faith.get());
              });
          mesh.assertRaises(() -> pool.submit(() -> cache.getIfPresent("ann")).get());
          mesh.assertDoesNotRaise(() -> pool.submit(() -> cache.getIfPresent("weather")).get());
        }
        mesh.stop();
      } finally {
        pools.forEach(ExecutorService::shutdownNow);
      }
    }
  }

  private record Exit(int code, String output) {}

  private static Exit java(String... args) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(List.of(args));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Exit(process.waitFor(), output);
  }

  private static void assertSucceeds(Exit exit) {
    assertThat(exit.code).as(exit.output).isZero();
  }

  @Test
  void anEnforcerAttachesTheAgentToAJvmThatIsAlreadyAtWork() throws Exception {
    assertSucceeds(java("-cp", CLASS_PATH, SERVICE));
  }

  @Test
  void anEnforcerThatCannotAttachRefusesToStartAndNamesTheOption() throws Exception {
    Exit exit = java(NO_ATTACH, "-cp", CLASS_PATH, SERVICE);
    assertThat(exit.code).isNotZero();
    assertThat(exit.output).contains("add -javaagent:");
  }

  @Test
  void theOptionServesAnApplicationInAClassLoaderOfItsOwn(@TempDir Path dir) throws Exception {
    String launcher = Files.writeString(dir.resolve("Launcher.java"), LAUNCHER).toString();
    assertSucceeds(
        java(NO_ATTACH, AgentJar.option(), "-cp", dir.toString(), launcher, CLASS_PATH, SERVICE));
  }
}
