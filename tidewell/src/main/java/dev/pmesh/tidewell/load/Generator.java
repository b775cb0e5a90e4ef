package dev.pmesh.tidewell.load;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.pmesh.checker.Provenance;
import dev.pmesh.grpc.Fleet;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.traffic.Arrivals.Arrival;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request when it is due, whatever became of the earlier ones, and counts its wait from
 * that time. So a stall is charged to every request that it delays.
 */
final class Generator {
  private static final long PROMPT_MICROS = 250_000;
  private static final long QUERY_DEADLINE_MICROS = RunClock.micros(10);

  /** Bounds memory when nothing answers. A request beyond it counts as refused. */
  private static final int MAX_OPEN = 20_000;

  private final Workload workload;
  private final Plan plan;
  private final RunClock clock;
  private final Meter meter;
  private final ListMultimap<String, ManagedChannel> entries = ArrayListMultimap.create();
  private final AtomicInteger open = new AtomicInteger();

  Generator(Workload workload, Plan plan, Credentials credentials) {
    this.workload = workload;
    this.plan = plan;
    this.clock = plan.clock();
    this.meter = new Meter(workload, true);
    for (Flow flow : workload.flows()) {
      String service = flow.service();
      if (!(flow instanceof Flow.Consumer) && !entries.containsKey(service)) {
        for (List<String> slice : plan.slices(service, plan.host(), plan.hosts())) {
          entries.put(
              service,
              Rpc.open(Fleet.channelBuilder(credentials, service, slice).directExecutor()));
        }
      }
    }
  }

  Readings run(long start) {
    entries.values().forEach(channel -> channel.getState(true));
    plan.arrivals(workload).forEach(plan.host(), arrival -> send(arrival, start));
    while (open.get() > 0) {
      clock.sleep(0.01);
    }
    entries.values().forEach(ManagedChannel::shutdownNow);
    return meter.readings();
  }

  private void send(Arrival arrival, long start) {
    Flow flow = workload.flows().get(arrival.cause().flow());
    double second = arrival.second();
    long due = start + RunClock.micros(second);
    long deadline =
        due + (flow instanceof Flow.Request r ? r.deadlineMillis() * 1000L : QUERY_DEADLINE_MICROS);
    clock.sleepUntil(due);
    long now = clock.micros();
    meter.time(second, Wait.GENERATOR_LAG, now - due);
    meter.count(second, flow instanceof Flow.Request ? Count.OFFERED : Count.QUERIES);
    if (now >= deadline || open.get() >= MAX_OPEN) {
      if (flow instanceof Flow.Request) {
        meter.count(second, now >= deadline ? Count.LATE : Count.REFUSED);
      }
      meter.failure("the generator could not keep up");
      return;
    }
    open.incrementAndGet();
    var cause = arrival.cause();
    var request =
        new Message(
            Provenance.NONE, cause, flow.root().id(), cause.seed(), 0, second, now, deadline);
    List<ManagedChannel> choices = entries.get(flow.service());
    var unused =
        Rpc.call(choices.get(Math.floorMod(cause.origin(), choices.size())), request)
            .whenComplete(
                (reply, error) -> {
                  answered(flow, request, due, reply == null ? replyFor(flow, error) : reply);
                  open.decrementAndGet();
                });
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
