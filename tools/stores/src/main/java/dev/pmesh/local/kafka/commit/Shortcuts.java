package dev.pmesh.local.kafka.commit;

import static net.bytebuddy.matcher.ElementMatchers.named;

import dev.pmesh.local.kafka.KafkaClasses;
import dev.pmesh.local.kafka.Trials;
import java.nio.ByteBuffer;
import kafka.server.BrokerServer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.RequestLocal;

/** Trials. */
public final class Shortcuts {
  public static volatile Object broker;
  private static final RequestLocal LOCAL = RequestLocal.noCaching();

  static void install(KafkaClasses kafka) {
    kafka.define(Class.forName(KafkaClasses.class.getModule(), "kafka.network.ConnectionQuotas"),
        kafka.edit("kafka.network.RequestChannel").visit(Advice.to(Send.class).on(named("sendRequest"))));
    kafka.define(TransportLayer.class,
        kafka.edit("org.apache.kafka.common.network.SslTransportLayer").visit(Advice.to(Transfer.class).on(named("transferFrom"))));
  }

  public static boolean handled(Object channel, Object given) {
    Request request = (Request) given;
    int inline = Trials.get("inline", 0);
    boolean quick = switch (request.header().apiKey()) {
      case PRODUCE -> (inline & 1) != 0 && request.body(ProduceRequest.class).transactionalId() == null;
      case FETCH -> (inline & (request.body(FetchRequest.class).isFromFollower() ? 2 : 4)) != 0;
      default -> false;
    };
    BrokerServer server = (BrokerServer) broker;
    if (!quick || !request.context().listenerName.value().equals("CLIENT")) {
      return false;
    }
    try {
      request.requestDequeueTimeNanos(System.nanoTime());
      server.dataPlaneRequestProcessor().handle(request, LOCAL);
    } finally {
      request.releaseBuffer();
    }
    return true;
  }

  private static final class Send {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object channel, @Advice.Argument(0) Object request) {
      return handled(channel, request);
    }
  }

  private static final class Transfer {
    @Advice.OnMethodEnter
    static void enter(@Advice.FieldValue(value = "netWriteBuffer", readOnly = false) ByteBuffer out) {
      int size = Trials.get("big", 0) == 1 ? 52_000 : 17_000;
      if (out != null && out.capacity() != size && !out.hasRemaining()) {
        out = ByteBuffer.allocate(size).limit(0);
      }
    }
  }
}
