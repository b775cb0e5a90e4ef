package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** One client process: its enforcer, its load loops, and its record of what happened. */
record Service(Site site, Enforcer enforcer, Categories categories, Recorder recorder) {
  private static final int SURGE_FACTOR = 10;

  String name() {
    return enforcer.service();
  }

  Scope enter(int truth) {
    return enforcer.enter(Rules.ROUTE, categories.label(truth));
  }

  /** Acts as if the current work had read data of these categories. */
  void read(int truth) {
    Zone.current().join(categories.label(truth), "own store");
  }

  /** Records that application code has the data, which the mesh handed over after {@code from}. */
  void delivered(Hop hop, Payload data, long from) {
    delivered(hop, data, from, "");
  }

  void delivered(Hop hop, Payload data, long from, String note) {
    observed(Kind.DELIVERED, hop, data, from, note);
  }

  /** Records that the current thread has data from another of this process. */
  void shared(Hop hop, Payload data) {
    observed(Kind.SHARED, hop, data, 0, "");
  }

  private void observed(Kind kind, Hop hop, Payload data, long from, String note) {
    long to = Event.now();
    int seen = Zone.find().map(zone -> categories.bits(zone.label())).orElse(0);
    recorder.add(
        new Event(
            kind,
            hop,
            name(),
            data.id(),
            data.truth(),
            seen,
            Math.max(from, data.sent()),
            to,
            note));
  }

  /** Records a transfer that did not go through. */
  void failed(Hop hop, String destination, Payload data, Throwable failure) {
    Failures.record(recorder, hop, destination, data, failure);
  }

  /** Records each jump of the wall clock, to show that the fault reached this process. */
  void watchClock() {
    AtomicLong offset = new AtomicLong();
    trickle(
        "clock",
        random -> {
          long next = Event.wallClock() - Event.now();
          if (Math.abs(next - offset.getAndSet(next)) > 30 * Event.SECOND) {
            recorder.note(Kind.CLOCK_STEPPED, name(), Event.now(), "");
          }
        });
  }

  /** Runs a step at a hundredth of the site's rate, and often enough for a stall to show. */
  void trickle(String what, Consumer<SplittableRandom> step) {
    repeat(what, Math.max(0.01, 5.0 / site.rate()), step);
  }

  /** Runs a step at a share of the site's rate until the load ends. Missed steps are dropped. */
  void repeat(String what, double share, Consumer<SplittableRandom> step) {
    long gap = (long) (Event.SECOND / (site.rate() * share));
    SplittableRandom random = new SplittableRandom(site.seed() ^ (name() + what).hashCode());
    Runnable loop =
        () -> {
          for (long next = Event.now(); next < site.loadEnds(); ) {
            LockSupport.parkNanos((next - Event.now()) * 1000);
            try {
              step.accept(random);
            } catch (RefusedException e) {
              recorder.note(Kind.REFUSED, name(), next, e.reason().name());
            } catch (RuntimeException e) {
              LoggerFactory.getLogger(Service.class).warn("A step of {} failed", what, e);
            }
            next =
                Math.max(
                    next + (site.surging(next) ? gap / SURGE_FACTOR : gap),
                    Event.now() - Event.SECOND / 10);
          }
        };
    new Thread(loop, what).start();
  }
}
