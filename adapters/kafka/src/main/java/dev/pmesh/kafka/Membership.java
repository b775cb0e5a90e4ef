package dev.pmesh.kafka;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.jspecify.annotations.Nullable;

/** A consumer's place in its group. Keyed state that is opened on its thread belongs to it. */
final class Membership {
  private static final ThreadLocal<Membership> OF_THREAD = new ThreadLocal<>();

  private final Clients clients;
  final Tasks tasks;
  private final AtomicLong polls = new AtomicLong();
  private volatile ConsumerGroupMetadata place;

  Membership(Clients clients, ConsumerGroupMetadata place, Tasks tasks) {
    this.clients = clients;
    this.tasks = tasks;
    this.place = place;
  }

  /** That of the consumer whose thread this is, if it reads from these brokers. */
  static @Nullable Membership ofThread(Clients clients) {
    Membership found = OF_THREAD.get();
    return found != null && found.clients.sharesBrokersWith(clients) ? found : null;
  }

  /** Call on the consumer's thread, after each poll. */
  void renew(ConsumerGroupMetadata now) {
    place = now;
    polls.incrementAndGet();
    OF_THREAD.set(this);
  }

  /** What the group has said of this member holds until this rises. */
  long polls() {
    return polls.get();
  }

  /** As of the last poll. The group's coordinator turns it down once the partitions have moved. */
  ConsumerGroupMetadata place() {
    return place;
  }
}
