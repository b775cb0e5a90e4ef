package dev.pmesh.tidewell.platform;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A batch of sealed records. The consumer's steps run in a zone that has opened them all, and each
 * row is made in one that has opened only its own.
 */
record SealedInput(
    Zone batch,
    List<Sealed<ConsumerRecord<byte[], byte[]>>> sealed,
    List<ConsumerRecord<byte[], byte[]>> records)
    implements Input {

  static CompletionStage<?> handOver(
      List<Sealed<ConsumerRecord<byte[], byte[]>>> sealed, Platform.Subscriber subscriber) {
    Zone batch = Zone.current();
    try (Scope all = batch.subZone().bind()) {
      return subscriber.handle(
          new SealedInput(batch, sealed, sealed.stream().map(Sealed::open).toList()));
    }
  }

  @Override
  public <T> void withRecord(
      int index, T target, BiConsumer<T, ConsumerRecord<byte[], byte[]>> code) {
    Sealed<ConsumerRecord<byte[], byte[]>> record = sealed.get(index);
    try (Scope own = apart().bind()) {
      code.accept(target, record.open());
    }
  }

  @Override
  public <T, R> R withNoRecord(T target, Function<T, R> code) {
    try (Scope none = apart().bind()) {
      return code.apply(target);
    }
  }

  /** It keeps the categories that a step has added. */
  private Zone apart() {
    Label categories = Zone.current().label().apartFromConsent();
    Zone zone = batch.subZone();
    zone.join(categories, "a write");
    return zone;
  }
}
