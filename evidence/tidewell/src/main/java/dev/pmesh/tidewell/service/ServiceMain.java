package dev.pmesh.tidewell.service;

import dev.pmesh.checker.HistoryWriter;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.peer.PeerPlatform;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Loops;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.platform.GuardedPlatform;
import dev.pmesh.tidewell.platform.PlainPlatform;
import dev.pmesh.tidewell.platform.Platform.Subscription;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Event;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step.Op;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.traffic.Admission;
import io.grpc.Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** One instance of a Tidewell service. Arguments: the run's folder, its number, its credentials. */
public final class ServiceMain {
  private static final double SAVE_EVERY_SECONDS = 2;
  private static final int MOST_OPEN = 1024;

  private final RunFolder folder;
  private final Plan.Instance instance;
  private final Setting setting;
  private final Path figures;
  private final Emits emits;
  private final Server server;
  private final Map<String, Subscription> subscriptions = new HashMap<>();

  private ServiceMain(RunFolder folder, int number, Path credentials) throws IOException {
    Plan plan = folder.plan();
    Workload workload = folder.workload(plan.options());
    this.folder = folder;
    this.instance = plan.instances().get(number);
    this.figures = folder.newFigures(instance.name());
    Truths truths = new Truths(workload.rules());
    Meter meter = new Meter(workload, false);
    this.setting =
        new Setting(
            workload,
            plan,
            Objects.requireNonNull(workload.services().get(instance.service())),
            switch (plan.options().side()) {
              case BASELINE -> new PlainPlatform(Credentials.load(credentials));
              case GUARDED ->
                  new GuardedPlatform(Enforcer.connect(credentials, plan.control()), truths);
              case PEER ->
                  new PeerPlatform(
                      Credentials.load(credentials), folder, workload, plan, instance.service());
            },
            new EventLoop(new Loops(workload, plan).of(instance.service())),
            new Draws(workload),
            truths,
            meter,
            new Recorder(workload, instance.service(), newHistory(), plan.clock(), meter));
    this.emits = new Emits(setting, instance.index());
    Rows rows = new Rows(setting);
    Deliveries deliveries = new Deliveries(setting, folder.process(instance.name()));
    Interpreter interpreter =
        new Interpreter(
            setting,
            emits,
            Map.of(
                Op.CALL, new Calls(setting, instance.index()),
                Op.READ, rows,
                Op.WRITE, rows,
                Op.DELIVER, deliveries));
    if (Files.exists(folder.startFile())) {
      Rehearsal.run(setting, rows, instance.hostName());
    }
    var entries = workload.flows(Flow.Request.class).stream().map(Rpc::entry).toList();
    this.server =
        setting
            .platform()
            .server(new InetSocketAddress(instance.hostName(), instance.port()), setting.loop())
            .intercept(new Admission(entries, MOST_OPEN))
            .addService(Rpc.service(entries, new Handler(setting, interpreter)))
            .build()
            .start();
    for (Flow.Consumer consumer : workload.flows(Flow.Consumer.class)) {
      if (setting.runs(consumer)) {
        subscriptions.put(
            consumer.name(), Batches.subscribe(setting, interpreter, consumer, instance.index()));
      }
    }
  }

  /** The file is mapped, which a guarded process may do only under a pass. */
  private HistoryWriter newHistory() throws IOException {
    try (Pass noPayload = Pass.withoutData()) {
      return HistoryWriter.create(folder.history(), instance.name());
    }
  }

  public static void main(String[] args) {
    try {
      new ServiceMain(new RunFolder(Path.of(args[0])), Integer.parseInt(args[1]), Path.of(args[2]))
          .run();
    } catch (IOException | RuntimeException e) {
      // Library threads would keep a half-started process alive.
      LoggerFactory.getLogger(ServiceMain.class).error("The service cannot run", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private void run() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
    Json.write(folder.readyFile(instance.name()), ProcessHandle.current().pid());
    RunClock clock = setting.plan().clock();
    long start = folder.awaitStart(clock);
    setting.recorder().runStartsAt(start);
    for (Plan.Rewind rewind : setting.plan().rewinds()) {
      long wait = start + RunClock.micros(rewind.at()) - clock.micros();
      if (rewind.instance().equals(instance.name()) && wait >= 0) {
        Instant to =
            Instant.ofEpochMilli((start + RunClock.micros(rewind.at() - rewind.by())) / 1000);
        Subscription consumer = Objects.requireNonNull(subscriptions.get(rewind.consumer()));
        CompletableFuture.delayedExecutor(wait, TimeUnit.MICROSECONDS)
            .execute(() -> consumer.rewind(to));
      }
    }
    // Saving keeps the compilers busy too, and only a fault loses figures.
    boolean hasFaults = !setting.workload().timeline(Event.Fault.class).isEmpty();
    long end = start + RunClock.micros(setting.workload().duration());
    while (true) {
      clock.sleep(SAVE_EVERY_SECONDS);
      if (hasFaults || clock.micros() > end) {
        save();
      }
    }
  }

  /** Saved as it goes, because a fault may kill the process. */
  private synchronized void save() {
    Json.write(figures, setting.meter().readings());
  }

  private void stop() {
    try {
      server.shutdown().awaitTermination(3, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    save();
    subscriptions.values().forEach(Subscription::close);
    emits.close();
    save();
    setting.platform().close();
  }
}
