package dev.pmesh.kafka.internal.label;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.Durability;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One enforcer's way to one Kafka cluster, which its producers, consumers and states share. */
public final class Guard {
  private static final int MAX_TOPICS_KEPT = 10_000;

  private final Boundary boundary;
  private final Clients clients;
  private final Durability durability;
  private final Map<String, Topic> topics = new ConcurrentHashMap<>();

  public Guard(Boundary boundary, Clients clients) {
    this.boundary = boundary;
    this.clients = clients;
    this.durability = new Durability(boundary, clients);
  }

  public Boundary boundary() {
    return boundary;
  }

  public Clients clients() {
    return clients;
  }

  public Durability durability() {
    return durability;
  }

  public LabelReader labelReader() {
    return new LabelReader(boundary, clients);
  }

  public Topic topic(String name) {
    Topic known = topics.get(name);
    if (known != null) {
      return known;
    }
    if (topics.size() >= MAX_TOPICS_KEPT) {
      topics.clear();
    }
    return topics.computeIfAbsent(name, n -> new Topic(n, boundary));
  }
}
