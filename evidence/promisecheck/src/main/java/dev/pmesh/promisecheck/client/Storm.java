package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Target;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.util.concurrent.locks.LockSupport;

/** During each surge, offers forbidden sends without waiting for their outcomes. */
record Storm(Service service) {
  // One of each burst is recorded. That makes 300,000 sends a second.
  private static final int BURST = 300;
  private static final long GAP = Event.SECOND / 1000;

  void start() {
    new Thread(() -> service.site().surges().forEach(this::rage), "storm").start();
  }

  private void rage(long from) {
    for (long next = from; next < from + Site.SURGE * Event.SECOND; ) {
      while (Event.now() < next) {
        LockSupport.parkNanos((next - Event.now()) * 1000);
      }
      Payload data = Payload.of(Rules.FAITH);
      try (Scope request = service.enter(data.truth())) {
        burst(request, data);
      } catch (RuntimeException e) {
        service.failed(Hop.STORM, Rules.ADS, data, e);
      }
      next = Math.max(next + GAP, Event.now() - Event.SECOND / 10);
    }
  }

  // The stage only records.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void burst(Scope request, Payload data) {
    Gate gate = service.enforcer().gate();
    Target ads = gate.target(Rules.ADS);
    for (int i = 0; i < BURST; i++) {
      Denial denial = gate.trySend(request.zone(), ads);
      if (denial == null) {
        service.recorder().add(Kind.DELIVERED, Hop.STORM, Rules.ADS, data, data.sent(), "");
      } else if (i == data.id() % BURST) {
        denial.settled().thenAccept(outcome -> service.failed(Hop.STORM, Rules.ADS, data, outcome));
      }
    }
  }
}
