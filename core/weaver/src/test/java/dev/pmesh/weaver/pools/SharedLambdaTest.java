package dev.pmesh.weaver.pools;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import dev.pmesh.weaver.marks.Mark;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedLambdaTest extends MeshFixture {
  private static final int RUNS = 20_000;

  @Test
  void eachRunHasItsSendersZoneAndTheLastLeavesNoMark() throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(3);
    Multiset<Zone> ranIn = ConcurrentHashMultiset.create();
    Runnable shared = () -> Zone.find().ifPresent(ranIn::add);
    Runnable send = () -> IntStream.range(0, RUNS).forEach(run -> pool.execute(shared));
    List<Zone> zones = Stream.generate(this::newZone).limit(3).toList();
    List<Thread> senders = zones.stream().map(zone -> new Thread(zone.wrap(send))).toList();
    senders.forEach(Thread::start);
    senders.forEach(Uninterruptibles::joinUninterruptibly);
    pool.shutdown();
    assertThat(pool.awaitTermination(1, MINUTES)).isTrue();

    assertThat(zones).map(ranIn::count).containsOnly(RUNS);
    assertThat(Mark.find(shared)).isNull();
  }
}
