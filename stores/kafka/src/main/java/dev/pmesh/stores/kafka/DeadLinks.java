package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.TransportLayer;

/**
 * Has the kernel probe a broker's idle connections to its peers. Kafka finds a dead one only by a
 * request that times out, and a transaction would meet several in turn. The peer's kernel answers,
 * so a busy process loses none.
 */
final class DeadLinks {
  private DeadLinks() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        TransportLayer.class,
        kafka
            .edit("org.apache.kafka.common.network.Selector")
            .visit(hook(Configure.class, named("configureSocketChannel"))));
  }

  private static final class Configure {
    @Advice.OnMethodExit
    static void exit(@Advice.Argument(0) SocketChannel socket) throws IOException {
      if (socket.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 1);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, 4);
      }
    }
  }
}
