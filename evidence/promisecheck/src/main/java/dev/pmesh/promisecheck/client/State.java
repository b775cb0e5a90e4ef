package dev.pmesh.promisecheck.client;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.KeyedState;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;

/** A service's keyed state, which it rebuilds from its own partition after each restart. */
final class State {
  private final Service service;
  private final int partition;
  private final Supplier<KeyedState<Long, String>> entries;

  State(Service service) {
    this.service = service;
    partition = service.name().equals(Rules.ADS) ? 0 : 1;
    GuardedKafka kafka = service.site().kafka(service.enforcer());
    // Opened at first use, and again if that failed, since the brokers may be down at the start.
    entries =
        Suppliers.memoize(
            () ->
                kafka.state(
                    new TopicPartition(Rules.CHANGELOG, partition),
                    Serdes.Long(),
                    Serdes.String()));
  }

  void start() {
    service.trickle("put", this::write);
    service.trickle("get", this::read);
  }

  /** Clear of the table's keys and the other service's, since the judge keeps them all together. */
  private long key(SplittableRandom random, int secondsBack) {
    return Rows.key(random, secondsBack) + ((1L + partition) << 50);
  }

  private void write(SplittableRandom random) {
    Payload data = new Payload(key(random, 3), Rules.draw(random), Event.now());
    if (!new Rules(0).allows(data.truth(), service.name())) {
      return;
    }
    try {
      KeyedState<Long, String> state = entries.get();
      try (Scope request = service.enter(data.truth())) {
        if (random.nextInt(4) == 0) {
          state.remove(data.id());
        } else {
          state.put(data.id(), data.text());
        }
      }
      service.recorder().add(Kind.ACKED, Hop.STATE, Rules.CHANGELOG, data, data.sent(), "");
    } catch (RuntimeException e) {
      service.failed(Hop.STATE, service.name(), data, e);
    }
  }

  /** Reads a recent key, or one from before the last restart. An absent entry is an answer too. */
  private void read(SplittableRandom random) {
    Payload wanted = new Payload(key(random, random.nextBoolean() ? 4 : 90), 0, Event.now());
    try {
      KeyedState<Long, String> state = entries.get();
      try (Scope request = service.enter(0)) {
        long began = Event.now();
        Optional<Payload> found = state.get(wanted.id()).map(Payload::parse);
        service.delivered(Hop.STATE, found.orElse(wanted), began, began + " " + wanted.id());
      }
    } catch (RuntimeException e) {
      service.failed(Hop.STATE, service.name(), wanted, e);
    }
  }
}
