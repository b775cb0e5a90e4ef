package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.StringValue;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.Context;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What a request makes itself, which has its stamp in its header or its shadow. The tests pass it
 * on through a {@link Keeper}, so that no other place's stamp hides a miss.
 */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class BirthsTest extends MeshFixture {
  private final Keeper keeper = new Keeper();

  private record Kind<T>(Supplier<T> make, BiConsumer<T, String> write, Function<T, ?> read) {}

  private interface Check {
    <T> void on(Kind<T> kind) throws Exception;
  }

  private static void forEachKind(Check check) throws Exception {
    // It is local and in no signature, or JUnit would load it before the agent.
    class Note {
      String text = "";
    }
    check.<Object>on(
        new Kind<>(() -> new Note(), (n, text) -> ((Note) n).text = text, n -> ((Note) n).text));
    check.on(new Kind<>(() -> new int[4], (all, text) -> all[1] = text.length(), all -> all[1]));
    check.on(new Kind<>(() -> new char[] {'a'}, (a, text) -> a[0] = text.charAt(0), a -> a[0]));
    check.on(new Kind<>(() -> new String[2][2], (a, text) -> a[1][1] = text, a -> a[1][1]));
    check.on(
        new Kind<>(() -> "ab".toCharArray(), (a, t) -> Arrays.fill(a, t.charAt(0)), a -> a[0]));
    check.on(new Kind<>(() -> new StringBuilder(), (b, text) -> b.append(text), b -> b.length()));
    check.on(
        new Kind<>(() -> ByteBuffer.allocate(8), (b, t) -> b.putInt(0, t.length()), b -> b.get(3)));
    check.on(
        new Kind<>(
            () -> StringValue.newBuilder(), (b, text) -> b.setValue(text), b -> b.getValue()));
    for (Supplier<Collection<String>> make :
        List.<Supplier<Collection<String>>>of(
            () -> new ArrayList<>(),
            () -> new ArrayDeque<>(),
            () -> new HashSet<>(),
            () -> Stream.of("a").collect(Collectors.toCollection(ArrayList::new)))) {
      check.on(new Kind<>(make, (all, text) -> all.add(text), all -> all.toString()));
    }
    for (Supplier<Map<String, String>> make :
        List.<Supplier<Map<String, String>>>of(() -> new HashMap<>(), () -> new TreeMap<>())) {
      check.on(new Kind<>(make, (map, text) -> map.put("ann", text), map -> map.get("ann")));
      check.on(new Kind<>(make, (m, t) -> m.merge("ann", t, String::concat), m -> m.get("ann")));
    }
  }

  private abstract class Each implements Check {
    <T> T makeAndWrite(Kind<T> kind) {
      T made = kind.make.get();
      keeper.keep(made);
      kind.write.accept(made, "tea");
      kind.read.apply(made);
      return made;
    }

    <T> void read(Kind<T> kind) {
      kind.read.apply(keeper.kept());
    }
  }

  @Test
  void itHasTheLabelOfItsLastWriteAlsoAfterAFullCollection() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            request(() -> List.of(makeAndWrite(kind), readReligion()));
            assertDoesNotRaise(() -> read(kind));
            request(() -> kind.write.accept(makeAndWrite(kind), readReligion()));
            System.gc();
            assertRaises(() -> read(kind));
          }
        });
  }

  @Test
  void anotherRequestAddsToItsStampAndTakesNothingAway() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            request(() -> makeAndWrite(kind));
            request(() -> kind.write.accept(keeper.kept(), readReligion()));
            assertRaises(() -> read(kind));
            request(() -> kind.write.accept(makeAndWrite(kind), readReligion()));
            request(() -> kind.write.accept(keeper.kept(), "tea"));
            assertRaises(() -> read(kind));
          }
        });
  }

  @Test
  void itsMakerGainsWhatAnotherRequestWritesMeanwhile() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            assertRaises(
                () -> {
                  makeAndWrite(kind);
                  keeper.elsewhere(
                      () -> request(() -> kind.write.accept(keeper.kept(), readReligion())));
                  assertHoldsOnlyBasics();
                  read(kind);
                });
          }
        });
  }

  @Test
  void aRiseOnAnotherThreadOfTheRequestCountsForTheNextWrite() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            request(
                () -> {
                  T made = makeAndWrite(kind);
                  keeper.raiseElsewhere(Zone.current(), religion);
                  kind.write.accept(made, "a faith");
                });
            assertRaises(() -> read(kind));
          }
        });
  }

  @Test
  void soDoesTheZoneOfAContextThatIsAttached() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            Zone other = newZone();
            other.join(religion, "profiles.religion");
            Context labelled = Keeper.contextOf(other);
            request(
                () -> {
                  T made = makeAndWrite(kind);
                  Context before = labelled.attach();
                  kind.write.accept(made, "a faith");
                  labelled.detach(before);
                });
            assertRaises(() -> read(kind));
          }
        });
  }

  @Test
  void aDeclassifierReleasesItOnlyToTheRequestThatMadeIt() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            Runnable release =
                () ->
                    enforcer.declassify(
                        "order", () -> kind.read.apply(keeper.kept()) + "" + sendTo("ads"));
            request(
                () -> {
                  kind.write.accept(makeAndWrite(kind), readReligion());
                  read(kind);
                  release.run();
                });
            request(
                () -> {
                  readReligion();
                  read(kind);
                  assertBlocked(release::run);
                });
          }
        });
  }

  /** Requests that never end give no hash codes back, so these take all of them twice. */
  @Test
  void noRequestTakesAnothersArraysForItsOwnThoughHashCodesComeRoundAgain() throws Exception {
    List<int[]> cached = new ArrayList<>();
    for (int i = 0; i < 9000; i++) {
      try (Scope unending = newZone().attach()) {
        int length = readReligion().length();
        int[] own = new int[1];
        own[0] = length;
        cached.add(own);
      }
    }
    Custody.forgetKept();
    request(
        () -> {
          readReligion();
          for (int i = 0; i < 400_000; i++) {
            keeper.keep(new int[1]);
          }
          long request = Actor.request();
          for (int[] others : cached) {
            assertThat(Stamps.inTheTable(others).request()).isNotEqualTo(request);
          }
        });
  }

  @Test
  void aLockThatAnyThreadHoldsHidesNoStamp() throws Exception {
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            request(
                () -> {
                  T made = makeAndWrite(kind);
                  synchronized (made) {
                    kind.write.accept(made, readReligion());
                  }
                });
            whileLockedElsewhere(() -> assertRaises(() -> read(kind)));
            request(() -> makeAndWrite(kind));
            whileLockedElsewhere(
                () -> request(() -> kind.write.accept(keeper.kept(), readReligion())));
            System.gc();
            assertRaises(() -> read(kind));
          }
        });
  }

  private void whileLockedElsewhere(Step step) throws Exception {
    CountDownLatch locked = new CountDownLatch(1);
    CountDownLatch done = new CountDownLatch(1);
    FutureTask<?> holder = keeper.lockElsewhere(locked, done);
    locked.await();
    try {
      step.run();
    } finally {
      done.countDown();
      holder.get();
    }
  }

  @Test
  void subZonesShareNoLabelThroughTheirRequestsMapOrObject() throws Exception {
    class Pair {
      String first = "";
      String second = "";
    }
    request(
        () -> {
          Map<String, String> map = new HashMap<>();
          Pair pair = new Pair();
          map.put("weather", "rain");
          pair.second = "rain";
          enforcer.subZone(
              () -> {
                pair.first = readReligion();
                return map.put("ann", pair.first);
              });
          enforcer.subZone(() -> map.get("weather") + pair.second + sendTo("ads"));
          assertBlocked(() -> enforcer.subZone(() -> map.get("ann") + sendTo("ads")));
          assertBlocked(() -> enforcer.subZone(() -> pair.first + sendTo("ads")));
        });
  }

  @Test
  void whatIsNotWrittenOrIsSealedHasNoLabel() throws Exception {
    class Helper {
      String name = "a constant";
      String last = "";
      Object sealed = "";
      final List<Object> items = new ArrayList<>();
    }
    request(
        () -> {
          String faith = readReligion();
          Helper helper = new Helper();
          helper.last = faith;
          helper.sealed = Sealed.of(faith);
          helper.items.add(Sealed.of(faith));
          keeper.keep(helper);
        });
    assertDoesNotRaise(
        () -> {
          Helper helper = keeper.kept();
          List.of(helper.name, helper.sealed, helper.items.get(0));
        });
    assertRaises(() -> assertThat(keeper.<Helper>kept().last).isEqualTo("a faith"));
  }

  @Test
  void whatWasSharedBeforeARiseKeepsALabelForEachFieldAndKey() throws Exception {
    class Pair {
      String first = "";
      String second = "";
      final Map<String, String> map = new HashMap<>();
    }
    request(
        () -> {
          Pair pair = new Pair();
          keeper.keep(pair);
          pair.second = "rain";
          pair.map.put("weather", "rain");
          pair.first = readReligion();
          pair.map.put("ann", pair.first);
        });
    Pair pair = keeper.kept();
    assertDoesNotRaise(() -> assertThat(pair.map.get("weather")).isEqualTo(pair.second));
    assertRaises(() -> assertThat(pair.first).isEqualTo("a faith"));
    assertRaises(() -> assertThat(pair.map.get("ann")).isEqualTo("a faith"));
  }

  @Test
  void aRiseInsideAWriteCountsForThatWrite() throws Exception {
    request(
        () -> {
          List<String> own = new ArrayList<>(List.of("tea"));
          keeper.keep(own);
          own.add("rain");
          own.addAll(Lists.transform(List.of(1), any -> readReligion()));
        });
    assertRaises(() -> assertThat(keeper.<List<String>>kept().get(2)).isEqualTo("a faith"));
    Queue<String> shared = new PriorityQueue<>(Comparator.comparing(s -> s.equals(readReligion())));
    request(() -> shared.add("a faith"));
    request(() -> shared.add("tea"));
    assertRaises(() -> assertThat(shared.peek()).isEqualTo("tea"));
  }

  @Test
  void anArrayThatIsOnlyMadeHasNoLabel() throws Exception {
    ThreadLocal<byte[]> buffer = ThreadLocal.withInitial(() -> new byte[8]);
    request(() -> List.of(readReligion(), buffer.get()));
    assertDoesNotRaise(() -> assertThat(buffer.get()[0]).isZero());
  }

  @Test
  void aLazyValueThatReadsItsRequestsArrayHasItsLabel() throws Exception {
    ThreadLocal<String> first = ThreadLocal.withInitial(() -> "" + keeper.<int[]>kept()[0]);
    request(
        () -> {
          int length = readReligion().length();
          int[] own = new int[1];
          keeper.keep(own);
          own[0] = length;
          assertThat(own[0] + own[0]).isPositive();
          first.get();
        });
    assertRaises(first::get);
  }

  @Test
  void aBufferThatItsMakerEmptiesHasNoLabel() throws Exception {
    request(
        () -> {
          StringBuilder text = new StringBuilder();
          keeper.keep(text);
          text.append(readReligion());
          text.setLength(0);
        });
    assertDoesNotRaise(() -> assertThat(keeper.<StringBuilder>kept().length()).isZero());
  }

  @Test
  void whatAnExemptClassWritesHasNoLabelWhileItIsExempt() throws Exception {
    mesh.apply(POLICY + "heap_exempt: [" + BirthsTest.class.getName() + "]\n");
    request(
        () -> {
          int length = readReligion().length();
          int[] own = new int[1];
          keeper.keep(own);
          own[0] = length;
        });
    assertDoesNotRaise(() -> assertThat(keeper.<int[]>kept()[0]).isPositive());
    mesh.apply(POLICY);
    assertRaises(() -> assertThat(keeper.<int[]>kept()[0]).isPositive());
  }

  @Test
  void itNeedsNoCellWhereHeadersHaveRoom() throws Exception {
    assertThat(HeaderStamps.areInUse()).isEqualTo(!Boolean.getBoolean("expect.cells"));
    forEachKind(
        new Each() {
          @Override
          public <T> void on(Kind<T> kind) throws Exception {
            request(() -> List.of(readReligion(), makeAndWrite(kind)));
            Object made = keeper.kept();
            Object contents = Backing.of(made.getClass()).innermost(made);
            if (HeaderStamps.areInUse() && Memory.LINKED.mark(contents) != 0) {
              marked++;
              assertThat(Cells.find(contents)).isNull();
            }
          }
        });
    // The object has a shadow, and a stream's supplier may give what is shared.
    assertThat(marked).isEqualTo(HeaderStamps.areInUse() ? 14 : 0);
  }

  private int marked;
}
