package dev.pmesh.jdbc.worlds;

import com.google.common.base.Throwables;
import dev.pmesh.jdbc.Server;
import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on a server of its own. */
public final class Campaign implements AutoCloseable {
  /** The audit is kept in memory, and the catalogs fill with dropped tables. */
  private static final int SEEDS_PER_DATABASE = 25;

  private static final double LEAST_ANSWERED = 0.35;
  private static final double LEAST_COMPARED = 0.25;
  private static final double LEAST_WITH_OMISSIONS = 0.003;
  private static final double LEAST_TELLING = 0.02;

  final Tally tally = new Tally();
  private final TimeZone formerZone = TimeZone.getDefault();
  final Server server;
  private final AtomicInteger failures = new AtomicInteger();
  final Catalogue catalogue;

  Campaign() throws SQLException {
    this(new Server());
  }

  Campaign(Server server) throws SQLException {
    this.server = server;
    // The driver gives every session this zone, in which two of the sample times are one instant.
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneId.of("Europe/Oslo")));
    PostgresNode node =
        server
            .node("db")
            .set("fsync", "off")
            .set("full_page_writes", "off")
            .set("autovacuum", "off")
            .set("shared_buffers", "256MB")
            // One thread plays both connections, so a wait for a lock would never end.
            .set("lock_timeout", "25ms")
            .set("statement_timeout", "10s");
    node.create();
    server.start(node);
    try (Worlds worlds = new Worlds(server)) {
      catalogue = worlds.catalogue();
    }
  }

  /** Takes the first and the last seed, or one seed, whose history is then cut to what it needs. */
  public static void main(String[] arguments) throws Exception {
    long first = Long.parseLong(arguments[0]);
    long last = Long.parseLong(arguments[arguments.length - 1]);
    boolean failed;
    try (Campaign campaign = new Campaign()) {
      int threads = first == last ? 1 : Runtime.getRuntime().availableProcessors();
      int most = Integer.getInteger("failures", 20);
      campaign.run(first, last, threads, most, first == last, System.out::println);
      List<String> shortfalls = first == last ? List.of() : campaign.shortfalls();
      shortfalls.forEach(System.out::println);
      System.out.println(campaign.tally + "\nfailed seeds: " + campaign.failures);
      failed = campaign.failures.get() > 0 || !shortfalls.isEmpty();
    }
    System.exit(failed ? 1 : 0);
  }

  /** Reports each seed that fails, and stops after {@code most} of them. */
  void run(long first, long last, int threads, int most, boolean shrinks, Consumer<String> report)
      throws InterruptedException, ExecutionException {
    AtomicLong next = new AtomicLong(first);
    Callable<Void> worker =
        () -> {
          while (next.get() <= last && failures.get() < most) {
            try (Worlds worlds = new Worlds(server)) {
              for (int i = 0; i < SEEDS_PER_DATABASE && failures.get() < most; i++) {
                long seed = next.getAndIncrement();
                if (seed > last || !run(worlds, seed, shrinks, report)) {
                  break;
                }
              }
            }
          }
          return null;
        };
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      for (Future<Void> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
        done.get();
      }
    } finally {
      pool.shutdown();
    }
  }

  /** Gives whether the worlds can take another seed. */
  private boolean run(Worlds worlds, long seed, boolean shrinks, Consumer<String> report) {
    try {
      History history = new History(worlds, seed);
      Optional<Finding> finding = history.run(catalogue, tally);
      if (finding.isPresent()) {
        failures.incrementAndGet();
        String story = shrinks ? "\n" + history.shrink(finding.get()) : finding.get().getMessage();
        report.accept("seed " + seed + ": " + story + "\n");
      }
      if (seed % 100 == 0) {
        System.err.println("Seed " + seed + ", " + tally.statements() + " statements so far");
      }
      return true;
    } catch (SQLException | RuntimeException e) {
      failures.incrementAndGet();
      report.accept("seed " + seed + ": exception " + Throwables.getStackTraceAsString(e));
      return false;
    }
  }

  /** A guard that blocked or refused everything would break no rule. */
  List<String> shortfalls() {
    List<String> shortfalls = new ArrayList<>();
    if (tally.shareOfAds(Kind.ANSWERED) < LEAST_ANSWERED) {
      shortfalls.add("too few of the statements of ads were answered");
    }
    if (tally.share(Tally.Note.COMPARED) < LEAST_COMPARED) {
      shortfalls.add("too few answers were open in both worlds");
    }
    if (tally.share(Tally.Note.TELLING) < LEAST_TELLING) {
      shortfalls.add("too few statements met a secret");
    }
    if (tally.share(Tally.Note.COMPARED_WITH_OMISSIONS) < LEAST_WITH_OMISSIONS) {
      shortfalls.add("too few answers with omitted rows were compared");
    }
    return shortfalls;
  }

  @Override
  public void close() throws IOException {
    TimeZone.setDefault(formerZone);
    server.close();
  }
}
