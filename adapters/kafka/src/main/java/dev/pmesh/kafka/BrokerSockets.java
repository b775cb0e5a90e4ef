package dev.pmesh.kafka;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.SslChannelBuilder;
import org.apache.kafka.common.security.ssl.SslFactory;

/**
 * Lets the adapter's clients connect, and any other of Kafka's that speaks {@link BrokerTls}. That
 * reaches only the mesh's own brokers, which answer only adapters. Public only so that the agent
 * can create it.
 */
@AutoService(Weaving.class)
public final class BrokerSockets implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("org.apache.kafka.common.network.Selector", named("doConnect"), Connect.class);
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.Argument(0) Object socket, @Advice.FieldValue("channelBuilder") Object builder) {
      Map<?, ?> settings = (Map<?, ?>) ClientFields.read(builder, "configs");
      if (settings.get(Clients.PROOF) instanceof Clients.Proof
          || (builder instanceof SslChannelBuilder
              && ((SslFactory) ClientFields.read(builder, "sslFactory")).sslEngineFactory()
                  instanceof BrokerTls)) {
        Agent.ownSocket(socket);
      }
    }
  }
}
