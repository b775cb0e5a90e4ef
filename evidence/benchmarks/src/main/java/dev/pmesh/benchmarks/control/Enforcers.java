package dev.pmesh.benchmarks.control;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A process of many real enforcers. It looks at all of them in turn, and prints each change. */
public final class Enforcers {
  private static final int SWEEP_MILLIS = 10;

  /**
   * What a sweep saw.
   *
   * @param previous when the sweep before it began, which was the last to see the earlier state
   * @param oldest the oldest version under which any enforcer would let a transfer pass
   */
  record State(long previous, long seen, int leased, long oldest) {
    static final String PREFIX = "state ";

    static State parse(String line) {
      String[] fields = line.split(" ", -1);
      return new State(
          Long.parseLong(fields[1]),
          Long.parseLong(fields[2]),
          Integer.parseInt(fields[3]),
          Long.parseLong(fields[4]));
    }

    String line() {
      return PREFIX + previous + " " + seen + " " + leased + " " + oldest;
    }
  }

  private Enforcers() {}

  /** Arguments: how many, their blocks a second, their credentials, and the seeds. */
  public static void main(String[] args) throws InterruptedException {
    Credentials credentials = Credentials.load(Path.of(args[2]));
    List<String> seeds = List.of(args).subList(3, args.length);

    List<Enforcer> all = new ArrayList<>();
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      WardenLink link = new WardenLink(credentials, seeds);
      all.add(Enforcer.start(credentials, link, new AuditClient(credentials, link)));
    }
    var traffic = new Traffic(all, Double.parseDouble(args[1]));
    State last = new State(0, 0, -1, 0);
    for (long previous = System.nanoTime(); ; Thread.sleep(SWEEP_MILLIS)) {
      long began = System.nanoTime();
      State now = sweep(all, previous);
      if (now.leased != last.leased || now.oldest != last.oldest) {
        System.out.println(now.line());
      }
      last = now;
      previous = began;
      traffic.catchUp();
    }
  }

  private static State sweep(List<Enforcer> all, long previous) throws InterruptedException {
    int leased = 0;
    long oldest = Long.MAX_VALUE;
    for (Enforcer enforcer : all) {
      try {
        if (enforcer.awaitLease(Duration.ZERO)) {
          oldest = Math.min(oldest, enforcer.gate().policy().version());
          leased++;
        }
      } catch (RefusedException expired) {
        // The lease ended between the two calls, so it is not counted.
      }
    }
    return new State(previous, System.nanoTime(), leased, oldest);
  }
}
