package dev.pmesh.redis.spring;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.redis.GuardedLettuce;
import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import org.springframework.data.redis.connection.RedisStandaloneConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.connection.lettuce.RedisCredentialsProviderFactory;

/** Spring Data Redis's factory on a guarded Lettuce client, for its templates and its cache. */
public class GuardedRedisConnectionFactory extends LettuceConnectionFactory {
  private final Enforcer enforcer;
  private final String server;

  /** Takes the server's name as in the policy's {@code table:redis.SERVER/KEYSPACE}. */
  public GuardedRedisConnectionFactory(
      Enforcer enforcer,
      String server,
      RedisStandaloneConfiguration address,
      LettuceClientConfiguration settings) {
    super(address, settings);
    Preconditions.checkArgument(
        settings.getReadFrom().isEmpty(),
        "the guard does not find replicas: leave readFrom unset, and give a replica a factory of its own");
    this.enforcer = enforcer;
    this.server = server;
  }

  @Override
  protected AbstractRedisClient createClient() {
    LettuceClientConfiguration settings = getClientConfiguration();
    RedisURI.Builder uri =
        RedisURI.Builder.redis(getHostName(), getPort())
            .withDatabase(getDatabase())
            .withSsl(settings.isUseSsl())
            .withVerifyPeer(settings.getVerifyMode())
            .withStartTls(settings.isStartTls())
            .withTimeout(settings.getCommandTimeout());
    settings.getClientName().ifPresent(uri::withClientName);
    var credentials =
        settings
            .getRedisCredentialsProviderFactory()
            .orElse(new RedisCredentialsProviderFactory() {})
            .createCredentialsProvider(getStandaloneConfiguration());
    if (credentials != null) {
      uri.withAuthentication(credentials);
    }
    RedisClient client =
        settings
            .getClientResources()
            .map(resources -> GuardedLettuce.create(enforcer, server, resources, uri.build()))
            .orElseGet(() -> GuardedLettuce.create(enforcer, server, uri.build()));
    settings.getClientOptions().ifPresent(client::setOptions);
    return client;
  }
}
