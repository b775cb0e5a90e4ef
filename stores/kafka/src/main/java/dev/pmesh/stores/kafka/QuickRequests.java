package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.time.Duration;
import kafka.network.ConnectionQuotas;
import kafka.server.KafkaApis;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;
import org.jspecify.annotations.Nullable;

/**
 * Has a network thread handle plain writes and consumers' fetches itself, since waking a handler
 * costs about as much as they do. Neither waits for a sync. Public for the code that it puts into
 * Kafka. See journal/emits-on-a-network.md.
 */
public final class QuickRequests {
  /** Behind a disk that takes longer, the journal may fill up and an append then waits. */
  private static final Duration PROMPT_DISK = Duration.ofMillis(10);

  private static final ThreadLocal<RequestLocal> BUFFERS =
      ThreadLocal.withInitial(RequestLocal::withThreadConfinedCaching);
  private static volatile @Nullable KafkaNode own;

  private QuickRequests() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        ConnectionQuotas.class,
        kafka
            .edit("kafka.network.RequestChannel")
            .visit(hook(HandOver.class, named("sendRequest"))));
  }

  static void serve(KafkaNode node) {
    own = node;
  }

  /** For the hook. Gives false if the request is left to the handlers. */
  public static boolean handle(Request request) {
    KafkaNode node = own;
    if (node == null || !isQuick(request) || node.commit().diskWait().compareTo(PROMPT_DISK) > 0) {
      return false;
    }
    KafkaApis apis = node.broker().dataPlaneRequestProcessor();
    try {
      request.requestDequeueTimeNanos(System.nanoTime());
      apis.handle(request, BUFFERS.get());
    } finally {
      request.releaseBuffer();
    }
    return true;
  }

  /** Kafka goes on with a transaction's write later, which it can do only on a handler. */
  private static boolean isQuick(Request request) {
    if (request.context().listenerName.value().equals(BrokerConfig.CONTROLLER_LISTENER)) {
      return false;
    }
    return switch (request.header().apiKey()) {
      case PRODUCE -> request.body(ProduceRequest.class).transactionalId() == null;
      case FETCH -> !request.body(FetchRequest.class).isFromFollower();
      default -> false;
    };
  }

  private static final class HandOver {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.Argument(0) Request request) {
      return handle(request);
    }
  }
}
