package dev.pmesh.cli.keyed;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.policy.Policy;
import dev.pmesh.redis.RedisAdmin;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.SslOptions;

/** The value of {@code --redis}. */
record RedisOption(String name, URI url) implements KeyedStores.Server {
  private static final Pattern FORM = Pattern.compile("([\\w.-]+)=(rediss?://\\S+)");
  private static final int PATIENCE_MILLIS = 30_000;

  static final class Converter implements ITypeConverter<RedisOption> {
    @Override
    public RedisOption convert(String text) {
      Matcher parts = FORM.matcher(text);
      try {
        Preconditions.checkArgument(parts.matches());
        URI url = URI.create(parts.group(2));
        Preconditions.checkArgument(url.getHost() != null);
        return new RedisOption(parts.group(1), url);
      } catch (IllegalArgumentException e) {
        // The text may have a password.
        throw new TypeConversionException("write it as NAME=redis://USER@HOST:PORT");
      }
    }
  }

  @Override
  public String describe() {
    return "Redis " + name + " at " + address();
  }

  @Override
  public Map<String, Sweep.Tally> erase(Policy policy) {
    try (RedisAdmin admin = connect(policy)) {
      return admin.erase();
    }
  }

  @Override
  public KeyedStores.Examination examine(Policy policy) {
    try (RedisAdmin admin = connect(policy)) {
      return new KeyedStores.Examination(describe(), admin.problems(), admin.conditions());
    }
  }

  private HostAndPort address() {
    return new HostAndPort(
        url.getHost(), url.getPort() < 0 ? Protocol.DEFAULT_PORT : url.getPort());
  }

  private RedisAdmin connect(Policy policy) {
    // Under another name, every key would seem to be of a keyspace with no entry.
    Preconditions.checkArgument(
        RedisAdmin.servers(policy).contains(name),
        "the policy has no keyspace of it, but only of %s",
        RedisAdmin.servers(policy));
    String[] login = Optional.ofNullable(url.getUserInfo()).orElse("").split(":", 2);
    String password = login.length > 1 ? login[1] : System.getenv("REDISCLI_AUTH");
    var config =
        DefaultJedisClientConfig.builder()
            .user(login[0].isEmpty() ? null : login[0])
            .password(password)
            .sslOptions(url.getScheme().equals("rediss") ? SslOptions.defaults() : null)
            .serverDefaultProtocol()
            .timeoutMillis(PATIENCE_MILLIS)
            .build();
    return new RedisAdmin(policy, name, address(), config);
  }
}
