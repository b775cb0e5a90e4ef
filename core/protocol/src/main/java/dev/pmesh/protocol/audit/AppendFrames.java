package dev.pmesh.protocol.audit;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FullHandshakes;
import dev.pmesh.protocol.tls.Role;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNames;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;

/**
 * The messages of the audit's Append call without gRPC, which would be most of a lone record's
 * cost. Each follows its length in four bytes, on a TLS connection to the warden's usual port.
 */
public final class AppendFrames {
  /** What the two sides agree on in the handshake, by ALPN. */
  public static final String PROTOCOL = "pmesh-audit/1";

  private static final int MAX_FRAME_BYTES = 2 * BatchLimits.MAX_BYTES;

  private AppendFrames() {}

  /** A writer's side. It accepts any control node, since each batch names its warden. */
  public static SslContext clientTls(Credentials credentials) {
    return FullHandshakes.client(credentials, peer -> peer.role() == Role.CONTROL, PROTOCOL);
  }

  /** A control node's side, for frames and gRPC alike. */
  public static SslContext serverTls(Credentials credentials) {
    return FullHandshakes.server(credentials, ApplicationProtocolNames.HTTP_2, PROTOCOL);
  }

  /** Cuts a connection's bytes into the frames that {@link #parse} takes. */
  public static ChannelHandler splitter() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  public static <M> M parse(ByteBuf frame, Parser<M> parser) throws InvalidProtocolBufferException {
    return parser.parseFrom(frame.nioBuffer());
  }

  /** Never blocks. A failure goes to the channel's handlers. */
  public static void write(Channel channel, MessageLite message) {
    byte[] bytes = message.toByteArray();
    ByteBuf frame = channel.alloc().directBuffer(Integer.BYTES + bytes.length);
    var unused =
        channel.writeAndFlush(
            frame.writeInt(bytes.length).writeBytes(bytes), channel.voidPromise());
  }
}
