package dev.pmesh.weaver.orm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.weaver.MeshFixture;
import org.apache.ibatis.cache.Cache;
import org.apache.ibatis.cache.decorators.TransactionalCache;
import org.apache.ibatis.mapping.CacheBuilder;
import org.junit.jupiter.api.Test;

/** A mapper's cache, built and filled as a session does it. */
class MyBatisCachesTest extends MeshFixture {
  @Test
  void aHitHasTheLabelOfWhatSessionsHaveStored() throws Exception {
    Cache mapper = new CacheBuilder("members").readWrite(true).build();
    request(
        () -> {
          TransactionalCache session = new TransactionalCache(mapper);
          session.putObject("forecast", "weather");
          session.commit();
        });
    request(
        () -> {
          assertThat(mapper.getObject("forecast")).isEqualTo("weather");
          assertThat(sendTo("ads")).containsExactly("basics");
          TransactionalCache session = new TransactionalCache(mapper);
          var unused =
              enforcer.subZone(
                  () -> {
                    session.putObject("ann", readReligion());
                    return null;
                  });
          session.commit();
        });
    assertRaises(() -> assertThat(mapper.getObject("ann")).isEqualTo("a faith"));
  }
}
