package dev.pmesh.tidewell.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.pmesh.checker.History;
import dev.pmesh.checker.Judge;
import dev.pmesh.checker.Provenance;
import dev.pmesh.stores.postgres.Binaries;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share.Injection;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards, each with three copies, on real processes. */
class StoreFaultsTest {
  /** On a busy machine, cold services may not have connected by the first fault. */
  private static final int WARM_UP = 15;

  @TempDir Path dir;

  private final List<Access> writes = new ArrayList<>();
  private final List<Access> reads = new ArrayList<>();

  private record Access(long key, Provenance label, double second) {}

  @Test
  void everyAcknowledgedRowKeepsItsLabelThroughFailoversRebuildsAndRestores() throws Exception {
    assumeTrue(Binaries.find().has("pg_dump"), "needs an installed PostgreSQL");
    Path file = Path.of(Resources.getResource("store-faults.json").toURI());
    RunOptions options = new RunOptions(40, Shaping.NONE, false, WARM_UP, 30);
    Result result = Result.of(List.of(Bench.run(file, options, Site.HERE, dir, line -> {})));
    RunFolder folder = new RunFolder(dir);
    replay(folder);

    assertThat(result.problems()).isEmpty();
    assertThat(result.notInjected()).isEmpty();
    assertThat(result.promisesKept()).as("%s", result.examples()).isTrue();
    List<Injection> hits = result.faults();
    assertThat(hits.get(0).hit()).containsExactly("shard0-0", "shard1-0");
    assertThat(hits.get(1).hit()).hasSize(2).doesNotContainAnyElementsOf(hits.get(0).hit());
    assertThat(shardOf(hits.get(2))).isNotEqualTo(shardOf(hits.get(3)));

    Workload workload = folder.workload(options);
    List<Fault> faults = workload.timeline(Fault.class);
    Fault restore = faults.get(2);
    double restored = Math.max(hits.get(2).undoneAt(), hits.get(3).undoneAt());
    // Each failover has put another copy in charge.
    assertReadBack(faults.get(0).at(), hits.get(0).undoneAt(), faults.get(1).at());
    assertReadBack(faults.get(1).at(), hits.get(1).undoneAt(), restore.at());
    assertReadBack(restore.at(), restored, workload.duration());
    assertThat(between(writes, restore.backupAt(), restore.at()))
        .as("the shards whose restore undid a write")
        .map(write -> folder.plan().shardOf("notes", (int) write.key))
        .contains(0, 1);
    assertThat(between(reads, hits.get(1).undoneAt(), restore.backupAt()))
        .as("labels stay exact through failovers")
        .anyMatch(read -> !read.label.containsAll(joined(between(writes, 0, faults.get(1).at()))));
  }

  /** Each row that was written before a fault is read within a span, and never with less. */
  private void assertReadBack(double fault, double from, double to) {
    assertThat(between(writes, 0, fault)).isNotEmpty();
    assertThat(between(writes, -WARM_UP, fault))
        .allSatisfy(
            write ->
                assertThat(between(reads, from, to))
                    .filteredOn(read -> read.key == write.key)
                    .as("reads of %s from second %.1f to %.1f", write, from, to)
                    .isNotEmpty()
                    .allMatch(read -> read.label.containsAll(write.label)));
  }

  private void replay(RunFolder folder) throws Exception {
    long start = folder.awaitStart(folder.plan().clock());
    Judge.replay(
        folder.history(),
        new History() {
          @Override
          public void rowWritten(String table, long key, Provenance payload, long at) {
            writes.add(new Access(key, payload, (at - start) / 1e6));
          }

          @Override
          public void rowRead(String table, long key, Provenance label, long from) {
            reads.add(new Access(key, label, (from - start) / 1e6));
          }
        });
  }

  private static List<Access> between(List<Access> all, double from, double to) {
    return all.stream().filter(access -> access.second >= from && access.second < to).toList();
  }

  private static Provenance joined(List<Access> accesses) {
    return accesses.stream().map(Access::label).reduce(Provenance.NONE, Provenance::join);
  }

  private static String shardOf(Injection restore) {
    String replica = Iterables.getOnlyElement(restore.hit());
    return replica.substring(0, replica.indexOf('-'));
  }
}
