package dev.pmesh.promisecheck.client;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.exits.FileSink;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.query.QueryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.sql.DataSource;
import org.apache.catalina.LifecycleException;
import org.slf4j.LoggerFactory;

/** Runs the service that its certificate names. Arguments: site as JSON, credentials, records. */
public final class ServiceMain {
  public static final int CRASHED_ON_PURPOSE = 42;

  /** The exit code when there was no lease to start with. */
  public static final int NOT_STARTED = 43;

  /** The file in the records folder that the relay writes as the sink {@code log}. */
  public static final String SINK_FILE = "sink.txt";

  /** The file there that it writes to the same sink through Logback. */
  public static final String LOG_FILE = "log.txt";

  /** The file there that it writes with no adapter. */
  public static final String EXPORT_FILE = "export.txt";

  private ServiceMain() {}

  /** Starts a process's work. */
  interface Start {
    void run(Site site, Enforcer enforcer) throws IOException, LifecycleException;
  }

  public static void main(String[] args) {
    Path records = Path.of(args[2]);
    live(
        args,
        (site, enforcer) -> {
          Recorder own = new Recorder(records, enforcer.service(), ServiceMain::withoutData);
          start(new Service(site, enforcer, new Categories(enforcer::label), own), records);
        });
  }

  static void live(String[] args, Start start) {
    try {
      Site site = new ObjectMapper().readValue(args[0], Site.class);
      Enforcer enforcer = Enforcer.connect(Path.of(args[1]), site.control());
      Runtime.getRuntime().addShutdownHook(new Thread(enforcer::close));
      Runtime.getRuntime().addShutdownHook(new Thread(ServiceMain::printThreads));
      start.run(site, enforcer);
    } catch (IOException | LifecycleException | RuntimeException e) {
      LoggerFactory.getLogger(ServiceMain.class).error("Could not start", e);
      System.exit(NOT_STARTED);
    }
    // The run ends its services; this only keeps one from outliving a run that was killed.
    ProcessHandle.current().parent().orElseThrow().onExit().join();
    System.exit(0);
  }

  /**
   * The judge must see forbidden deliveries too. An event names a payload, and holds none of it.
   */
  private static void withoutData(Runnable write) {
    try (Pass noPayload = Pass.withoutData()) {
      write.run();
    }
  }

  /** A flow that hangs is often cured by the next restart, which would leave no trace of why. */
  private static void printThreads() {
    Thread.getAllStackTraces()
        .forEach(
            (thread, stack) -> System.err.println(thread.getName() + " " + Arrays.toString(stack)));
  }

  private static void start(Service service, Path records) throws IOException, LifecycleException {
    service.watchClock();
    switch (service.name()) {
      case Rules.ENGINE ->
          QueryEngine.start(
              service.enforcer(),
              Postgres.dataSource(service.site().databases(), service.enforcer().credentials()),
              service.site().socket(Rules.ENGINE),
              QueryEngine.DEFAULT_CONNECTIONS);
      case Rules.ORIGIN -> originate(service);
      case Rules.RELAY -> relay(service, records);
      default -> receive(service, records);
    }
  }

  private static void relay(Service service, Path records) throws IOException, LifecycleException {
    Calls calls = new Calls(service);
    Relay relay =
        new Relay(
            service,
            calls,
            FileSink.open(service.enforcer(), Rules.LOG, records.resolve(SINK_FILE)),
            new AppLog(service.enforcer(), records.resolve(LOG_FILE)),
            new StockExits(service, records.resolve(EXPORT_FILE)));
    calls.serve(relay::pass);
    new Events(service).consumeBatches(truth -> relay.write(Payload.of(truth)), Rules.TOPIC);
    new Web(service).serve(records);
    if (!service.site().stock()) {
      new Events(service).digestOrders();
    }
    new Events(service).parkFaulty();
    if (Boolean.getBoolean(Offer.PROPERTY)) {
      new Offers(service).relay(new Rows(service).pool(), records);
    }
  }

  private static void receive(Service service, Path records)
      throws IOException, LifecycleException {
    Calls calls = new Calls(service);
    calls.serve(data -> {});
    if (service.name().equals(Rules.ADS)) {
      new Events(service).consumeSingly(Rules.ADS, List.of(Rules.TOPIC, Rules.DIGESTS));
    } else {
      new Events(service).consumeBatches(truth -> {}, Rules.TOPIC, Rules.DIGESTS);
    }
    new Events(service).consumeLettersAndFaiths();
    Rows rows = new Rows(service);
    Scans scans = new Scans(service, rows.pool());
    Web web = new Web(service);
    service.repeat("ask", 0.025, calls::ask);
    service.repeat("read", 0.05, rows::read);
    service.trickle("scan", scans::throughGuard);
    service.trickle("query", scans::throughEngine);
    service.trickle("page", web::page);
    Bulk bulk = new Bulk(service);
    service.trickle("bulk", random -> bulk.read(Hop.BULK, rows.pool(), random));
    for (String copy : service.site().databases()) {
      DataSource standby = rows.standby(copy);
      service.trickle("standby " + copy, random -> bulk.read(Hop.STANDBY, standby, random));
    }
    if (!service.site().stock()) {
      new State(service).start();
    }
    web.serve(records);
  }

  private static void originate(Service service) throws IOException {
    Calls calls = new Calls(service);
    calls.serve(data -> {});
    List<String> targets = List.of(Rules.ADS, Rules.MATCH, Rules.RELAY, Rules.RELAY);
    service.repeat(
        "call",
        0.25,
        random -> {
          Payload data = Payload.of(Rules.draw(random));
          try (Scope request = service.enter(data.truth())) {
            calls.send(targets.get(random.nextInt(targets.size())), data);
          }
        });
    service.repeat(
        "misdirect",
        1.0 / service.site().rate(),
        random -> {
          try (Scope request = service.enter(Rules.FAITH)) {
            calls.send(Rules.MATCH, Rules.ADS, Payload.of(Rules.FAITH));
          }
        });
    new Events(service).produce();
    new Storm(service).start();
    new Sharing(service, calls).start();
    Rows rows = new Rows(service);
    service.repeat("write", 0.04, rows::write);
    if (Boolean.getBoolean(Offer.PROPERTY)) {
      new Offers(service).produce(rows.pool());
    }
    service.trickle("shelve", rows::shelve);
    service.trickle("copy", rows::copy);
    service.trickle("bulk", random -> new Bulk(service).write(rows.pool(), random));
    service.trickle("sums", new Sums(service, rows.pool())::add);
    service.trickle("pairs", random -> Pairs.write(service, rows.pool(), random));
    Web web = new Web(service);
    service.trickle("post ads", random -> web.post(Rules.ADS, random));
    service.trickle("post match", random -> web.post(Rules.MATCH, random));
    if (service.site().services().containsKey(Rules.MODEL)) {
      service.trickle("score", web::score);
    }
  }
}
