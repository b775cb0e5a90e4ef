package dev.pmesh.kafka;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.reflect.Field;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.SslChannelBuilder;
import org.apache.kafka.common.security.ssl.SslFactory;

/**
 * Lets Kafka's clients connect if they speak {@link BrokerTls}. That reaches only the mesh's own
 * brokers, which answer only adapters. Public only so that the agent can create it.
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
        @Advice.Argument(0) Object socket, @Advice.FieldValue("channelBuilder") Object builder)
        throws ReflectiveOperationException {
      if (builder instanceof SslChannelBuilder) {
        Field tls = SslChannelBuilder.class.getDeclaredField("sslFactory");
        tls.setAccessible(true);
        if (((SslFactory) tls.get(builder)).sslEngineFactory() instanceof BrokerTls) {
          Sockets.own(socket);
        }
      }
    }
  }
}
