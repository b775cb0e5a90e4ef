package dev.pmesh.weaver.queues;

import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A client that queues events to send them later. Tests load it under a library's name. */
public final class Outbox implements Consumer<String>, Supplier<String> {
  private final Queue<String> events = new LinkedBlockingQueue<>();

  @Override
  public void accept(String event) {
    events.add(event);
  }

  @Override
  public String get() {
    return events.remove();
  }
}
