package dev.pmesh.promisecheck.run;

import com.google.common.net.HostAndPort;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waiting, retrying and running small commands. */
final class Chores {
  private static final Logger log = LoggerFactory.getLogger(Chores.class);

  private Chores() {}

  static void sleepUntil(long time) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(time - Event.now());
  }

  /** Repeats an attempt until it gives true without throwing, and says whether that was in time. */
  static boolean within(int seconds, String what, Callable<Boolean> attempt)
      throws InterruptedException {
    long end = Event.now() + seconds * Event.SECOND;
    do {
      try {
        if (attempt.call()) {
          return true;
        }
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        log.info("Could not {} yet: {}", what, e.toString());
        Thread.sleep(300);
      }
      Thread.sleep(20);
    } while (Event.now() < end);
    return false;
  }

  static void insist(String what, Callable<Boolean> attempt) throws InterruptedException {
    if (!within(180, what, attempt)) {
      throw new IllegalStateException("Could not " + what + " in three minutes");
    }
  }

  static boolean listening(String address) {
    HostAndPort parts = HostAndPort.fromString(address);
    return Ports.listening(parts.getHost(), parts.getPort());
  }

  static void shell(Object... words) throws IOException, InterruptedException {
    List<String> command = List.of(words).stream().map(Object::toString).toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> output = process.inputReader().lines().toList();
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed: " + output);
    }
  }
}
