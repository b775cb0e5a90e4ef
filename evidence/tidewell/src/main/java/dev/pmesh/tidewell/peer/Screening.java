package dev.pmesh.tidewell.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.tidewell.platform.Input;
import dev.pmesh.tidewell.platform.Platform.Subscriber;
import io.opentelemetry.context.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Takes the forbidden records out of each batch, and hands on the rest under their joined label.
 */
record Screening(Checks checks, Function<Label, PeerUnit> units, Subscriber code)
    implements Subscriber {

  private record Blocked(ConsumerRecord<?, ?> record, CompletableFuture<RuntimeException> block) {}

  @Override
  public CompletionStage<?> handle(Input input) {
    List<ConsumerRecord<byte[], byte[]>> batch = input.records();
    List<ConsumerRecord<byte[], byte[]>> allowed = new ArrayList<>(batch.size());
    List<Blocked> blocked = new ArrayList<>();
    Set<Label> labels = new HashSet<>();
    for (var record : batch) {
      Header baggage = record.headers().lastHeader(Label.HEADER);
      Label label =
          Label.fromHeader(baggage == null ? null : new String(baggage.value(), US_ASCII));
      var block = labels.contains(label) ? null : checks.checkArrival(label);
      if (block == null) {
        allowed.add(record);
        labels.add(label);
      } else {
        blocked.add(new Blocked(record, block));
      }
    }
    // All were sent before the first is awaited, so they share a request.
    for (Blocked one : blocked) {
      if (!(one.block.join() instanceof BlockedException block)) {
        throw one.block.join();
      }
      skipped(one.record.partition(), one.record.offset(), block.auditId().toString());
    }
    if (allowed.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    try (Scope scope = units.apply(Label.join(labels)).makeCurrent()) {
      return code.handle(() -> allowed);
    }
  }

  @Override
  public void skipped(int partition, long offset, String auditId) {
    code.skipped(partition, offset, auditId);
  }
}
