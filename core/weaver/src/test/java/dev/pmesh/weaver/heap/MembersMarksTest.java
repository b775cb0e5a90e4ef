package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under consent each request has a label of its own, and its objects' headers only hint at it. */
class MembersMarksTest extends MeshFixture {
  private static final int WITHDRAWN = 13;

  private final Keeper keeper = new Keeper();
  private final int[] buffer = new int[8];
  private Profile last = new Profile(new int[1]);

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Profile(int[] likes) {}

  @BeforeEach
  void askConsent() {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {home: none}\n");
  }

  private static int[] likesOf(int member) {
    int[] likes = new int[4];
    fill(likes, member);
    return likes;
  }

  private static void fill(int[] items, int value) {
    for (int i = 0; i < items.length; i++) {
      items[i] = value;
    }
  }

  private static int sum(int[] items) {
    int sum = 0;
    for (int item : items) {
      sum += item;
    }
    return sum;
  }

  private boolean reachesAds(int member, Step work) throws Exception {
    try (Scope request = enforcer.enter("home", enforcer.consent().of(member))) {
      work.run();
      return gate.trySend(Zone.current(), gate.target("ad-log")) == null;
    }
  }

  private Keeper keptFor(int member) throws Exception {
    Keeper own = new Keeper();
    reachesAds(member, () -> own.keep(likesOf(member)));
    return own;
  }

  private void letManyRequestsPass() throws Exception {
    for (int member = 1000; member < 1000 + RecentLegends.SLOTS; member++) {
      keptFor(member);
    }
    System.gc();
  }

  @Test
  void membersUseUpNoNumbersAndAreStillToldApart() throws Exception {
    Keeper hers = keptFor(7);
    Keeper his = keptFor(WITHDRAWN);
    mesh.withdraw(WITHDRAWN, "ads");

    assertThat(reachesAds(8, () -> sum(hers.kept()))).isTrue();
    assertThat(reachesAds(8, () -> keeper.keep(sum(likesOf(8)) + sum(his.kept())))).isFalse();
    assertThat(reachesAds(7, () -> keeper.keep(sum(hers.kept()) + sum(his.kept())))).isFalse();
    assertThat(HeaderStamps.numberOf(Memory.LINKED.mark(hers.kept())))
        .isGreaterThan(Headers.BLANK)
        .isEqualTo(HeaderStamps.numberOf(Memory.LINKED.mark(his.kept())));
  }

  @Test
  void aLaterRequestsCodesAreNotThoseOfOneThatWasReadWhileItRan() throws Exception {
    mesh.withdraw(WITHDRAWN, "ads");
    Keeper hers = new Keeper();
    reachesAds(
        7,
        () -> {
          hers.keep(likesOf(7));
          keeper.elsewhere(() -> assertThat(reachesAds(8, () -> sum(hers.kept()))).isTrue());
        });
    Keeper his = keptFor(WITHDRAWN);
    assertThat(reachesAds(7, () -> keeper.keep(sum(hers.kept()) + sum(his.kept())))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void whatWasStoredOrReadKeepsItsMembersAndTheRestReachesNoAds(int collections) throws Exception {
    Map<Integer, Profile> cache = Caffeine.newBuilder().<Integer, Profile>build().asMap();
    Map<Integer, Profile> map = new ConcurrentHashMap<>();
    List<Profile> list = new ArrayList<>();
    List<Sealed<int[]>> sealed = new ArrayList<>();
    Profile[] slots = new Profile[1];
    reachesAds(1, () -> cache.put(1, new Profile(likesOf(1))));
    reachesAds(2, () -> map.put(2, new Profile(likesOf(2))));
    reachesAds(3, () -> map.computeIfAbsent(3, id -> new Profile(likesOf(id))));
    reachesAds(4, () -> list.addAll(List.of(new Profile(likesOf(4)))));
    reachesAds(5, () -> sealed.add(Sealed.of(likesOf(5))));
    reachesAds(6, () -> slots[0] = new Profile(likesOf(6)));
    reachesAds(7, () -> last = new Profile(likesOf(7)));
    Keeper read = keptFor(8);
    reachesAds(9, () -> sum(read.kept()));
    Keeper unread = keptFor(WITHDRAWN);
    List<Step> reads =
        List.of(
            () -> sum(requireNonNull(cache.get(1)).likes()),
            () -> sum(requireNonNull(map.get(2)).likes()),
            () -> sum(requireNonNull(map.get(3)).likes()),
            () -> sum(list.get(0).likes()),
            () -> sum(sealed.get(0).open()),
            () -> sum(slots[0].likes()),
            () -> sum(last.likes()),
            () -> sum(read.kept()));

    for (int i = 0; i < collections; i++) {
      System.gc();
      reachesAds(30, () -> map.put(30, new Profile(likesOf(30))));
    }
    letManyRequestsPass();

    for (int member = 1; member <= reads.size(); member++) {
      assertThat(reachesAds(20, reads.get(member - 1))).as("member " + member).isTrue();
      mesh.withdraw(member, "ads");
      assertThat(reachesAds(20, reads.get(member - 1))).as("member " + member).isFalse();
    }
    mesh.withdraw(WITHDRAWN, "ads");
    assertThat(reachesAds(20, () -> sum(unread.kept()))).isFalse();
    request(
        () -> {
          sum(unread.kept());
          assertThat(sendTo("ranker")).contains("basics");
        });
  }

  private static ProducerRecord<String, String> recordOf(int member) {
    var record = new ProducerRecord<String, String>("likes", "");
    record.headers().add("member", Integer.toString(member).getBytes(UTF_8));
    return record;
  }

  @Test
  void aRecordsHeadersNeedNoCellAndKeepTheirMembers() throws Exception {
    var shared = new ProducerRecord<String, String>("likes", "");
    Step readsShared = () -> assertThat(shared.headers().toArray()).isNotEmpty();
    reachesAds(
        7,
        () -> {
          Object headers = recordOf(7).headers();
          assertThat(Cells.find(headers)).isNull();
          assertThat(Cells.find(Backing.of(headers.getClass()).innermost(headers))).isNull();
          shared.headers().add("hers", new byte[1]);
        });
    assertThat(reachesAds(8, readsShared)).isTrue();
    reachesAds(WITHDRAWN, () -> shared.headers().add("his", new byte[1]));
    assertThat(reachesAds(8, readsShared)).isTrue();
    var late = new ProducerRecord<String, String>("likes", "");
    reachesAds(WITHDRAWN, () -> late.headers().add("his", new byte[1]));
    mesh.withdraw(WITHDRAWN, "ads");

    assertThat(reachesAds(8, readsShared)).isFalse();
    assertThat(reachesAds(8, () -> assertThat(late.headers().toArray()).hasSize(1))).isFalse();
  }

  @Test
  void aBufferOfManyMembersIsReadByItsHeaderAndRaisesEachRequest() throws Exception {
    Step reads =
        () -> {
          sum(buffer);
          assertThat(Memory.LINKED.needsNoRead(buffer)).isTrue();
        };
    reachesAds(1, () -> fill(buffer, 1));
    reachesAds(2, () -> fill(buffer, 2));
    assertThat(reachesAds(3, reads)).isTrue();
    mesh.withdraw(WITHDRAWN, "ads");
    Step readsAroundAWrite =
        () -> {
          reads.run();
          keeper.elsewhere(() -> reachesAds(WITHDRAWN, () -> fill(buffer, WITHDRAWN)));
          reads.run();
        };
    assertThat(reachesAds(3, readsAroundAWrite)).isFalse();

    int[] other = new int[8];
    reachesAds(1, () -> fill(other, 1));
    reachesAds(2, () -> fill(other, 2));
    assertThat(reachesAds(3, () -> sum(buffer))).isFalse();
    assertThat(reachesAds(3, () -> sum(other))).isTrue();
    assertThat(reachesAds(3, () -> keeper.keep(sum(other) + sum(buffer)))).isFalse();
  }
}
