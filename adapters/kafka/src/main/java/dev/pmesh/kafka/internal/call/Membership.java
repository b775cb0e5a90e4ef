package dev.pmesh.kafka.internal.call;

import dev.pmesh.kafka.internal.client.Clients;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A consumer's place in its group. Keyed state that is opened on its thread belongs to it. */
public final class Membership {
  private static final ThreadLocal<Membership> OF_THREAD = new ThreadLocal<>();

  private final Clients clients;
  public final Terms terms;
  private final AtomicLong polls = new AtomicLong();
  private volatile Place place;

  /** A member in one generation of its group, and the partitions that it had then. */
  public record Place(ConsumerGroupMetadata member, Set<TopicPartition> partitions) {
    /** In this order, so that the partitions are no older than the generation. */
    public static Place of(Consumer<?, ?> consumer) {
      return new Place(consumer.groupMetadata(), consumer.assignment());
    }

    public Set<TopicPartition> numbered(int number) {
      return partitions.stream()
          .filter(held -> held.partition() == number)
          .collect(Collectors.toSet());
    }
  }

  public Membership(Clients clients, Place place, Terms terms) {
    this.clients = clients;
    this.terms = terms;
    this.place = place;
  }

  /** That of the consumer whose thread this is, if it reads from these brokers. */
  public static @Nullable Membership ofThread(Clients clients) {
    Membership found = OF_THREAD.get();
    return found != null && found.clients.sharesBrokersWith(clients) ? found : null;
  }

  /** Call on the consumer's thread, after each poll. */
  public void renew(Place now) {
    place = now;
    polls.incrementAndGet();
    OF_THREAD.set(this);
  }

  /** What the group has said of this member holds until this rises. */
  public long polls() {
    return polls.get();
  }

  /** As of the last poll. The group's coordinator turns it down once the partitions have moved. */
  public Place place() {
    return place;
  }
}
