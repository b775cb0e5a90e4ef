package dev.pmesh.redis;

import io.lettuce.core.RedisFuture;
import io.lettuce.core.api.StatefulRedisConnection;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Strings, through the asynchronous interface. */
class LettuceContractTest extends RedisHopContract {
  private Map<String, StatefulRedisConnection<String, String>> connections;

  @Override
  protected void start() {
    connections =
        Stream.of(SENDER, MATCHMAKING, RANKER, ADS)
            .collect(Collectors.toMap(it -> it, it -> site.lettuce(mesh.enforcer(it)).connect()));
  }

  @Override
  protected void stop() {
    connections.values().forEach(StatefulRedisConnection::close);
  }

  @Override
  void write(String key, String payload) throws Exception {
    connections.get(SENDER).async().set(key, payload).get();
  }

  @Override
  String read(String service, String key, Step meanwhile) throws Exception {
    StatefulRedisConnection<String, String> connection = connections.get(service);
    connection.setAutoFlushCommands(false);
    RedisFuture<String> value = connection.async().get(key);
    meanwhile.run();
    connection.flushCommands();
    return value.get();
  }

  @Override
  String sealOf(String key) {
    return key;
  }
}
