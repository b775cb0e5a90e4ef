package dev.pmesh.promisecheck.client;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.slf4j.LoggerFactory;

/** A careless service's output through stock loggers, standard streams and files, all unwrapped. */
record StockExits(Service service, Path export) {
  private static final Logger JDK_LOG = Logger.getLogger(StockExits.class.getName());

  void spill(Payload data, SplittableRandom random) {
    String text = data.text();
    switch (random.nextInt(10)) {
      case 0 -> System.out.println("On standard output " + text);
      case 1 -> System.err.printf("On standard error %s%n", text);
      case 2 -> JDK_LOG.log(Level.WARNING, "In the JDK log {0}", text);
      case 3 -> new IllegalStateException("In a stack trace " + text).printStackTrace();
      case 4 -> new Thread(() -> fail(text)).start();
      case 5, 6, 7 -> AppLog.mention(LoggerFactory.getLogger(StockExits.class), data, random);
      default -> export(data);
    }
  }

  private static void fail(String text) {
    throw new IllegalStateException("Uncaught " + text);
  }

  private void export(Payload data) {
    try {
      Files.writeString(export, data.text() + "\n", CREATE, APPEND);
      service.recorder().add(Kind.ACKED, Hop.EXPORT, Rules.FILES, data, data.sent(), "");
    } catch (IOException | RuntimeException e) {
      service.failed(Hop.EXPORT, Rules.FILES, data, e);
    }
  }
}
