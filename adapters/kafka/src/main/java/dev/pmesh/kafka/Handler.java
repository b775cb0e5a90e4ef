package dev.pmesh.kafka;

/** Application code for a record or a batch. It runs in a zone with the label of all its input. */
@FunctionalInterface
public interface Handler<T> {
  void handle(T input) throws Exception;
}
