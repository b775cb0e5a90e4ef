package dev.pmesh.tidewell.load;

import com.google.common.base.Throwables;
import dev.pmesh.checker.Provenance;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.Fleet;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Loops;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.traffic.Arrivals.Arrival;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.wire.Lines;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.traffic.Admission;
import dev.pmesh.traffic.Shares;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request when it is due, whatever became of the earlier ones, and counts its wait from
 * that time. So a stall is charged to every request that it delays.
 */
final class Generator {
  private static final long PROMPT_MICROS = 250_000;
  private static final long PUNCTUAL_MICROS = 200_000;
  private static final long BEHIND_MICROS = 1_000_000;
  private static final long QUERY_DEADLINE_MICROS = RunClock.micros(10);

  /** Bounds memory when nothing answers. A request beyond it counts as refused. */
  private static final int MAX_OPEN = 20_000;

  /** About a third of a core. */
  private static final double RATE_A_LOOP = 4000;

  private static final int MOST_LOOPS = 16;

  private static final int TRIAL_REQUESTS = 64;
  private static final long TRIAL_MICROS = RunClock.micros(60);

  private final Workload workload;
  private final Plan plan;
  private final RunClock clock;
  private final Meter meter;

  /** Its place among the generators, or -1 on a machine that sends no load. */
  private final int number;

  private final EventLoop loop;
  private final Map<String, Lines> entries = new HashMap<>();
  private final List<MethodDescriptor<byte[], byte[]>> methods;
  private final AtomicInteger open = new AtomicInteger();
  private volatile long lastPunctual;

  Generator(Workload workload, Plan plan, Credentials credentials) {
    this.workload = workload;
    this.plan = plan;
    this.clock = plan.clock();
    this.meter = new Meter(workload, true);
    this.methods = workload.flows().stream().map(Rpc::entry).toList();
    this.number = plan.generatorHosts().indexOf(plan.host());
    this.loop =
        new EventLoop(
            1 + (int) Math.min(MOST_LOOPS - 1, plan.arrivals(workload).peakRate() / RATE_A_LOOP));
    if (number >= 0) {
      connect(credentials);
    }
  }

  private void connect(Credentials credentials) {
    Loops loops = new Loops(workload, plan);
    Map<Integer, String> names = new HashMap<>();
    plan.instances().forEach(instance -> names.put(instance.host(), instance.hostName()));
    List<String> hosts = plan.generatorHosts().stream().map(names::get).toList();
    Admission admission =
        new Admission(
            workload.flows(Flow.Request.class).stream().map(Rpc::entry).toList(), MAX_OPEN);
    for (Flow flow : workload.flows()) {
      String service = flow.service();
      if (!(flow instanceof Flow.Consumer) && !entries.containsKey(service)) {
        Shares shares = Shares.nearest(hosts, number, plan.addresses(service));
        entries.put(
            service,
            new Lines(
                loop,
                loops.of(service),
                () ->
                    shares.applyTo(
                        Fleet.channelBuilder(credentials, service, shares.addresses())
                            .intercept(admission))));
      }
    }
  }

  /** Tries the schedule's first requests, whose rows are loaded, as part of the warm-up. */
  void awaitService() {
    List<Cause> first = new ArrayList<>();
    plan.arrivals(workload)
        .forEach(
            number,
            arrival -> {
              if (arrival.second() < 1 && first.size() < TRIAL_REQUESTS) {
                first.add(arrival.cause());
              }
            });
    long limit = clock.micros() + TRIAL_MICROS;
    BooleanSupplier goOn =
        () -> {
          clock.sleep(0.1);
          return clock.micros() < limit;
        };
    if (!Trial.pass(first, this::served, goOn)) {
      meter.failure("the run began before its first requests could be served");
    }
  }

  private CompletableFuture<Boolean> served(Cause cause) {
    Flow flow = workload.flows().get(cause.flow());
    long now = clock.micros();
    return call(flow, message(flow, cause, -1, now, deadline(flow, now)))
        .thenApply(reply -> reply.outcome() != Outcome.FAILED && !reply.degraded());
  }

  Readings run(long start) {
    List<ManagedChannel> channels =
        entries.values().stream().flatMap(lines -> lines.all().stream()).toList();
    channels.forEach(channel -> channel.getState(true));
    if (number >= 0) {
      Timetable timetable =
          new Timetable(
              clock, IntStream.range(0, loop.threads()).mapToObj(loop::executor).toList());
      plan.arrivals(workload)
          .forEach(
              number,
              arrival -> {
                int thread = Math.floorMod(arrival.cause().origin(), loop.threads());
                long due = start + RunClock.micros(arrival.second());
                timetable.add(due, thread, () -> send(arrival, due));
              });
      timetable.finish();
    } else {
      clock.sleepUntil(start + RunClock.micros(workload.duration()));
    }
    while (open.get() > 0) {
      clock.sleep(0.01);
    }
    channels.forEach(ManagedChannel::shutdownNow);
    return meter.readings();
  }

  private void send(Arrival arrival, long due) {
    Flow flow = workload.flows().get(arrival.cause().flow());
    double second = arrival.second();
    long deadline = deadline(flow, due);
    long now = clock.micros();
    meter.time(second, Wait.GENERATOR_LAG, now - due);
    meter.count(second, flow instanceof Flow.Request ? Count.OFFERED : Count.QUERIES);
    if (now - due < PUNCTUAL_MICROS / 2) {
      lastPunctual = now;
    }
    // If it went on sending all that has any time left, nothing would have enough.
    boolean behind = now - lastPunctual > BEHIND_MICROS && now - due > PUNCTUAL_MICROS;
    if (now >= deadline || behind || open.get() >= MAX_OPEN) {
      if (flow instanceof Flow.Request) {
        meter.count(second, open.get() < MAX_OPEN ? Count.LATE : Count.REFUSED);
      }
      meter.failure("the generator could not keep up");
      return;
    }
    open.incrementAndGet();
    Message request = message(flow, arrival.cause(), second, now, deadline);
    var unused =
        call(flow, request)
            .thenApply(
                reply -> {
                  answered(flow, request, due, reply);
                  return open.decrementAndGet();
                });
  }

  private static long deadline(Flow flow, long due) {
    return due
        + (flow instanceof Flow.Request r ? r.deadlineMillis() * 1000L : QUERY_DEADLINE_MICROS);
  }

  private static Message message(Flow flow, Cause cause, double second, long now, long deadline) {
    return new Message(
        Provenance.NONE, cause, flow.root().id(), cause.seed(), 0, second, now, deadline);
  }

  private CompletableFuture<Reply> call(Flow flow, Message request) {
    return Rpc.call(
            Objects.requireNonNull(entries.get(flow.service())).pick(request.seed()),
            methods.get(flow.id()),
            request)
        .handle((reply, error) -> reply == null ? replyFor(flow, error) : reply);
  }

  private Reply replyFor(Flow flow, @Nullable Throwable error) {
    Throwable cause = Objects.requireNonNull(error);
    boolean blocked = Status.fromThrowable(cause).getCode() == Status.Code.PERMISSION_DENIED;
    if (!blocked) {
      meter.failure(flow.service() + ": " + Throwables.getRootCause(cause));
    }
    return new Reply(Provenance.NONE, blocked ? Outcome.BLOCKED : Outcome.FAILED, blocked, false);
  }

  private void answered(Flow flow, Message request, long due, Reply reply) {
    long now = clock.micros();
    double second = request.second();
    Count verdict;
    if (reply.outcome() == Outcome.BLOCKED) {
      verdict = Count.BLOCKED;
    } else if (now >= request.deadline()) {
      verdict = Count.LATE;
    } else {
      verdict = reply.outcome() == Outcome.FAILED ? Count.REFUSED : Count.COMPLETED;
    }
    if (flow instanceof Flow.Request) {
      meter.count(second, verdict);
      if (reply.audited()) {
        meter.count(second, Count.AUDITED);
      }
      if (verdict == Count.COMPLETED) {
        completed(second, flow.name(), now - due, reply);
      }
    } else if (verdict == Count.BLOCKED) {
      meter.count(second, Count.QUERIES_BLOCKED);
    } else if (verdict == Count.COMPLETED) {
      meter.count(second, Count.QUERIES_COMPLETED);
      meter.time(second, Wait.QUERY, now - due);
    }
  }

  private void completed(double second, String route, long wait, Reply reply) {
    meter.timeRequest(second, route, wait);
    if (reply.audited()) {
      meter.time(second, Wait.AUDITED_REQUEST, wait);
    }
    if (reply.degraded()) {
      meter.count(second, Count.DEGRADED);
    } else if (wait <= PROMPT_MICROS) {
      meter.count(second, Count.PROMPT);
    }
  }
}
