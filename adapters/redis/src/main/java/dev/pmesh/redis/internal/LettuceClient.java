package dev.pmesh.redis.internal;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.adapter.Agent;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.ConnectionBuilder;
import io.lettuce.core.ConnectionEvents;
import io.lettuce.core.RedisChannelHandler;
import io.lettuce.core.RedisChannelWriter;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.StatefulRedisConnectionImpl;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.protocol.CommandExpiryWriter;
import io.lettuce.core.protocol.ProtocolVersion;
import io.lettuce.core.protocol.PushHandler;
import io.lettuce.core.pubsub.PubSubEndpoint;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.lettuce.core.sentinel.StatefulRedisSentinelConnectionImpl;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.resolver.DefaultAddressResolverGroup;
import java.net.SocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/** A Lettuce client whose every connection has a {@link LettuceWriter}. */
public final class LettuceClient extends RedisClient {
  private final Keyspaces keyspaces;

  public LettuceClient(Keyspaces keyspaces, @Nullable ClientResources resources, RedisURI uri) {
    super(resources, uri);
    this.keyspaces = keyspaces;
    setOptions(getOptions());
  }

  /** Replies pass through a script, which would reorder RESP3's maps. No result differs by it. */
  @Override
  public void setOptions(ClientOptions options) {
    super.setOptions(options.mutate().protocolVersion(ProtocolVersion.RESP2).build());
  }

  @Override
  public <K, V> StatefulRedisConnection<K, V> connect(RedisCodec<K, V> codec) {
    return verified(super.connect(codec));
  }

  @Override
  public <K, V> StatefulRedisConnection<K, V> connect(RedisCodec<K, V> codec, RedisURI uri) {
    return verified(super.connect(codec, uri));
  }

  @Override
  public StatefulRedisConnection<String, String> connect(RedisURI uri) {
    return connect(newStringStringCodec(), uri);
  }

  private static <K, V> StatefulRedisConnection<K, V> verified(StatefulRedisConnection<K, V> made) {
    LettuceWriter writer = writerOf((StatefulRedisConnectionImpl<K, V>) made);
    // After any other failure, the first command with data is checked again.
    if (writer.verify().join() instanceof IllegalStateException unfit) {
      made.close();
      throw unfit;
    }
    return made;
  }

  @Override
  protected <K, V> StatefulRedisConnectionImpl<K, V> newStatefulRedisConnection(
      RedisChannelWriter writer, PushHandler pushes, RedisCodec<K, V> codec, Duration timeout) {
    RedisChannelWriter guarded = new LettuceWriter(keyspaces, writer);
    // A connection tells its timeout only to its first writer, and commands also wait in the guard.
    if (CommandExpiryWriter.isSupported(getOptions())) {
      guarded = new CommandExpiryWriter(guarded, getOptions(), getResources());
    }
    return super.newStatefulRedisConnection(guarded, pushes, codec, timeout);
  }

  private static LettuceWriter writerOf(RedisChannelHandler<?, ?> connection) {
    RedisChannelWriter first = connection.getChannelWriter();
    return (LettuceWriter)
        (first instanceof CommandExpiryWriter timed ? timed.getDelegate() : first);
  }

  @Override
  protected <K, V> PubSubEndpoint<K, V> createPubSubEndpoint() {
    throw Session.untraceable(keyspaces, "Pub/Sub");
  }

  @Override
  protected <K, V> StatefulRedisSentinelConnectionImpl<K, V> newStatefulRedisSentinelConnection(
      RedisChannelWriter writer, RedisCodec<K, V> codec, Duration timeout) {
    throw Session.untraceable(keyspaces, "Sentinel");
  }

  /** Plain clients may share the resources, so only this connection's own sockets are claimed. */
  @Override
  protected void connectionBuilder(
      Mono<SocketAddress> address,
      ConnectionBuilder builder,
      ConnectionEvents events,
      RedisURI uri) {
    LettuceWriter writer = writerOf(builder.connection());
    ClientResources shared = getResources();
    NettyCustomizer claiming =
        new NettyCustomizer() {
          @Override
          public void afterChannelInitialized(Channel channel) {
            shared.nettyCustomizer().afterChannelInitialized(channel);
            writer.runOn(channel.eventLoop());
            channel.pipeline().addFirst(new Claim());
          }
        };
    builder.clientResources(
        Reflection.newProxy(
            ClientResources.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "nettyCustomizer" -> claiming;
                  // Netty's own resolver sends datagrams, which would be a plain exit.
                  case "addressResolverGroup" -> DefaultAddressResolverGroup.INSTANCE;
                  default -> method.invoke(shared, arguments);
                }));
    super.connectionBuilder(address, builder, events, uri);
  }

  private static final class Claim extends ChannelOutboundHandlerAdapter {
    @Override
    public void connect(
        ChannelHandlerContext context, SocketAddress to, SocketAddress from, ChannelPromise done) {
      Runnable end = Agent.ownSocketsUntilRun();
      try {
        var unused = context.connect(to, from, done);
      } finally {
        end.run();
        context.pipeline().remove(this);
      }
    }
  }
}
