package dev.pmesh.weaver;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Zone;
import graphql.GraphQL;
import graphql.schema.idl.RuntimeWiring;
import graphql.schema.idl.SchemaGenerator;
import graphql.schema.idl.SchemaParser;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.commons.dbcp2.BasicDataSource;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.pool2.BaseKeyedPooledObjectFactory;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.ObjectPool;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import org.apache.commons.pool2.impl.GenericKeyedObjectPool;
import org.apache.commons.pool2.impl.GenericObjectPool;
import org.dataloader.DataLoader;
import org.dataloader.DataLoaderFactory;
import org.dataloader.registries.ScheduledDataLoaderRegistry;
import org.junit.jupiter.api.Test;

/** A library's own state spreads no label, and the data that passes through it keeps its own. */
class LibraryFactsTest extends MeshFixture {
  public record Member(String about) {}

  private static final class Builders extends BasePooledObjectFactory<StringBuilder> {
    @Override
    public StringBuilder create() {
      return new StringBuilder();
    }

    @Override
    public PooledObject<StringBuilder> wrap(StringBuilder made) {
      return new DefaultPooledObject<>(made);
    }
  }

  @Test
  void aPooledObjectKeepsWhatWasStoredInIt() throws Exception {
    try (ObjectPool<StringBuilder> pool = new GenericObjectPool<>(new Builders())) {
      pool.addObject();
      request(() -> pool.returnObject(pool.borrowObject().append(readReligion())));
      assertRaises(() -> assertThat(pool.borrowObject().toString()).isEqualTo("a faith"));
    }
  }

  private static final class Members extends BaseKeyedPooledObjectFactory<String, String> {
    @Override
    public String create(String key) {
      return "about " + key;
    }

    @Override
    public PooledObject<String> wrap(String made) {
      return new DefaultPooledObject<>(made);
    }
  }

  @Test
  void aPoolsKeysKeepTheirLabel() throws Exception {
    try (var pool = new GenericKeyedObjectPool<>(new Members())) {
      request(() -> pool.borrowObject(readReligion()));
      assertRaises(() -> assertThat(pool.getKeys()).containsExactly("a faith"));
    }
  }

  @Test
  void whatAPoolsFactoryMadeKeepsItsLabel() throws Exception {
    var factory =
        new BasePooledObjectFactory<String>() {
          @Override
          public String create() {
            return readReligion();
          }

          @Override
          public PooledObject<String> wrap(String made) {
            return new DefaultPooledObject<>(made);
          }
        };
    try (var pool = new GenericObjectPool<>(factory)) {
      pool.setMinIdle(1);
      request(pool::preparePool);
      assertRaises(() -> assertThat(pool.borrowObject()).isEqualTo("a faith"));
    }
  }

  @Test
  void aPoolOfConnectionsSpreadsNoLabel() throws Exception {
    try (var pool = new BasicDataSource()) {
      pool.setUrl("jdbc:h2:mem:pooled");
      pool.getConnection().close();
      request(
          () -> {
            readReligion();
            pool.getConnection().close();
          });
      assertDoesNotRaise(() -> pool.getConnection().close());
    }
  }

  @Test
  void graphQlsAccessorsHaveNoLabelAndWhatTheyReadHas() throws Exception {
    var types = new SchemaParser().parse("type Query { about: String }");
    GraphQL graph =
        GraphQL.newGraphQL(
                new SchemaGenerator()
                    .makeExecutableSchema(types, RuntimeWiring.newRuntimeWiring().build()))
            .build();
    Map<String, String> shared = new HashMap<>();
    request(
        () -> {
          shared.put("about", readReligion());
          graph.execute(input -> input.query("{ about }").root(new Member("a faith")));
        });
    assertDoesNotRaise(
        () -> {
          graph.execute(input -> input.query("{ about }").root(new Member("a name")));
          assertThat(Zone.current().trail()).hasSize(1);
        });
    assertRaises(() -> graph.execute(input -> input.query("{ about }").root(shared)));
  }

  /** A loader whose batch goes to matchmaking once it is due, and gives the label it had. */
  private final class DelayedLoader implements AutoCloseable {
    final Semaphore due = new Semaphore(0);
    final DataLoader<String, List<String>> loader =
        DataLoaderFactory.newDataLoader(
            keys ->
                CompletableFuture.completedFuture(
                    Collections.nCopies(keys.size(), sendTo("ranker"))));
    final ScheduledDataLoaderRegistry registry =
        ScheduledDataLoaderRegistry.newScheduledRegistry()
            .register("members", loader)
            .dispatchPredicate((name, waiting) -> due.tryAcquire())
            .build();

    CompletableFuture<List<String>> load(String key) {
      CompletableFuture<List<String>> label = loader.load(key);
      registry.dispatchAll();
      return label;
    }

    @Override
    public void close() {
      registry.close();
    }
  }

  @Test
  void aBatchThatIsSentAfterADelayHasItsRequestsZone() throws Exception {
    assertDoesNotRaise(
        () -> {
          try (var delayed = new DelayedLoader()) {
            var label = delayed.load("ann");
            delayed.due.release();
            assertThat(label.get()).containsExactly("basics");
          }
        });
  }

  @Test
  void aDelayedBatchHasTheLabelOfAnotherRequestsKey() throws Exception {
    try (var shared = new DelayedLoader()) {
      assertRaises(
          () -> {
            var label = shared.load("ann");
            onForeignThread(
                Failable.asRunnable(
                    () ->
                        request(() -> assertThat(shared.loader.load(readReligion())).isNotNull())));
            assertHoldsOnlyBasics();
            shared.due.release();
            assertThat(label.get()).contains("religion");
          });
    }
  }

  @Test
  void aTaskThatALibraryWrapsHasItsZone() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    request(
        () -> {
          var seen = new CompletableFuture<String>();
          pool.submit(Failable.asRunnable(() -> seen.complete(Zone.current().id()))).get();
          assertThat(seen.get()).isEqualTo(Zone.current().id());
        });
    pool.shutdown();
  }

  @Test
  void theTrailNamesWhoLabelledACache() throws Exception {
    Cache<String, String> cache = Caffeine.newBuilder().build();
    request(() -> cache.put("ann", readReligion()));
    assertRaises(
        () -> {
          assertThat(cache.getIfPresent("ann")).isEqualTo("a faith");
          assertThat(Zone.current().trail().toString())
              .contains("a cache, first labelled by " + LibraryFactsTest.class.getName());
        });
  }
}
