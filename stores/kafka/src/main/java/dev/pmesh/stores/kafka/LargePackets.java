package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.nio.ByteBuffer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.TransportLayer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a connection that is sent records room for three TLS records, which our engine fills. Kafka
 * makes a system call and a packet of each one.
 */
final class LargePackets {
  private static final int BYTES = 52_000;

  private LargePackets() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        TransportLayer.class,
        kafka
            .edit("org.apache.kafka.common.network.SslTransportLayer")
            .visit(hook(Transfer.class, named("transferFrom"))));
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into one to the field.
  private static final class Transfer {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue(value = "netWriteBuffer", readOnly = false) @Nullable ByteBuffer out) {
      if (out != null && out.capacity() < BYTES && !out.hasRemaining()) {
        out = ByteBuffer.allocate(BYTES).limit(0);
      }
    }
  }
}
