package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.stock.RedisServer;
import dev.pmesh.testkit.TestMesh;
import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.event.command.CommandListener;
import io.lettuce.core.event.command.CommandSucceededEvent;
import io.lettuce.core.protocol.CommandType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.Transaction;

/** What the contracts leave out: each kind of command, and all that Redis adds to keys. */
class KeyLabelsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: ["*"]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        "table:redis.cache/k": {kind: table, carrier: true}
        "table:redis.cache/open": {kind: table, carrier: true}
        "table:redis.cache/other": {kind: table, carrier: true}
        "table:redis.cache/kept": {kind: table, carrier: true}
        "table:redis.cache/member": {kind: table, carrier: true}
        "table:redis.cache/view": {kind: table, carrier: true}
        "table:redis.cache/_": {kind: table, carrier: true}
      sources:
        entry: []
      consent: {ads: opt_out}
      subjects:
        "table:redis.cache/member": key
        "table:redis.cache/view": part3
        "table:redis.cache/open": none
      """;

  private static Site site;
  private static Site replica;
  private static TestMesh mesh;
  private static Exits exits;
  private static int emptied;

  @BeforeAll
  static void start(@TempDir Path folder, @TempDir Path another) {
    site = new Site(folder, "--repl-diskless-sync-delay", "0");
    replica = new Site(another, "--replicaof", RedisServer.HOST, "" + site.server.port());
    mesh = TestMesh.start(POLICY);
    var unused = mesh.enforcer("ads"); // Its credentials are files.
    exits = Exits.guard(mesh.enforcer("app").gate());
  }

  @AfterAll
  static void stop() {
    exits.close();
    mesh.close();
    Exits.forgetClosed();
    replica.close();
    site.close();
  }

  @BeforeEach
  void empty() {
    site.empty();
    // So that no earlier test's removals label this one's keys.
    mesh.apply(POLICY.replace("cache/k\": {", "cache/k\": {emptied: " + ++emptied + ", "));
  }

  private static <T> T as(String service, Label label, Function<Jedis, T> work) {
    try (Scope request = mesh.enforcer(service).enter("entry", label);
        Jedis jedis = site.jedis(mesh.enforcer(service)).connect()) {
      return work.apply(jedis);
    }
  }

  /** Commands have semicolons between them. Gives the last one's reply. */
  private static Object run(String service, Label label, String commands) {
    return as(
        service,
        label,
        jedis -> {
          Object last = null;
          for (String command : commands.split("; ", -1)) {
            String[] words = command.split(" ", -1);
            String[] arguments = Arrays.copyOfRange(words, 1, words.length);
            last = jedis.sendCommand(Protocol.Command.valueOf(words[0]), arguments);
          }
          return last instanceof byte[] text ? new String(text, UTF_8) : last;
        });
  }

  private static Object open(String commands) {
    return run("app", Label.PUBLIC, commands);
  }

  private static Object secret(String commands) {
    return run("app", mesh.label("religion"), commands);
  }

  private static Object ads(String commands) {
    return run("ads", Label.PUBLIC, commands);
  }

  private static void assertBlocked(ThrowingCallable attempt) {
    Throwable thrown = catchThrowable(attempt);
    assertThat(thrown).isNotNull();
    assertThat(FlowException.behind(thrown)).isInstanceOf(BlockedException.class);
  }

  /** Ads may read the key before the change, and a public key beside it afterwards. */
  @ParameterizedTest
  @CsvSource({
    "SET k:1 1, INCR k:1",
    "SET k:1 1, APPEND k:1 x",
    "SET k:1 1, SET k:1 x XX",
    "SET k:1 1, EXPIRE k:1 9000",
    "SET k:1 1 EX 9000, PERSIST k:1",
    "SET k:1 1, GETDEL k:1",
    "HSET k:1 a 1 b 2, HSET k:1 a 2",
    "HSET k:1 a 1 b 2, HDEL k:1 a",
    "HSET k:1 a 1, HDEL k:1 a",
    "RPUSH k:1 a b, LSET k:1 0 x",
    "RPUSH k:1 a b; RPUSH k:2 c, LMOVE k:2 k:1 LEFT LEFT",
    "SADD k:1 a b, SPOP k:1",
    "ZADD k:1 1 a, ZINCRBY k:1 1 a",
    "SET k:1 1; SET k:2 2, RENAME k:2 k:1",
    "SADD k:1 a; SADD k:2 b, SUNIONSTORE k:1 k:2"
  })
  void aChangeLabelsItsKeyAlone(String setUp, String change) {
    open(setUp + "; HSET k:9 a b");
    assertThat(ads("EXISTS k:1")).isEqualTo(1L);
    secret(change);
    assertBlocked(() -> ads("EXISTS k:1"));
    assertThat(ads("HGET k:9 a")).isEqualTo("b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET kept:s",
        "STRLEN kept:s",
        "GETRANGE kept:s 0 1",
        "MGET kept:p kept:s",
        "EXISTS kept:s",
        "TTL kept:s",
        "TYPE kept:l",
        "GET kept:l",
        "HGET kept:s a",
        "SETNX kept:s x",
        "INCR kept:s",
        "GETDEL kept:s",
        "LLEN kept:l",
        "LPOP kept:l",
        "RPUSH kept:l x",
        "LMOVE kept:l kept:m LEFT LEFT",
        "RENAME kept:s kept:t",
        "COPY kept:s kept:t",
        "SINTER kept:none kept:l",
        "KEYS kept:*",
        "SCAN 0 MATCH kept:p*",
        "INFO"
      })
  void whatTellsOfAKeyIsBlockedAndChangesNothing(String command) {
    secret("SET kept:s quaker; RPUSH kept:l quaker");
    open("SET kept:p sale; RPUSH kept:q sale");
    assertBlocked(() -> ads(command));
    assertThat(secret("GET kept:s")).isEqualTo("quaker");
    assertThat(secret("LLEN kept:l")).isEqualTo(1L);
    assertThat(ads("GET kept:p")).isEqualTo("sale");
    assertThat(ads("RPUSH kept:q more; LLEN kept:q")).isEqualTo(2L);
    assertThat(ads("GET kept:none")).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "SET k:1 quaker, RENAME k:1 k:2",
    "SET k:1 quaker, COPY k:1 k:2",
    "SET k:2 quaker, APPEND k:2 s",
    "SADD k:2 quaker, SADD k:2 x",
    "RPUSH k:1 quaker, RPOPLPUSH k:1 k:2",
    "SADD k:1 quaker, SUNIONSTORE k:2 k:1",
    "ZADD k:1 1 quaker, ZUNIONSTORE k:2 1 k:1",
    "SET k:1 quaker, MULTI; COPY k:1 k:3; RENAME k:3 k:2; EXEC",
    "SET k:1 quaker, WATCH k:1; MULTI; SET k:2 x; EXEC"
  })
  void aPublicRequestCarriesAKeysLabelAlong(String secretly, String publicly) {
    secret(secretly);
    open(publicly);
    assertThat(labelOf("k:2")).isEqualTo(mesh.label("religion"));
  }

  /** The key's own, so that no store-wide label can stand in for it. */
  private static Label labelOf(String key) {
    return as(
        "app",
        Label.PUBLIC,
        jedis -> {
          assertThat(jedis.exists(key)).isTrue();
          return Zone.current().label().withoutSubjects();
        });
  }

  @Test
  void aKeyThatIsMadeOfNothingTellsOfTheRemovals() {
    open("INCR before; SET after 7");
    secret("DEL after");
    open("INCR after");
    assertBlocked(() -> ads("GET after"));
    assertThat(ads("INCR before")).isEqualTo(2L);
  }

  @Test
  void aTransactionsWritesHaveTheLabelOfItsEnd() {
    secret("SET k:1 quaker");
    as(
        "app",
        Label.PUBLIC,
        jedis -> {
          Transaction both = jedis.multi();
          both.set("k:2", "x");
          Zone.current().join(mesh.label("religion"), "a later read");
          return both.exec();
        });
    assertThat(labelOf("k:2")).isEqualTo(mesh.label("religion"));
    assertBlocked(() -> ads("MULTI; SET open:1 x; GET k:1; EXEC"));
    assertThat(ads("GET open:1")).isNull();
  }

  /** The server runs the rest of a transaction after one command has failed. */
  @ParameterizedTest
  @CsvSource({
    "SET k:1 quaker, SETEX k:1 0 x; APPEND k:1 s",
    "SET k:1 7, SET k:1 0 PX -5; INCR k:1",
    "SET k:1 quaker, SET k:1 x EX 5 PX 5; EXPIRE k:1 9000",
    "RPUSH k:1 quaker, PSETEX k:1 soon x; RPUSH k:1 x"
  })
  void aReplacementThatFailsInATransactionLowersNoLabel(String secretly, String publicly) {
    secret(secretly);
    open("MULTI; " + publicly + "; EXEC");
    assertThat(labelOf("k:1")).isEqualTo(mesh.label("religion"));
    open("MULTI; SETEX k:1 9000 1; INCR k:1; EXEC");
    assertThat(ads("GET k:1")).isEqualTo("2");
  }

  @Test
  void aConditionOnOneKeyLabelsTheLaterChangesOfAnother() {
    secret("SET k:gone x; DEL k:gone");
    open("MULTI; MSETNX k:gone x other:1 x; APPEND other:1 y; EXEC");
    assertThat(labelOf("other:1")).isEqualTo(mesh.label("religion"));
  }

  @Test
  void aTransactionIsNotBlockedByTheAbsenceThatItHasCaused() {
    open("RPUSH k:jobs one; SET k:s a; HSET k:h a 1");
    secret("DEL k:other");
    assertThat(ads("MULTI; LPOP k:jobs; LLEN k:jobs; GETDEL k:s; GET k:s; DEL k:s; EXEC"))
        .asInstanceOf(InstanceOfAssertFactories.LIST)
        .containsExactly("one".getBytes(UTF_8), 0L, "a".getBytes(UTF_8), null, 0L);
    assertThat(ads("MULTI; DEL k:h; HSET k:h b 2; EXEC")).isEqualTo(List.of(1L, 1L));
    assertBlocked(() -> ads("MULTI; LLEN k:jobs; LLEN k:jobs; EXEC"));
  }

  @Test
  void aCollectionTakesTheLongestTimeToLive() {
    open("SADD k:1 a");
    assertThat(secret("PEXPIREAT k:1 " + Long.MAX_VALUE)).isEqualTo(1L);
    assertThat(labelOf("k:1")).isEqualTo(mesh.label("religion"));
  }

  @Test
  void aPipelineSendsWhatABufferHadWhenItWasGiven() {
    as(
        "app",
        Label.PUBLIC,
        jedis -> {
          byte[] buffer = "a sale".getBytes(UTF_8);
          Pipeline pipeline = jedis.pipelined();
          pipeline.rpush("k:1".getBytes(UTF_8), buffer);
          Zone.current().join(mesh.label("religion"), "a later read");
          System.arraycopy("quaker".getBytes(UTF_8), 0, buffer, 0, buffer.length);
          pipeline.rpush("k:2".getBytes(UTF_8), buffer);
          pipeline.sync();
          return null;
        });
    assertThat(ads("LINDEX k:1 0")).isEqualTo("a sale");
    assertThat(secret("LINDEX k:2 0")).isEqualTo("quaker");
  }

  @Test
  void aTransactionWhoseCountIsBlockedPopsNothing() {
    secret("SET kept:s quaker");
    open("RPUSH open:jobs one");
    assertBlocked(() -> ads("MULTI; LPOP open:jobs; DEL kept:s; EXEC"));
    assertThat(ads("LLEN open:jobs")).isEqualTo(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MGET k:jobs", "SUNIONSTORE k:copy k:jobs"})
  void aTransactionThatMeetsAnotherTypeIsNotBlockedAfterItsPop(String misfit) {
    open("RPUSH k:jobs one two; RPUSH k:secret x");
    secret("RPUSH k:secret quaker; LPOP k:secret");
    assertThat(ads("MULTI; LPOP k:jobs; " + misfit + "; EXEC"))
        .asInstanceOf(InstanceOfAssertFactories.LIST)
        .startsWith((Object) "one".getBytes(UTF_8));
    assertBlocked(() -> ads("MULTI; LPOP k:jobs; " + misfit.replace("jobs", "secret") + "; EXEC"));
    assertThat(ads("LLEN k:jobs")).isEqualTo(1L);
  }

  @ParameterizedTest
  @CsvSource({
    "SET k:1 100000; INCR k:1, GET k:1",
    "SET k:1 100; APPEND k:1 000, GET k:1",
    "SET k:1 100000, APPEND k:1 s; GET k:1",
    "SET k:1 100000, SETRANGE k:1 0 Q; GET k:1"
  })
  void aPlainClientsChangeOfAStringIsSeenThoughItsLengthStays(String before, String after) {
    open(before);
    try (Jedis plain = site.plain()) {
      plain.setrange("k:1", plain.strlen("k:1") - 6, "quaker");
    }
    assertBlocked(() -> ads(after));
  }

  @Test
  void aPlainClientsChangeOfAFieldKeepsTheLabelAndItsKeysAreListed() {
    open("HSET open:1 a sale");
    try (Jedis plain = site.plain()) {
      plain.hset("open:1", "a", "quaker");
      plain.set("open:quaker", "x");
    }
    ExpectedFailure.of(
        "keyed-seal-misses-plain-writes", () -> assertBlocked(() -> ads("HGET open:1 a")));
    Set<String> keys = as("ads", Label.PUBLIC, jedis -> jedis.keys("open:*"));
    ExpectedFailure.of(
        "keyed-seal-misses-plain-writes", () -> assertThat(keys).doesNotContain("open:quaker"));
  }

  @Test
  void aReplicaAnswersUnderTheSameLabels() {
    secret("SET k:s quaker; RPUSH k:l quaker");
    open("INCR k:n; SADD k:p sale; EXPIRE k:p 9000");
    try (Jedis plain = replica.plain()) {
      secret("SADD k:later quaker");
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .ignoreExceptions()
          .until(() -> plain.exists("k:later"));
      try (Scope request = mesh.enforcer("ads").enter("entry");
          Jedis reader = replica.jedis(mesh.enforcer("ads")).connect()) {
        assertThat(reader.get("k:n")).isEqualTo("1");
        assertThat(reader.smembers("k:p")).containsExactly("sale");
        assertThat(reader.ttl("k:p")).isPositive();
        assertBlocked(() -> reader.get("k:s"));
        assertBlocked(() -> reader.llen("k:l"));
        assertBlocked(() -> reader.exists("k:later"));
        assertThatThrownBy(() -> reader.incr("k:n")).hasMessageContaining("READONLY");
      }
    }
  }

  @Test
  void aBlockInAPipelineFailsItsOwnCommand() {
    secret("RPUSH kept:l quaker");
    as(
        "ads",
        Label.PUBLIC,
        jedis -> {
          Pipeline pipeline = jedis.pipelined();
          Response<String> popped = pipeline.lpop("kept:l");
          pipeline.incr("open:n");
          Response<String> counted = pipeline.get("open:n");
          pipeline.sync();
          assertBlocked(popped::get);
          return assertThat(counted.get()).isEqualTo("1");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EVAL 1 0",
        "PUBLISH a b",
        "BLPOP k:1 1",
        "DUMP k:1",
        "SORT k:1",
        "FLUSHALL",
        "DBSIZE"
      })
  void whatCannotBeTracedIsRefusedByName(String command) {
    assertThatThrownBy(() -> open(command))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("Redis's " + command.split(" ", 2)[0] + " is not supported");
  }

  @Test
  void aKeyspaceThatIsNotListedIsClosedAndASecretNameStaysOutOfTheAudit() {
    assertBlocked(() -> open("GET session:1"));
    assertBlocked(() -> secret("SET quaker:1 x"));
    assertThat(mesh.audit().toString()).contains("cache/session").doesNotContain("quaker");
  }

  @Test
  void aNoteEndsWithItsKeyAndIsNeverShown() {
    open("SADD open:1 a; EXPIRE open:1 9000; RENAME open:1 open:2; SADD open:3 a; SREM open:3 a");
    Set<String> keys = as("ads", Label.PUBLIC, jedis -> jedis.keys("open:*"));
    assertThat(keys).containsExactly("open:2");
    assertThatThrownBy(() -> open("SET open:2\0pmesh x")).isInstanceOf(RefusedException.class);
    try (Jedis plain = site.plain()) {
      assertThat(plain.keys("*")).hasSize(2);
      assertThat(plain.pexpireTime("open:2\0pmesh")).isEqualTo(plain.pexpireTime("open:2"));
      plain.del("open:2\0pmesh"); // As an eviction would.
    }
    assertBlocked(() -> open("SMEMBERS open:2"));
    assertBlocked(() -> open("SADD open:2 b"));
    assertThatThrownBy(() -> open("HGET open:4")).hasMessageContaining("wrong number of arguments");
  }

  /** One connection serves requests of three labels at once, and each has a key of its own. */
  @Test
  @SuppressWarnings("deprecation") // Most programs still get the reactive interface so.
  void requestsThatShareAConnectionKeepTheirLabelsAndLoseNoUpdate() throws Exception {
    List<Label> labels = List.of(Label.PUBLIC, mesh.label("religion"), mesh.label("city"));
    try (RedisClient client = site.lettuce(mesh.enforcer("app"))) {
      List<StatefulRedisConnection<String, String>> two =
          List.of(client.connect(), client.connect());
      List<CompletableFuture<Label>> seen =
          IntStream.range(0, 600)
              .mapToObj(
                  i -> {
                    try (Scope request = mesh.enforcer("app").enter("entry", labels.get(i % 3))) {
                      var redis = two.get(i % 2).async();
                      return redis
                          .incr("kept:" + i % 3)
                          .thenApply(count -> Zone.current().label())
                          .thenCompose(own -> redis.hincrby("k:all", "n", 1).thenApply(n -> own))
                          .toCompletableFuture();
                    }
                  })
              .toList();
      try (Scope request = mesh.enforcer("app").enter("entry")) {
        for (int i = 0; i < seen.size(); i++) {
          assertThat(seen.get(i).get().withoutSubjects()).isEqualTo(labels.get(i % 3));
        }
      }
      try (Scope request = mesh.enforcer("app").enter("entry")) {
        assertThat(two.get(0).reactive().get("kept:0").block()).isEqualTo("200");
        assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
        assertThat(two.get(0).reactive().hget("k:all", "n").block()).isEqualTo("600");
        assertThat(Zone.current().label()).isEqualTo(mesh.label("religion", "city"));
      }
    }
  }

  @Test
  void aPlainClientOnTheSameResourcesIsStillAnExit() {
    try (RedisClient guarded = site.lettuce(mesh.enforcer("app"));
        RedisClient plain = site.plainLettuce();
        Scope request = mesh.enforcer("app").enter("entry", mesh.label("religion"))) {
      assertThat(guarded.connect().sync().set("k:1", "quaker")).isEqualTo("OK");
      Throwable thrown = catchThrowable(plain::connect);
      assertThat(FlowException.behind(thrown)).isNotNull();
    }
  }

  @Test
  void aCommandListenerSeesNoUncheckedReply() throws Exception {
    secret("SET kept:s quaker");
    BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
    try (RedisClient client = site.lettuce(mesh.enforcer("ads"));
        Scope request = mesh.enforcer("ads").enter("entry")) {
      client.addListener(
          new CommandListener() {
            @Override
            public void commandSucceeded(CommandSucceededEvent event) {
              if (event.getCommand().getType() == CommandType.GET) {
                seen.add(event.getCommand().getOutput().get());
              }
            }
          });
      assertBlocked(() -> client.connect().sync().get("kept:s"));
      assertThat(seen.poll(1, TimeUnit.MINUTES)).isNotNull().isNotInstanceOf(byte[].class);
    }
  }

  @Test
  void manyMembersPushToOneListAtOnce() {
    var app = mesh.enforcer("app");
    try (var redis = site.jedis(app).client()) {
      IntStream.range(1000, 1400)
          .parallel()
          .forEach(
              member -> {
                Label hers = mesh.label("city").about(app.consent().of(member).subjects());
                try (Scope request = app.enter("entry", hers)) {
                  redis.rpush("k:all", "" + member);
                }
              });
    }
    assertThat(open("LLEN k:all")).isEqualTo(400L);
    mesh.withdraw(1000, "ads");
    assertBlocked(() -> ads("LRANGE k:all 0 -1"));
  }

  @Test
  void anObserverReadsAndChangesWhatAPlainClientWrote() {
    try (Jedis plain = site.plain()) {
      plain.mset("kept:n", "41", "kept:m", "quaker");
      plain.rpush("kept:l", "quaker");
    }
    assertBlocked(() -> open("INCR kept:n"));
    mesh.apply(POLICY.replace("app: {", "app: {observe: true, "));
    assertThat(open("INCR kept:n")).isEqualTo(42L);
    assertThat(open("RENAME kept:m kept:o; GET kept:o")).isEqualTo("quaker");
    assertThat(open("RPUSH kept:l more; LINDEX kept:l 0")).isEqualTo("quaker");
    assertBlocked(() -> ads("GET kept:o"));
    assertBlocked(() -> ads("LINDEX kept:l 0"));
  }

  @Test
  void anErasureDeletesHerKeysInEachDatabaseAndCountsThoseOfUnknownMembers() {
    Label city = mesh.label("city");
    Label hers = city.about(mesh.enforcer("app").consent().of(70).subjects());
    run("app", city, "SET member:{70}:bio x; SET member:71 x; SET view:5:70 x; SET kept:anybody x");
    run("app", hers, "SET kept:hers x; SELECT 3; SADD member::70 x");
    mesh.withdraw(70, "ads");
    assertBlocked(() -> ads("GET member:{70}:bio"));
    assertBlocked(() -> ads("GET view:5:70"));
    assertThat(ads("GET member:71")).isEqualTo("x");
    mesh.erase(70);
    try (RedisAdmin admin = site.admin(mesh.policy());
        Jedis plain = site.plain()) {
      assertThat(admin.erase())
          .isEqualTo(
              Map.of(
                  "table:redis.cache/member", new Sweep.Tally(2, 0),
                  "table:redis.cache/view", new Sweep.Tally(1, 0),
                  "table:redis.cache/kept", new Sweep.Tally(1, 1)));
      assertThat(plain.keys("*")).containsOnly("member:71", "kept:anybody");
      plain.select(3);
      assertThat(plain.keys("*")).isEmpty();
    }
  }

  @Test
  void valuesThatTheFirstFormatStoredStillOpen() {
    try (Jedis plain = site.plain()) {
      HexFormat hex = HexFormat.of();
      plain.set(
          "open:s".getBytes(UTF_8),
          hex.parseHex("f501000a000000043bf7d100030000001000b497830073616c65"));
      plain.sadd("open:t", "sale");
      plain.rename("open:s", "open:kept");
      plain.rename("open:t", "open:s");
      plain.set("open:s\0pmesh".getBytes(UTF_8), hex.parseHex("017300000001030000001000b4978300"));
      assertThat(ads("SISMEMBER open:s sale")).isEqualTo(1L);
      plain.rename("open:kept", "open:s");
      assertThat(ads("GET open:s")).isEqualTo("sale");
    }
  }
}
