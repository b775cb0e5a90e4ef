package dev.pmesh.kafka.internal.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Qualifier;

/** A topic, and the store that has its rules. */
public final class Topic {
  public final String name;
  public final Store store;
  final byte[] nameBytes;
  final Boundary boundary;

  public Topic(String name, Boundary boundary) {
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
    this.boundary = boundary;
    this.store = boundary.appendOnlyStore(Qualifier.TOPIC.name(name));
  }
}
