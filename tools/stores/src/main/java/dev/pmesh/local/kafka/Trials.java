package dev.pmesh.local.kafka;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Switches for measurements, from the system properties x.NAME or the file x.file. */
public final class Trials {
  private static volatile Properties now = new Properties();

  private Trials() {}

  static void start() {
    Path file = Path.of(System.getProperty("x.file", "/nonexistent"));
    Routine.repeat("trials", 200, () -> {
      if (Files.exists(file)) {
        try (var in = Files.newInputStream(file)) {
          Properties read = new Properties();
          read.load(in);
          now = read;
        } catch (java.io.IOException e) {
          throw new java.io.UncheckedIOException(e);
        }
      }
    });
  }

  public static int get(String name, int otherwise) {
    String value = now.getProperty(name);
    return value == null ? otherwise : Integer.parseInt(value);
  }
}
