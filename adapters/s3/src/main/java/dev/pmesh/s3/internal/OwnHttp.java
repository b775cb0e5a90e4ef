package dev.pmesh.s3.internal;

import dev.pmesh.enforcer.adapter.Agent;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.utils.AttributeMap;

/** Builds an HTTP client whose sockets the agent leaves to the guard, and no others with them. */
public record OwnHttp(SdkHttpClient.Builder<?> plain) implements SdkHttpClient.Builder<OwnHttp> {
  private static final ThreadLocal<@Nullable Runnable> CLAIM = new ThreadLocal<>();

  /** The connection is made by now. A body's stream is the application's, and may open others. */
  static void endClaim() {
    Runnable end = CLAIM.get();
    if (end != null) {
      CLAIM.set(null);
      end.run();
    }
  }

  @Override
  public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
    return new Claiming(plain.buildWithDefaults(defaults));
  }

  private record Claiming(SdkHttpClient plain) implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
      ExecutableHttpRequest prepared = plain.prepareRequest(request);
      return new ExecutableHttpRequest() {
        @Override
        public HttpExecuteResponse call() throws IOException {
          CLAIM.set(Agent.ownSocketsUntilRun());
          try {
            return prepared.call();
          } finally {
            endClaim();
          }
        }

        @Override
        public void abort() {
          prepared.abort();
        }
      };
    }

    @Override
    public String clientName() {
      return plain.clientName();
    }

    @Override
    public void close() {
      plain.close();
    }
  }

  /** The same for Netty, in a class that a program with no Netty never loads. */
  public static final class Channels {
    private Channels() {}

    public static NioSocketChannel open() {
      try {
        SocketChannel socket = SocketChannel.open();
        Agent.ownSocket(socket);
        return new NioSocketChannel(socket);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
