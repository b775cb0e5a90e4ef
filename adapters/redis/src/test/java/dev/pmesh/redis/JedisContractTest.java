package dev.pmesh.redis;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.Response;

/** Lists, read in a pipeline. */
class JedisContractTest extends RedisHopContract {
  private Map<String, RedisClient> clients;

  @Override
  protected void start() {
    clients =
        Stream.of(SENDER, MATCHMAKING, RANKER, ADS)
            .collect(Collectors.toMap(it -> it, it -> site.jedis(mesh.enforcer(it)).client()));
  }

  @Override
  protected void stop() {
    clients.values().forEach(RedisClient::close);
  }

  @Override
  void write(String key, String payload) {
    clients.get(SENDER).rpush(key, payload);
  }

  @Override
  String read(String service, String key, Step meanwhile) throws Exception {
    try (AbstractPipeline pipeline = clients.get(service).pipelined()) {
      Response<List<String>> items = pipeline.lrange(key, 0, -1);
      meanwhile.run();
      pipeline.sync();
      return items.get().get(0);
    }
  }

  @Override
  String sealOf(String key) {
    return key + "\0pmesh";
  }
}
