package dev.pmesh.weaver.caches;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Functions;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.eventbus.EventBus;
import com.google.common.eventbus.Subscribe;
import com.google.protobuf.Method;
import dev.pmesh.weaver.MeshFixture;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.lang3.mutable.MutableObject;
import org.junit.jupiter.api.Test;
import org.springframework.util.ConcurrentLruCache;
import org.springframework.util.MimeTypeUtils;

/** Cached values whose label is not simply that of the request that stored them. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class CachedValuesTest extends MeshFixture {
  private record Viewed(String what) {}

  private static final class Cart {
    String note = "";
    final List<Map<String, String>> lines = List.of(new HashMap<>(Map.of("gift", "none")));

    @Override
    public String toString() {
      return note + lines;
    }
  }

  private static final class Notes extends ArrayList<String> {}

  @Test
  void anEventBusTakesNoLabelFromTheFirstEventOfAClass() throws Exception {
    List<String> seen = new ArrayList<>();
    EventBus bus = new EventBus();
    bus.register(
        new Object() {
          @Subscribe
          public void on(Viewed event) {
            seen.add(event.what());
          }
        });
    assertRaises(() -> bus.post(new Viewed(readReligion())));
    assertDoesNotRaise(() -> bus.post(new Viewed("weather")));
    assertThat(seen).containsExactly("a faith", "weather");
  }

  @Test
  void onlyALibrarysLoadFromAClassGoesWithoutTheCallersLabel() throws Exception {
    Cache<Object, String> caffeine = Caffeine.newBuilder().build();
    var guava = CacheBuilder.newBuilder().build(CacheLoader.from(Functions.toStringFunction()));
    var own = CacheBuilder.newBuilder().build(CacheLoader.from(type -> readReligion()));
    request(
        () -> {
          String faith = readReligion();
          caffeine.get(Cart.class, Functions.toStringFunction());
          caffeine.get(faith, Functions.toStringFunction());
          caffeine.get(Viewed.class, type -> faith);
          caffeine.get(List.class, Functions.constant(faith));
          guava.get(Cart.class);
          guava.get(faith);
          guava.get(Viewed.class, () -> faith);
          own.get(Cart.class);
        });
    assertDoesNotRaise(() -> List.of(caffeine.getIfPresent(Cart.class), guava.get(Cart.class)));
    for (Object key : List.of("a faith", Viewed.class)) {
      assertRaises(() -> caffeine.getIfPresent(key));
      assertRaises(() -> guava.get(key));
    }
    assertRaises(() -> caffeine.getIfPresent(List.class));
    assertRaises(() -> own.get(Cart.class));
  }

  @Test
  void aValueGainsTheLabelOfARequestThatChangesItAndNotOfOneThatReadsIt() throws Exception {
    assertLabelsAChange(() -> new ArrayList<String>(), list -> list.add(readReligion()));
    assertLabelsAChange(() -> new ArrayList<>(List.of("")), list -> list.set(0, readReligion()));
    assertLabelsAChange(StringBuilder::new, text -> text.append(readReligion()));
    assertLabelsAChange(AtomicLong::new, count -> count.set(readReligion().length()));
    assertLabelsAChange(() -> new int[1], array -> array[0] = readReligion().length());
    assertLabelsAChange(Cart::new, cart -> cart.note += readReligion());
    assertLabelsAChange(Cart::new, cart -> cart.lines.get(0).put("gift", readReligion()));
    assertLabelsAChange(StringWriter::new, text -> text.write(readReligion()));
    assertLabelsAChange(
        () -> ByteBuffer.allocate(9), bytes -> bytes.putInt(readReligion().length()));
    assertLabelsAChange(Method::newBuilder, builder -> builder.setName(readReligion()));
    assertLabelsAChange(Notes::new, notes -> notes.add(readReligion()));
    assertLabelsAChange(ArrayListMultimap::create, map -> map.put("ann", readReligion()));
    assertLabelsAChange(MutableObject<String>::new, box -> box.setValue(readReligion()));
    assertLabelsAChange(
        () -> Collections.unmodifiableList(Arrays.asList(new Cart())),
        carts -> carts.get(0).note = readReligion());
  }

  @Test
  void goingThroughTheValuesCountsAsTakingEach() throws Exception {
    for (Map<String, Cart> carts :
        List.<Map<String, Cart>>of(
            Caffeine.newBuilder().<String, Cart>build().asMap(),
            Caffeine.newBuilder().maximumSize(9).<String, Cart>build().asMap(),
            CacheBuilder.newBuilder().<String, Cart>build().asMap())) {
      request(() -> carts.put("ann", new Cart()));
      request(() -> List.of(List.copyOf(carts.values()), readReligion()));
      assertDoesNotRaise(() -> List.copyOf(carts.values()).toString());
      request(() -> carts.forEach((member, cart) -> cart.note = readReligion()));
      assertRaises(() -> List.copyOf(carts.values()).toString());
    }
  }

  private static String text(Object value) {
    return value instanceof int[] numbers ? Arrays.toString(numbers) : value.toString();
  }

  private <T> void assertLabelsAChange(Supplier<T> make, Consumer<T> change) throws Exception {
    for (Function<String, T> cache :
        List.<Function<String, T>>of(
            Caffeine.newBuilder().<String, T>build(key -> make.get())::get,
            CacheBuilder.newBuilder().build(CacheLoader.from(make::get))::getUnchecked,
            new ConcurrentLruCache<String, T>(9, key -> make.get())::get)) {
      request(() -> change.accept(cache.apply("loaded")));
      assertRaises(() -> text(cache.apply("loaded")));

      request(() -> List.of(text(cache.apply("ann")), readReligion()));
      assertDoesNotRaise(() -> text(cache.apply("ann")));
      request(
          () -> {
            T held = cache.apply("ann");
            onForeignThread(newZone().wrap((Runnable) () -> cache.apply("ann")));
            change.accept(held);
          });
      assertRaises(() -> text(cache.apply("ann")));
      assertRaises(() -> text(cache.apply("ann")));
    }
  }

  @Test
  void springsLruCacheKeepsTheLabelsOfTheApplicationsEntriesOnly() throws Exception {
    var cache =
        new ConcurrentLruCache<String, String>(9, k -> k.equals("ann") ? readReligion() : k);
    request(() -> List.of(cache.get("ann"), MimeTypeUtils.parseMimeType("text/x-first")));
    request(() -> cache.get("weather"));
    assertDoesNotRaise(() -> cache.get("weather"));
    assertDoesNotRaise(() -> MimeTypeUtils.parseMimeType("text/x-first"));
    assertRaises(() -> cache.get("ann"));
    assertRaises(() -> cache.contains("ann"));
  }
}
