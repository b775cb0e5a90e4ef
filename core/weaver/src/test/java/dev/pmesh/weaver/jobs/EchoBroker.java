package dev.pmesh.weaver.jobs;

import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.impl.AMQImpl;
import com.rabbitmq.client.impl.AMQImpl.Basic;
import com.rabbitmq.client.impl.AMQImpl.Channel;
import com.rabbitmq.client.impl.AMQImpl.Connection;
import com.rabbitmq.client.impl.Frame;
import com.rabbitmq.client.impl.LongStringHelper;
import com.rabbitmq.client.impl.Method;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * Enough of an AMQP broker for one connection. It hands each message back, and prints its port and
 * then the name of all that arrives.
 */
final class EchoBroker {
  private EchoBroker() {}

  public static void main(String[] none) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      System.out.println(server.getLocalPort());
      try (Socket client = server.accept()) {
        serve(
            new DataInputStream(client.getInputStream()),
            new DataOutputStream(client.getOutputStream()));
      }
    }
  }

  private static void serve(DataInputStream in, DataOutputStream out) throws IOException {
    var plain = LongStringHelper.asLongString("PLAIN");
    Map<String, Method> answers =
        Map.of(
            "connection.start-ok", new Connection.Tune(0, 0, 0),
            "connection.open", new Connection.OpenOk(""),
            "connection.close", new Connection.CloseOk(),
            "channel.open", new Channel.OpenOk(plain),
            "basic.consume", new Basic.ConsumeOk("tag"),
            "basic.publish", new Basic.Deliver("tag", 1, false, "", ""));
    in.readLong();
    new Connection.Start(0, 9, Map.of(), plain, plain).toFrame(0).writeTo(out);
    while (true) {
      Frame frame = Frame.readFrom(in, () -> Integer.MAX_VALUE);
      if (frame.getType() == AMQP.FRAME_METHOD) {
        String name = AMQImpl.readMethodFrom(frame.getInputStream()).protocolMethodName();
        System.out.println(name);
        Method answer = answers.get(name);
        if (answer != null) {
          answer.toFrame(frame.getChannel()).writeTo(out);
        }
      } else {
        System.out.println(frame.getType() == AMQP.FRAME_HEARTBEAT ? "heartbeat" : "content");
        new Frame(frame.getType(), frame.getChannel(), ByteBuffer.wrap(frame.getPayload()))
            .writeTo(out);
      }
    }
  }
}
