package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request leaves in memory that has read more members than a label names. */
class EntriesOfABatchTest extends MeshFixture {
  private String total = "";

  @BeforeEach
  void askConsent() {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {home: none}\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 3000})
  void entriesOfOneMemberEachGoOnTogetherUntilOneOfThemWithdraws(int members) {
    Map<Integer, String> cache = Caffeine.newBuilder().<Integer, String>build().asMap();
    for (int id = 100; id < 100 + members; id++) {
      try (Scope request = enforcer.enter("home", enforcer.consent().of(id))) {
        cache.put(id, "of " + id);
      }
    }
    Supplier<?> all = () -> IntStream.range(100, 100 + members).mapToObj(cache::get).toList();
    mesh.withdraw(99, "ads");
    assertThat(reachesAds(enforcer, 0, all)).isTrue();
    mesh.withdraw(100, "ads");
    assertThat(reachesAds(enforcer, 0, all)).isFalse();
    mesh.grant(100, "ads");
    assertThat(reachesAds(enforcer, 0, all)).isTrue();
  }

  @Test
  void whatIsFoundByAKeyIsNoAggregate() {
    for (Map<Integer, String> cache :
        List.<Map<Integer, String>>of(
            Caffeine.newBuilder().<Integer, String>build().asMap(),
            CacheBuilder.newBuilder().<Integer, String>build().asMap(),
            new ConcurrentHashMap<>())) {
      mesh.grant(7, "ads");
      assertThat(reachesAds(enforcer, 9, () -> cache.put(7, "hers"))).isTrue();
      assertThat(reachesAds(enforcer, 2, () -> cache.put(1, "his"))).isTrue();
      assertThat(reachesAds(mesh.enforcer("ads"), 0, () -> cache.get(7))).isTrue();
      mesh.withdraw(7, "ads");
      assertThat(reachesAds(enforcer, 0, () -> cache.get(7))).isFalse();
      assertThat(reachesAds(enforcer, 0, () -> cache.get(1))).isTrue();
    }
  }

  @Test
  void whatIsLeftInAFieldEndsAtAWithdrawal() {
    Supplier<String> sum =
        () -> {
          Map<String, Integer> counts = new HashMap<>();
          counts.put("Oslo", 9);
          total = "Oslo has " + counts.get("Oslo");
          return total;
        };
    assertThat(reachesAds(enforcer, 9, sum)).isTrue();
    assertThat(reachesAds(enforcer, 0, () -> total)).isTrue();
    mesh.withdraw(7, "ads");
    assertThat(reachesAds(enforcer, 0, () -> total)).isFalse();
    assertThat(reachesAds(enforcer, 7, () -> "")).isTrue();
  }

  @Test
  void aDeclassifierMakesAnAggregateIfItsOwnersSaySo() {
    for (String entry : List.of("", ", order: aggregates")) {
      mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {home: none" + entry + "}\n");
      try (Scope request = enforcer.enter("home")) {
        IntStream.range(0, 9).forEach(id -> Zone.current().join(enforcer.consent().of(id), "rows"));
        assertThat(
                enforcer
                    .declassify("order", () -> Zone.current().label().subjects().isRoster())
                    .open())
            .isEqualTo(entry.isEmpty());
      }
    }
  }

  private static boolean reachesAds(Enforcer service, int members, Supplier<?> work) {
    try (Scope request = service.enter("home")) {
      for (int id = 0; id < members; id++) {
        Zone.current().join(service.consent().of(id), "profiles");
      }
      var unused = work.get();
      return service.gate().trySend(Zone.current(), service.gate().target("ad-log")) == null;
    }
  }
}
