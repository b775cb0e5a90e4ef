package dev.pmesh.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.Place.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  @TempDir Path dir;

  @Test
  void everyMachineWorksOutTheSamePlacesAndReplicasStayApart() throws IOException {
    Shape shape =
        read(
            "\uFEFF{\"hosts\": [\"a\", \"b\", \"c\", \"d\", \"e\"],\r\n\r\n"
                + "\"roots\": 5, \"cells\": 2, \"queues\": 2, \"shards\": 2, \"standby\": true}");
    Topology topology = Topology.of(shape);

    assertThat(topology).isEqualTo(Topology.of(shape));
    assertThat(topology.nodes()).hasSize(23).extracting(Place::address).doesNotHaveDuplicates();
    assertThat(topology.roots()).extracting(Place::host).doesNotHaveDuplicates();
    for (Kind kind : Kind.values()) {
      assertThat(topology.group(kind, 1))
          .hasSize(3)
          .extracting(Place::host)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void shardsThatShareMachinesGiveEachOnePrimaryAndKeepTheirCopiesApart(@TempDir Path files)
      throws IOException {
    String json =
        "{\"hosts\": [\"a\", \"b\", \"c\", \"d\", \"e\", \"f\", \"g\", \"h\"], \"queues\": 0, \"shards\": 4, \"database_hosts\": %d}";
    Path file = Files.writeString(files.resolve("shape.json"), json.formatted(4));
    Topology topology = Topology.of(Shape.read(file));

    assertThat(List.of(0, 1, 2, 3))
        .map(
            shard ->
                topology.group(Place.Kind.DATABASE, shard).stream()
                    .map(Place::host)
                    .reduce("", String::concat))
        .containsExactly("def", "efg", "fgd", "gde");
    assertThat(topology.nodes()).map(Place::address).doesNotHaveDuplicates();
    Path stored = files.resolve("cluster.json");
    JsonFiles.write(stored, topology);
    assertThat(JsonFiles.read(stored, Topology.class)).isEqualTo(topology);
    assertThat(topology.format()).isEqualTo(2);

    JsonFiles.write(stored, Topology.of(Shape.read(Files.writeString(file, json.formatted(0)))));
    assertThat(stored).content().contains("\"format\" : 1").doesNotContain("database_hosts");
    assertThatThrownBy(() -> Shape.read(Files.writeString(file, json.formatted(2))))
        .hasMessageContaining("at least 3");
  }

  @Test
  void aQueueHasThreeBrokersOrMore() throws IOException {
    Shape shape = read("{\"queues\": 2, \"brokers\": 7}");
    assertThat(Topology.of(shape.withoutControl()).queue(1).brokers()).hasSize(7);
    assertThatThrownBy(() -> read("{\"brokers\": 2}")).hasMessageContaining("must be in 3..");
  }

  @Test
  void aFolderKeepsItsTopologyAndTakesNoOther() {
    ClusterFolder folder = new ClusterFolder(dir);
    Topology topology = Topology.of(Shape.local(3, 1, 1, 1, false));
    folder.prepare(topology);

    assertThat(folder.topology()).isEqualTo(topology);
    assertThatThrownBy(() -> folder.prepare(Topology.of(Shape.local(5, 1, 1, 1, false))))
        .hasMessageContaining("another topology");
  }

  @Test
  void keysThatAFileLeavesOutMayHaveHadOtherDefaults() throws IOException {
    Shape stored = Shape.local(3, 1, 2, 1, false).withLeases(5000, 0);
    Path file = dir.resolve("file.json");

    assertThat(stored.agreesWith(Files.writeString(file, "{\"queues\": 2}"))).isTrue();
    assertThat(stored.agreesWith(Files.writeString(file, "{\"queues\": 3}"))).isFalse();
    assertThat(stored.agreesWith(Files.writeString(file, "{\"lease_ms\": 4000}"))).isFalse();
  }

  @Test
  void aStoredTopologyOfFormatOneOpens() throws IOException {
    Files.writeString(
        dir.resolve("cluster.json"),
        """
        {"format": 1,
         "shape": {"hosts": ["a"], "roots": 0, "cells": 0, "queues": 0, "shards": 1,
                   "standby": false, "lease_ms": 5000, "first_port": 7000},
         "nodes": [{"name": "shard0-0", "kind": "DATABASE", "group": 0, "root": false,
                    "host": "a", "ports": [7000]}]}
        """);
    assertThat(new ClusterFolder(dir).topology().shard(0)).containsExactly("a:7000");
    assertThatThrownBy(() -> new ClusterFolder(dir).topology().shard(1))
        .hasMessageContaining("no shard 1");
  }

  @Test
  void aStoredShardWithOneStandbyKeepsItsTwoServers() throws IOException {
    Files.writeString(
        dir.resolve("cluster.json"),
        """
        {"format": 1,
         "shape": {"hosts": ["a"], "roots": 0, "cells": 0, "queues": 0, "shards": 1,
                   "standby": true, "lease_ms": 5000, "first_port": 7000},
         "nodes": [{"name": "shard0-0", "kind": "DATABASE", "group": 0, "root": false,
                    "host": "a", "ports": [7000]},
                   {"name": "shard0-1", "kind": "DATABASE", "group": 0, "root": false,
                    "host": "a", "ports": [7001]}]}
        """);
    Topology stored = new ClusterFolder(dir).topology();
    assertThat(stored.shard(0)).containsExactly("a:7000", "a:7001");
    assertThat(stored.copies(0)).isEmpty();
    assertThat(Topology.of(stored.shape()).copies(0)).isPresent();
  }

  @Test
  void shardsHaveThreeCopiesOnSeveralMachinesUnlessTheFileSaysNo() throws IOException {
    Path file = dir.resolve("topology.json");
    assertThat(List.of("[\"a\"]", "[\"a\", \"b\"]", "[\"a\", \"b\"], \"standby\": false"))
        .extracting(
            rest -> Shape.read(Files.writeString(file, "{\"hosts\": " + rest + "}")).standby())
        .containsExactly(false, true, false);
  }

  @Test
  void aListOfProcessesOfFormatOneOpens() throws IOException {
    ProcessHandle self = ProcessHandle.current();
    Files.writeString(
        dir.resolve("processes.json"),
        """
        [{"name": "control-0", "pid": %1$d, "started_millis": %2$d},
         {"name": "just-before", "pid": %1$d, "started_millis": %2$d, "started_ticks": 1},
         {"name": "earlier", "pid": %1$d, "started_millis": 1000}]
        """
            .formatted(self.pid(), self.info().startInstant().orElseThrow().toEpochMilli()));
    assertThat(Detached.running(new ClusterFolder(dir)))
        .extracting(Detached::name)
        .containsExactly("control-0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"roots": 4}          | roots must be 3 or 5
          {"root": 3}           | unknown key 'root'
          {"hosts": ["a", "a"]} | names a machine twice
          {"hosts": [null]}     | hosts has an empty name
          {"roots": 3.5}        | key 'roots' has the wrong kind of value
          {"lease_ms": 1}       | lease_ms must be in
          null                  | expected one JSON object
          []                    | expected one JSON object
          """)
  void aBadFileNamesItsCause(String json, String cause) {
    assertThatThrownBy(() -> read(json)).hasMessageContainingAll("topology.json:1", cause);
  }

  private Shape read(String json) throws IOException {
    return Shape.read(Files.writeString(dir.resolve("topology.json"), json));
  }
}
