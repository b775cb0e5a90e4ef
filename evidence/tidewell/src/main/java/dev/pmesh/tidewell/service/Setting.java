package dev.pmesh.tidewell.service;

import dev.pmesh.grpc.EventLoop;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.platform.Platform;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What every part of one service instance works with. */
record Setting(
    Workload workload,
    Plan plan,
    Workload.Service service,
    Platform platform,
    EventLoop loop,
    Draws draws,
    Truths truths,
    Meter meter,
    Recorder recorder) {

  long now() {
    return plan.clock().micros();
  }

  /** The destinations of this service's own steps of a kind. It connects to no others. */
  Set<String> destinations(Step.Op op) {
    return ownSteps().filter(step -> step.op() == op).map(Step::to).collect(Collectors.toSet());
  }

  /** The steps that this service runs itself. */
  Stream<Step> ownSteps() {
    return workload.steps().stream()
        .filter(step -> step.op() == Step.Op.CALL && step.to().equals(service.name()))
        .flatMap(Step::local);
  }

  boolean runs(Flow flow) {
    return flow.service().equals(service.name());
  }
}
