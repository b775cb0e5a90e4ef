package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With no agent, a hand-over has its timer exactly while its socket may be written. */
class TimedWritesTest {
  static {
    // Each class has a JVM of its own.
    JavaAgent.doWithout();
  }

  @AutoClose
  private final TestMesh mesh =
      TestMesh.start(
          """
          purposes: [ads]
          categories: {city: {owner: geo, allow: [ads]}}
          destinations:
            app: {kind: service, carrier: true}
            banner: {kind: sink, purposes: [ads]}
          """,
          Duration.ofMinutes(2));

  private final Gate gate = mesh.enforcer("app").gate();

  @AutoClose
  private final HandOver handOver =
      HandOver.resting(
          gate,
          gate.open(Label.PUBLIC, "test", null),
          Label.PUBLIC,
          gate.target("banner"),
          any -> {});

  private final TimedWrites timed = new TimedWrites();
  private boolean full;
  private int flushes;

  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext socket) {
              assertThat(handOver).extracting("timer").isNotNull();
              flushes++;
              if (!full) {
                socket.flush();
              }
            }
          },
          timed);

  @Test
  void theTimerLastsUntilTheKernelHasTheBytes() {
    assertThat(handOver).extracting("timer").as("before it has an outlet").isNotNull();
    handOver.leavesBy(timed.outlet);
    assertThat(handOver).extracting("timer").isNull();

    assertThat(channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).isSuccess()).isTrue();
    assertThat(handOver).extracting("timer").isNull();

    full = true;
    var slow = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    assertThat(handOver).extracting("timer").isNotNull();
    channel.unsafe().flush();
    assertThat(slow.isSuccess()).isTrue();
    assertThat(handOver).extracting("timer").isNull();
    assertThat(flushes).isEqualTo(2);
  }
}
