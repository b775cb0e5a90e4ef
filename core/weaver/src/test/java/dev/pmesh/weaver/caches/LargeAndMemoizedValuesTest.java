package dev.pmesh.weaver.caches;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.time.Duration;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.util.StopWatch;

/** Changes in place that are deep inside a value, or in a memoized one. */
@Timeout(60)
class LargeAndMemoizedValuesTest extends MeshFixture {
  /**
   * A value that a request with religion only reads gains nothing, and one that it changes does.
   */
  private <T> void onlyAChangeRaises(Supplier<T> shared, Consumer<T> change) throws Exception {
    onlyAChangeRaises(shared, change, Object::toString);
  }

  private <T> void onlyAChangeRaises(Supplier<T> shared, Consumer<T> change, Function<T, ?> use)
      throws Exception {
    Step read = () -> assertThat(use.apply(shared.get())).isNotNull();
    request(read);
    request(
        () -> {
          readReligion();
          read.run();
        });
    assertDoesNotRaise(read);
    request(() -> change.accept(shared.get()));
    assertRaises(read);
  }

  private <T> Supplier<T> cached(T value) {
    Cache<String, T> cache = Caffeine.newBuilder().build();
    cache.put("ann", value);
    return () -> cache.getIfPresent("ann");
  }

  @Test
  void theLastItemOfALongList() throws Exception {
    onlyAChangeRaises(
        cached(new ArrayList<>(Collections.nCopies(100_000, ""))),
        list -> list.set(99_999, readReligion()));
  }

  @Test
  void theLastByteOfALongArray() throws Exception {
    onlyAChangeRaises(
        cached(new byte[100_000]),
        bytes -> bytes[99_999] = (byte) readReligion().length(),
        bytes -> bytes[99_999]);
  }

  @Test
  void aCollectionInTheLastItemOfALongList() throws Exception {
    record Member(List<Member> all, List<String> notes) {}
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      members.add(new Member(members, new ArrayList<>(List.of(""))));
    }
    Supplier<List<Member>> shared = cached(members);
    onlyAChangeRaises(() -> shared.get().get(999).notes(), notes -> notes.set(0, readReligion()));
  }

  @Test
  void aFieldFarDownInALongList() throws Exception {
    record Order(List<String> notes) {}
    record Member(Map<String, List<Order>> orders) {}
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      members.add(new Member(Map.of("open", List.of(new Order(new ArrayList<>())))));
    }
    onlyAChangeRaises(
        cached(members),
        all -> all.get(999).orders().get("open").get(0).notes().add(readReligion()));
  }

  @Test
  void aValueWithTheHashCodeOfNoneAndAnEntrysValue() throws Exception {
    onlyAChangeRaises(
        cached(new Integer[1]),
        codes -> codes[0] = readReligion().indexOf('a'),
        codes -> codes[0] + "");
    onlyAChangeRaises(cached(new SimpleEntry<>("ann", "")), pair -> pair.setValue(readReligion()));
  }

  @Test
  void aLibrarysObjectWithNoHashCode() throws Exception {
    onlyAChangeRaises(cached(new StopWatch()), watch -> watch.start(readReligion()));
  }

  @Test
  void aValueInAFutureThatIsDone() throws Exception {
    FutureTask<List<String>> task = new FutureTask<>(ArrayList::new);
    task.run();
    for (Future<List<String>> future :
        List.<Future<List<String>>>of(
            CompletableFuture.completedFuture(new ArrayList<>()),
            Futures.immediateFuture(new ArrayList<>()),
            task)) {
      onlyAChangeRaises(
          cached(future),
          it -> Futures.getUnchecked(it).add(readReligion()),
          it -> Futures.getUnchecked(it).size());
    }
  }

  @Test
  void waitingForAFutureIsNoChangeButWhatTheWaiterThenDoesIs() throws Exception {
    for (boolean changes : List.of(false, true)) {
      AsyncCache<String, List<String>> carts = Caffeine.newBuilder().buildAsync();
      CompletableFuture<List<String>> load = new CompletableFuture<>();
      SettableFuture<List<String>> other = SettableFuture.create();
      Supplier<Future<List<String>>> others = cached(other);
      request(() -> carts.put("ann", load));
      request(
          () -> {
            List<Future<List<String>>> both = List.of(carts.getIfPresent("ann"), others.get());
            onForeignThread(() -> load.complete(new ArrayList<>()));
            onForeignThread(() -> other.set(new ArrayList<>()));
            String faith = readReligion();
            for (Future<List<String>> cart : both) {
              List<String> items = cart.get();
              if (changes) {
                items.add(faith);
              }
            }
          });
      for (Step read :
          List.<Step>of(
              () -> assertThat(carts.getIfPresent("ann").get().toString()).isNotEmpty(),
              () -> assertThat(others.get().get().toString()).isNotEmpty())) {
        if (changes) {
          assertRaises(read);
        } else {
          assertDoesNotRaise(read);
        }
      }
    }
  }

  @Test
  void aMemoizedValue() throws Exception {
    Supplier<List<String>> seen = Suppliers.memoize(ArrayList::new);
    onlyAChangeRaises(seen, list -> list.add(readReligion()));
  }

  @Test
  void aMemoizedValueHasTheLabelOfWhatItReadOrCaptured() throws Exception {
    List<Supplier<String>> sensitive = new ArrayList<>();
    List<Supplier<String>> captured = new ArrayList<>();
    sensitive.add(Suppliers.memoize(this::readReligion));
    sensitive.add(Suppliers.memoizeWithExpiration(this::readReligion, Duration.ofHours(1)));
    request(
        () -> {
          String faith = readReligion();
          captured.add(Suppliers.memoize(() -> faith));
        });
    assertRaises(() -> assertThat(captured.get(0).get()).isEqualTo("a faith"));
    for (Supplier<String> memoized : sensitive) {
      assertRaises(() -> assertThat(memoized.get()).isEqualTo("a faith"));
      assertRaises(() -> assertThat(memoized.get()).isEqualTo("a faith"));
    }

    Supplier<String> constant = Suppliers.memoize(() -> "a client");
    request(() -> assertThat(readReligion() + constant.get()).isNotEmpty());
    assertDoesNotRaise(() -> assertThat(constant.get()).isEqualTo("a client"));
  }

  @Test
  void aLoggerIsNoPartOfAValue() throws Exception {
    record Page(Logger log, List<String> lines) {}
    Supplier<Page> shared = cached(new Page(LoggerFactory.getLogger("page"), new ArrayList<>()));
    onlyAChangeRaises(
        () -> {
          Page page = shared.get();
          LoggerFactory.getLogger("page.part" + Zone.current().id());
          return page;
        },
        page -> page.lines().add(readReligion()));
  }

  @Test
  void waitingForAFutureInAField() throws Exception {
    record Page(CompletableFuture<List<String>> lines) {}
    Supplier<Page> shared = cached(new Page(new CompletableFuture<>()));
    request(
        () -> {
          readReligion();
          Page page = shared.get();
          onForeignThread(() -> page.lines().complete(new ArrayList<>()));
        });
    request(
        () -> {
          assertThat(shared.get()).isNotNull();
          boolean raised = Zone.current().label().covers(religion);
          assertThat(raised).isFalse();
        });
  }

  @Test
  void aFutureInAFieldThatAHolderHasCompletedInNoZone() throws Exception {
    record Page(CompletableFuture<List<String>> lines) {}
    Supplier<Page> shared = cached(new Page(new CompletableFuture<>()));
    assertDoesNotRaise(() -> assertThat(shared.get()).isNotNull());
    request(
        () -> {
          List<String> lines = new ArrayList<>(List.of(readReligion()));
          Page page = shared.get();
          onForeignThread(() -> page.lines().complete(lines));
        });
    assertRaises(() -> shared.get().lines().get());
  }

  @Test
  void whatAWaiterDoesToTheValueOfAFutureInAFieldIsAChange() throws Exception {
    record Page(CompletableFuture<List<Object>> lines) {}
    for (boolean pointsBack : List.of(false, true)) {
      Supplier<Page> shared = cached(new Page(new CompletableFuture<>()));
      request(
          () -> {
            Page page = shared.get();
            List<Object> lines = new ArrayList<>(pointsBack ? List.of(page) : List.of());
            onForeignThread(() -> page.lines().complete(lines));
            page.lines().get().add(readReligion());
          });
      assertRaises(() -> assertThat(shared.get().lines().get().size()).isPositive());
    }
  }

  @Test
  void aFutureInAFieldHasTheLabelOfWhoeverCompletesIt() throws Exception {
    record Page(CompletableFuture<List<String>> lines) {}
    Supplier<Page> shared = cached(new Page(new CompletableFuture<>()));
    request(() -> shared.get().lines().complete(new ArrayList<>(List.of(readReligion()))));
    assertRaises(() -> shared.get().lines().get());
  }

  @Test
  void anIndexThatIsBuiltAtFirstRead() throws Exception {
    record Towns(List<String> names, Map<String, Integer> index) {
      int find(String name) {
        if (index.isEmpty()) {
          names.forEach(each -> index.put(each, index.size()));
        }
        return index.get(name);
      }
    }
    Supplier<Towns> shared = cached(new Towns(List.of("York"), new HashMap<>()));
    request(
        () -> {
          readReligion();
          assertThat(shared.get().find("York")).isZero();
        });
    request(
        () -> {
          assertThat(shared.get().find("York")).isZero();
          boolean raised = Zone.current().label().covers(religion);
          assertThat(raised).isFalse();
        });
  }

  @Test
  void valuesThatPointToOneCatalog() throws Exception {
    record Product(List<?> catalog) {}
    AtomicInteger looks = new AtomicInteger();
    List<String> catalog =
        new ArrayList<>(Collections.nCopies(20_000, "")) {
          @Override
          public Iterator<String> iterator() {
            looks.incrementAndGet();
            return super.iterator();
          }
        };
    Cache<Integer, Product> products = Caffeine.newBuilder().build();
    request(
        () -> {
          for (int i = 0; i < 20; i++) {
            products.put(i, new Product(catalog));
          }
        });
    assertThat(looks).hasValue(0);
  }
}
