package dev.pmesh.weaver.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.agent.SpareFields;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.MeshFixture;
import dev.pmesh.weaver.futures.LibraryCallbacksTest;
import dev.pmesh.weaver.futures.SharedFuturesTest;
import dev.pmesh.weaver.threads.StockThreadsTest;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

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
                cache.put("ann", faith.get(30, TimeUnit.SECONDS));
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

  record Exit(int code, String output) {}

  static Exit java(String... args) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(List.of(args));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Exit(process.waitFor(), output);
  }

  static void assertSucceeds(Exit exit) {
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

  /** Other tests attach the agent, and so keep the marks of futures in a weak table. */
  public static final class FuturesWithAField {
    public static void main(String[] args) throws Exception {
      for (Class<?> type :
          List.of(
              CompletableFuture.class, FutureTask.class, ForkJoinTask.class, AtomicBoolean.class)) {
        assertThat(type.getDeclaredField(SpareFields.NAME)).isNotNull();
      }
      var summary = new SummaryGeneratingListener();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(
                      selectClass(LibraryCallbacksTest.class),
                      selectClass(SharedFuturesTest.class),
                      selectClass(StockThreadsTest.class),
                      selectMethod(
                          "dev.pmesh.weaver.heap.SharedPlacesTest#containersAndTheirViews"))
                  .build(),
              summary);
      summary.getSummary().printFailuresTo(new PrintWriter(System.out, true, UTF_8));
      System.exit(
          summary.getSummary().getTestsSucceededCount() > 0
                  && summary.getSummary().getTotalFailureCount() == 0
              ? 0
              : 1);
    }
  }

  @Test
  void theOptionGivesFuturesAFieldThatKeepsTheSameLabels() throws Exception {
    assertSucceeds(java(AgentJar.option(), "-cp", CLASS_PATH, FuturesWithAField.class.getName()));
  }

  @Test
  void theOptionServesAnApplicationInAClassLoaderOfItsOwn(@TempDir Path dir) throws Exception {
    String launcher = Files.writeString(dir.resolve("Launcher.java"), LAUNCHER).toString();
    assertSucceeds(
        java(NO_ATTACH, AgentJar.option(), "-cp", dir.toString(), launcher, CLASS_PATH, SERVICE));
  }

  @Test
  void alsoIfThatRegistersACleanerForEachClassAsSpringBootsDoes(@TempDir Path dir)
      throws Exception {
    String cleaning =
        """
        getSystemClassLoader()) {
          final java.lang.ref.Cleaner cleaner = java.lang.ref.Cleaner.create();

          protected Class<?> findClass(String name) throws ClassNotFoundException {
            cleaner.register(new Object(), () -> {});
            return super.findClass(name);
          }
        };
        """;
    String source = LAUNCHER.replace("getSystemClassLoader());", cleaning);
    String launcher = Files.writeString(dir.resolve("Launcher.java"), source).toString();
    assertSucceeds(
        java(NO_ATTACH, AgentJar.option(), "-cp", dir.toString(), launcher, CLASS_PATH, SERVICE));
  }

  /** Its first failure with a label makes the agent load classes of its own. */
  public static final class Failing {
    public static void main(String[] args) throws Exception {
      MeshFixture mesh = new MeshFixture() {};
      List<Exception> failures = new ArrayList<>();
      try (Exits exits = Exits.guard(mesh.gate)) {
        mesh.request(() -> failures.add(new Exception(mesh.readReligion())));
        mesh.assertRaises(() -> assertThat(failures.get(0)).hasMessage("a faith"));
      }
      mesh.stop();
    }
  }

  @Test
  void suchAnApplicationsFailuresAreLabelledToo(@TempDir Path dir) throws Exception {
    String launcher = Files.writeString(dir.resolve("Launcher.java"), LAUNCHER).toString();
    String main = Failing.class.getName();
    assertSucceeds(java(AgentJar.option(), "-cp", dir.toString(), launcher, CLASS_PATH, main));
  }
}
