package dev.pmesh.control;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Enforcers that sign each other's slices. Each keeps sending religion to ads and to the ranker,
 * and prints when each attempt began.
 */
final class Listeners {
  private Listeners() {}

  /**
   * Arguments: credentials, the control nodes with commas, and ZONE:PORT for each enforcer. With
   * none of those it is a service like any other, whose environment says where it runs.
   */
  public static void main(String[] args) throws InterruptedException {
    Credentials own = Credentials.load(Path.of(args[0]));
    List<String> nodes = Splitter.on(',').splitToList(args[1]);
    if (args.length == 2) {
      work(Enforcer.connect(own.dir(), nodes));
    }
    for (String place : List.of(args).subList(2, args.length)) {
      WardenLink link = new WardenLink(own, nodes, environment(place));
      Enforcer enforcer = Enforcer.start(own, link, new AuditClient(own, link));
      var unused = enforcer.awaitLease(Plane.LONG);
      work(enforcer);
    }
  }

  static Map<String, String> environment(String place) {
    List<String> parts = Splitter.on(':').splitToList(place);
    return Map.of(
        "PMESH_MACHINE", "machine in " + parts.get(0),
        "PMESH_AVAILABILITY_ZONE", parts.get(0),
        "PMESH_PANEL_PORTS", parts.get(1));
  }

  private static void work(Enforcer enforcer) {
    for (String destination : List.of("ads", "ranker")) {
      new Thread(() -> keepSending(enforcer, destination)).start();
    }
  }

  private static void keepSending(Enforcer enforcer, String destination) {
    while (true) {
      long began = System.nanoTime();
      Policies.Outcome outcome = Policies.send(enforcer, destination);
      System.out.println("attempt " + destination + " " + outcome + " " + began);
      LockSupport.parkNanos(50_000_000);
    }
  }
}
