package dev.pmesh.weaver.jobs;

import static dev.pmesh.weaver.runtime.Reflected.call;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Reflected;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import dev.pmesh.weaver.sockets.Outbound;
import java.io.IOException;
import java.net.Socket;
import java.util.Set;
import java.util.function.Function;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * RabbitMQ's blocking client writes each command on the thread that gives it. So its heartbeats and
 * acknowledgements need not answer for all that the process has held.
 */
@AutoService(Weaving.class)
public final class RabbitFrames implements Weaving {
  private static final String CLIENT = "com.rabbitmq.client.impl.";

  /** These have nothing but a number of the broker's own. */
  private static final Set<String> RECEIPTS = Set.of("basic.ack", "basic.nack", "basic.reject");

  @Override
  public void declare(Weaver weaver) {
    weaver.open("java.net");
    weaver.adviseIfPresent(CLIENT + "SocketFrameHandlerFactory", named("create"), Connect.class);
    weaver.adviseIfPresent(CLIENT + "SocketFrameHandler", named("sendHeader"), Connect.class);
    for (String sender : Set.of("HeartbeatSender", "DefaultHeartbeatSender")) {
      weaver.adviseIfPresent(CLIENT + sender + "$HeartbeatRunnable", named("run"), Beat.class);
    }
    weaver.adviseIfPresent(CLIENT + "AMQCommand", named("transmit"), Transmit.class);
    weaver.adviseIfPresent(
        CLIENT + "ChannelN",
        named("basicPublish").and(takesArgument(3, boolean.class)),
        Publish.class);
  }

  private static @Nullable Scope writing(Function<Gate, Label> label) {
    Gate gate = Exits.lastGate();
    return gate == null ? null : gate.open(label.apply(gate), "RabbitMQ's client", null).bind();
  }

  static final class Connect extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      return Custody.peekZone() != null
          ? null
          : writing(gate -> Custody.ofResults().join(Custody.ofPast()));
    }
  }

  static final class Beat extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      return writing(gate -> Label.PUBLIC);
    }
  }

  static final class Transmit extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object command) {
      Object method = call(command, "getMethod");
      if (RECEIPTS.contains((String) call(method, "protocolMethodName"))) {
        return Beat.enter();
      }
      // A message from no zone may be anybody's, also if a heartbeat flushes it.
      return Custody.peekZone() == null && (boolean) call(method, "hasContent")
          ? writing(gate -> gate.everHeld().join(Custody.ofResults()))
          : Connect.enter();
    }
  }

  /** A denial of the write itself would close the connection, which all requests share. */
  static final class Publish {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object channel) throws IOException {
      if (Exits.everGuarded()
          && Reflected.field(channel, "_connection", "_frameHandler", "_socket")
              instanceof Socket socket
          && Sockets.known(Reflected.implOf(socket)) instanceof Outbound wire) {
        Sockets.finish(wire.beforeWrite(() -> {}, true));
      }
    }
  }
}
