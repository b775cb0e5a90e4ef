package dev.pmesh.tidewell.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;

/** Runs one of the system's programs. */
final class Tool {
  private Tool() {}

  static void run(String... command) {
    feed("", command);
  }

  /** Throws {@link CannotInject} with the program's words if it is missing or fails. */
  static void feed(String input, String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream in = process.getOutputStream()) {
        in.write(input.getBytes(UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CannotInject(command[0] + " failed: " + output.lines().findFirst().orElse(""));
      }
    } catch (IOException e) {
      throw new CannotInject(command[0] + " cannot be run: " + e.getMessage());
    }
  }
}
