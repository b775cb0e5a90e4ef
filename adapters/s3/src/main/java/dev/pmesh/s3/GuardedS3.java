package dev.pmesh.s3;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.s3.internal.Guard;
import dev.pmesh.s3.internal.OwnHttp;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3AsyncClientBuilder;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Builds the AWS SDK's own clients, which then keep a label with each object. The policy lists each
 * bucket as {@code table:s3/BUCKET}. Set no HTTP client on a builder, but give its builder here.
 */
public final class GuardedS3 {
  private GuardedS3() {}

  /** A blocking client on the SDK's default HTTP client. */
  public static S3Client client(Enforcer enforcer, S3ClientBuilder builder) {
    return client(enforcer, builder, Apache5HttpClient.builder());
  }

  public static S3Client client(
      Enforcer enforcer, S3ClientBuilder builder, SdkHttpClient.Builder<?> http) {
    try {
      S3Client plain = builder.httpClientBuilder(new OwnHttp(http)).build();
      return Reflection.newProxy(S3Client.class, new Guard(enforcer.boundary(), plain));
    } finally {
      // What the caller builds with it later is a plain exit again.
      builder.httpClientBuilder(http);
    }
  }

  /** An asynchronous client on Netty. */
  public static S3AsyncClient asyncClient(Enforcer enforcer, S3AsyncClientBuilder builder) {
    return asyncClient(enforcer, builder, NettyNioAsyncHttpClient.builder());
  }

  /** The same with Netty's settings. The client has an event loop group of its own. */
  public static S3AsyncClient asyncClient(
      Enforcer enforcer, S3AsyncClientBuilder builder, NettyNioAsyncHttpClient.Builder http) {
    try {
      http.eventLoopGroupBuilder(
          SdkEventLoopGroup.builder().channelFactory(OwnHttp.Channels::open));
      S3AsyncClient plain = builder.httpClientBuilder(http).build();
      return Reflection.newProxy(S3AsyncClient.class, new Guard(enforcer.boundary(), plain));
    } finally {
      http.eventLoopGroupBuilder(null);
    }
  }
}
