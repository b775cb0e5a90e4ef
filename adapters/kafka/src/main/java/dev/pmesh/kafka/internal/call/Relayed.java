package dev.pmesh.kafka.internal.call;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/**
 * The failures that a call's callbacks have heard. One may pass its own to another future, as
 * Spring's template does, and the handler may take it from there. The call's lock guards this.
 */
final class Relayed {
  private record Heard(Send send, Exception failure) {}

  private final List<Heard> heard = new ArrayList<>();
  private final Set<Throwable> counted = Sets.newIdentityHashSet();

  void add(Send send, Exception failure) {
    heard.add(new Heard(send, failure));
  }

  /**
   * The send that a failure from some future stands for. A batch's records share one exception, so
   * that counts for one send, and for another only in each wrapper that a callback has made.
   */
  Optional<Send> take(Throwable taken) {
    List<Throwable> chain =
        Throwables.getCausalChain(taken).stream()
            .filter(
                each ->
                    !(each instanceof ExecutionException || each instanceof CompletionException))
            .toList();
    Optional<Heard> found =
        heard.stream()
            .filter(one -> chain.contains(one.failure))
            // The handler may have taken this very one's from Kafka's future too.
            .min(Comparator.comparing(one -> one.send.unheardFailure() != null))
            .filter(one -> counted.add(chain.get(Math.max(0, chain.indexOf(one.failure) - 1))));
    found.ifPresent(heard::remove);
    return found.map(Heard::send);
  }
}
