package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntConsumer;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A map forgets the keys that came and went, and no key that still tells something. */
@Timeout(120)
class ChurnTest extends PlacesFixture {
  private static final int FEW = 200;

  private int lastId;

  private static List<Map<Object, String>> maps() {
    return List.of(new ConcurrentHashMap<>(), new HashMap<>(), new LinkedHashMap<>());
  }

  private void repeat(int times, IntConsumer comeAndGo) throws Exception {
    int first = lastId;
    lastId += times;
    request(
        () -> {
          readReligion();
          for (int id = first; id < first + times; id++) {
            comeAndGo.accept(id);
          }
        });
  }

  /** Starts a step on a thread that shares no label with this one. It counts down at its end. */
  private static CountDownLatch apart(Step step) {
    CountDownLatch done = new CountDownLatch(1);
    try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      new Thread(
              () -> {
                Failable.run(step::run);
                done.countDown();
              })
          .start();
    }
    return done;
  }

  private void churn(Map<Object, String> map) throws Exception {
    repeat(
        5 * FEW,
        id -> {
          map.put(id, "running");
          map.remove(id);
        });
  }

  private void assertHasForgotten(Object holder) throws Exception {
    request(() -> assertThat(Cells.of(tableOf(holder)).stampedKeys()).isBetween(1, FEW));
    assertDoesNotRaise(
        () ->
            assertThat(
                    holder instanceof Map<?, ?> map
                        ? map.containsKey("page")
                        : ((Set<?>) holder).contains("page"))
                .isFalse());
  }

  private static Object tableOf(Object holder) {
    return Backing.of(holder.getClass()).hashTable(holder);
  }

  @Test
  void eachWayToComeAndGo() throws Exception {
    for (Map<Object, String> map : maps()) {
      repeat(
          Cell.SPARE_KEYS + FEW,
          id -> {
            switch (id % 4) {
              case 0 -> map.put(id, "running");
              case 1 -> map.putIfAbsent(id, "running");
              case 2 -> map.computeIfAbsent(id, same -> "running " + id);
              default -> map.merge(id, "running", String::concat);
            }
            if (id % 3 == 0) {
              map.computeIfPresent(id, (same, old) -> null);
            } else {
              map.remove(id);
            }
          });
      assertHasForgotten(map);
      assertRaises(() -> assertThat(map.keySet().toArray()).isEmpty());
    }
    for (Set<Integer> set : List.<Set<Integer>>of(new HashSet<>(), ConcurrentHashMap.newKeySet())) {
      repeat(5 * FEW, id -> assertThat(set.add(id) && set.remove(id)).isTrue());
      assertHasForgotten(set);
    }
  }

  @Test
  void whatStillTellsKeepsItsLabel() throws Exception {
    for (Map<Object, String> map : maps()) {
      churn(map);
      request(() -> map.put("Aa", readReligion()));
      map.put("was public", "");
      request(() -> map.put("had less", ""));
      request(() -> map.remove(readReligion()));
      request(() -> map.computeIfAbsent("a faith", key -> "for " + map.getClass()));
      request(() -> map.remove(readReligion()));
      request(() -> map.put("public meanwhile", readReligion()));
      map.put("public meanwhile", "");
      request(
          () -> {
            // It has the hash code of the key that stays.
            map.put("BB", readReligion());
            List.of("BB", "was public", "had less", "public meanwhile").forEach(map::remove);
          });
      churn(map);
      assertHasForgotten(map);
      for (String key : List.of("Aa", "a faith", "was public", "had less", "public meanwhile")) {
        assertRaises(() -> assertThat(map.containsKey(key)).isEqualTo(key.equals("Aa")));
      }
    }
  }

  /** A key that runs a step in the middle of the first call that compares it. */
  private static final class Slow {
    private Runnable step;

    Slow(Runnable step) {
      this.step = step;
    }

    @Override
    public int hashCode() {
      return -1;
    }

    @Override
    public boolean equals(Object other) {
      Runnable now = step;
      step = () -> {};
      now.run();
      return other instanceof Slow;
    }
  }

  /** A look-up with no barrier at its call, as a framework's, which waits for a step halfway. */
  private static Object getAround(MethodHandle get, Step step) throws Exception {
    Slow key = new Slow(() -> Failable.run(apart(step)::await));
    return Failable.get(() -> get.invokeWithArguments(key));
  }

  @Test
  void aReaderThatIsOvertakenByTheRemovalAndItsSweep() throws Exception {
    for (boolean churnedBefore : List.of(true, false)) {
      Map<Object, String> map = new ConcurrentHashMap<>();
      MethodHandle get =
          MethodHandles.publicLookup().bind(map, "get", MethodType.genericMethodType(1));
      Slow stored = new Slow(() -> {});
      if (churnedBefore) {
        churn(map);
        map.put(stored, "tea");
        assertDoesNotRaise(() -> assertThat(getAround(get, () -> churn(map))).isEqualTo("tea"));
        map.remove(stored);
      }
      Step overtake =
          () -> {
            churn(map);
            repeat(1, id -> map.remove(stored));
            churn(map);
          };
      request(() -> map.put(stored, readReligion()));
      assertRaises(() -> assertThat(getAround(get, overtake)).isEqualTo("a faith"));
      assertHasForgotten(map);
    }
  }

  @Test
  void aWriterThatIsOvertakenBetweenItsStampAndItsEntry() throws Exception {
    Map<Object, String> map = new ConcurrentHashMap<>();
    // A wrapper's call is stamped before it waits for the lock.
    Map<Object, String> locked = Collections.synchronizedMap(map);
    Cell cell = Cells.of(map);
    churn(map);
    CountDownLatch put;
    synchronized (locked) {
      put = apart(() -> request(() -> locked.put("ann", readReligion())));
      while (cell.ofKey("ann".hashCode()) == null) {
        Thread.onSpinWait();
      }
      churn(map);
    }
    put.await();
    assertHasForgotten(map);
    assertRaises(() -> assertThat(map.get("ann")).isEqualTo("a faith"));
  }
}
