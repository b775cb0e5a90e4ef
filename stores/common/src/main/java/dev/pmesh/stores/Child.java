package dev.pmesh.stores;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A node's process, which can be stopped in several ways and started again. Signals reach its
 * descendants too. It is killed when this JVM exits, unless it was detached.
 */
public final class Child implements AutoCloseable {
  public static final Duration GRACE = Duration.ofSeconds(20);
  private static final int LOG_TAIL_BYTES = 3000;

  private final Launch launch;
  private volatile Process process;

  /** Where the present process began to write its log. */
  private volatile long logStart;

  private Child(Launch launch, Map<String, String> environment) {
    this.launch = launch;
    this.logStart = launch.log().toFile().length();
    this.process = spawn(launch, environment);
  }

  public static Child start(Launch launch) {
    return start(launch, Map.of());
  }

  /** As above, with variables that only this start has, and no later one. */
  public static Child start(Launch launch, Map<String, String> environment) {
    return new Child(launch, environment);
  }

  /** Starts the node again, unless it is running. */
  public synchronized void start() {
    if (!alive()) {
      logStart = launch.log().toFile().length();
      process = spawn(launch, Map.of());
    }
  }

  public Launch launch() {
    return launch;
  }

  public long pid() {
    return process.pid();
  }

  public ProcessHandle handle() {
    return process.toHandle();
  }

  public boolean alive() {
    return process.isAlive();
  }

  /** Ends the process at once, as a crash would, and waits until it is gone. */
  public synchronized void kill() {
    ProcessTrees.kill(handle());
    awaitEnd();
  }

  /** Asks the process to end, and kills it if it has not after 20 seconds. */
  public void stop() {
    stop(GRACE);
  }

  public synchronized void stop(Duration grace) {
    ProcessTrees.stop(handle(), grace);
    awaitEnd();
  }

  public void pause() {
    ProcessTrees.pause(handle());
  }

  public void resume() {
    ProcessTrees.resume(handle());
  }

  /** Waits for the process to end by itself, and gives its exit code. */
  public int exitCode() {
    awaitEnd();
    return process.exitValue();
  }

  /** Lets the running process outlive this JVM. */
  public void detach() {
    Reaper.release(handle());
  }

  /**
   * Polls until the node is ready.
   *
   * @throws IllegalStateException with the end of its log, if it dies or the time runs out
   */
  public void await(String what, Duration limit, BooleanSupplier ready) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!ready.getAsBoolean()) {
      if (!alive()) {
        throw failure("ended with code " + exitCode() + " before " + what);
      }
      if (System.nanoTime() - deadline > 0) {
        throw failure("took over " + limit.toSeconds() + " s for " + what);
      }
      ProcessTrees.sleepBriefly();
    }
  }

  /** The end of the node's log. */
  public String logTail() {
    return logTailFrom(0);
  }

  /** The rest of a whole line from these words on, if the present process has just logged one. */
  public Optional<String> says(String words) {
    String tail = logTailFrom(logStart);
    int start = tail.indexOf(words);
    int end = start < 0 ? -1 : tail.indexOf('\n', start);
    return end < 0 ? Optional.empty() : Optional.of(tail.substring(start, end));
  }

  private String logTailFrom(long earliest) {
    try (var in = Files.newInputStream(launch.log())) {
      in.skipNBytes(Math.max(earliest, Files.size(launch.log()) - LOG_TAIL_BYTES));
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      return "(cannot read " + launch.log() + ": " + e + ")";
    }
  }

  @Override
  public void close() {
    kill();
  }

  private IllegalStateException failure(String cause) {
    return new IllegalStateException(
        launch.name() + " " + cause + ". " + launch.log() + " ends with:\n" + logTail());
  }

  /** Once it is gone, {@code onExit} waits for whatever has been given its number since. */
  private void awaitEnd() {
    if (process.isAlive()) {
      process.onExit().join();
    }
  }

  private static Process spawn(Launch launch, Map<String, String> environment) {
    List<String> command = launch.command();
    try {
      Files.createDirectories(launch.dir());
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().putAll(environment);
      Process process =
          builder
              .directory(launch.dir().toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(launch.log().toFile()))
              .command(openingItsLog(launch, command))
              .start();
      process.getOutputStream().close();
      Reaper.watch(process.toHandle());
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + launch.name() + ": " + e.getMessage(), e);
    }
  }

  /** An enforcer in this JVM would relay the node's output, and only until it closes. */
  private static List<String> openingItsLog(Launch launch, List<String> command) {
    String log = launch.log().toAbsolutePath().toString();
    return Stream.concat(Stream.of("sh", "-c", "exec \"$@\" >>\"$0\" 2>&1", log), command.stream())
        .toList();
  }
}
