package dev.pmesh.stores.kafka;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A step that a node repeats for as long as its process lives. */
interface Routine {
  Logger LOG = LoggerFactory.getLogger(Routine.class);

  void step() throws IOException, InterruptedException;

  static void repeat(String name, long pauseMillis, Routine routine) {
    Thread thread = new Thread(() -> routine.run(name, pauseMillis), name);
    thread.setDaemon(true);
    thread.start();
  }

  private void run(String name, long pauseMillis) {
    try {
      while (true) {
        try {
          step();
          Thread.sleep(pauseMillis);
        } catch (IOException | RuntimeException e) {
          LOG.warn("{} failed, and tries again in a second", name, e);
          Thread.sleep(1000);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
