package dev.pmesh.control;

import dev.pmesh.enforcer.Enforcer;
import java.nio.file.Path;
import java.util.List;

/** A service that keeps sending religion to ads, and prints when each attempt began. */
final class Sender {
  private Sender() {}

  public static void main(String[] args) throws InterruptedException {
    try (Enforcer enforcer =
        Enforcer.connect(Path.of(args[0]), List.of(args).subList(1, args.length))) {
      Policies.Outcome outcome;
      do {
        long began = System.nanoTime();
        outcome = Policies.send(enforcer, "ads");
        System.out.println("attempt " + outcome + " " + began);
        Thread.sleep(1);
      } while (outcome != Policies.Outcome.BLOCKED);
    }
  }
}
