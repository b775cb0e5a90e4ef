package dev.pmesh.cli.kafka;

import static dev.pmesh.kafka.admin.Calls.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.kafka.admin.Brokers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterPartitionReassignmentsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh kafka rebalance}. */
@Command(
    name = "rebalance",
    description =
        "Spread each topic evenly over the brokers, as after adding one. It can be interrupted and run again.")
public final class RebalanceCommand implements Subcommand {
  record Moved(String cluster, int partitions) {}

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "How many partitions to copy at a time (default: ${DEFAULT-VALUE}).")
  private int atOnce = 4;

  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  @Override
  public Integer call() throws InterruptedException {
    if (atOnce < 1) {
      throw new IllegalArgumentException("--at-once must be at least 1");
    }
    for (String cluster : kafka.clusters(control)) {
      try (Brokers brokers = kafka.connect(control, cluster)) {
        int moved = rebalance(brokers.admin());
        output.result(new Moved(cluster, moved), "Moved " + moved + " partitions of " + cluster);
      }
    }
    return OK;
  }

  private int rebalance(Admin admin) throws InterruptedException {
    awaitMoves(admin);
    var moves = plan(admin);
    for (List<TopicPartition> some : Iterables.partition(moves.keySet(), atOnce)) {
      output.note("Moving " + some);
      // So that a plan which was made from stale metadata never adds a copy.
      var options = new AlterPartitionReassignmentsOptions().allowReplicationFactorChange(false);
      await(
          admin.alterPartitionReassignments(Maps.filterKeys(moves, some::contains), options).all());
      awaitMoves(admin);
    }
    return moves.size();
  }

  private static Map<TopicPartition, Optional<NewPartitionReassignment>> plan(Admin admin) {
    List<Integer> live =
        await(admin.describeCluster().nodes()).stream().map(Node::id).sorted().toList();
    var names = await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new LinkedHashMap<>();
    for (TopicDescription topic : await(admin.describeTopics(names).allTopicNames()).values()) {
      List<List<Integer>> now =
          topic.partitions().stream()
              .map(one -> Lists.transform(one.replicas(), Node::id))
              .toList();
      if (!now.stream().allMatch(live::containsAll)) {
        throw new IllegalArgumentException(
            "only the brokers "
                + live
                + " serve, and "
                + topic.name()
                + " has copies on another: start it first");
      }
      List<List<Integer>> next = new Spreading(live).spread(now);
      for (int i = 0; i < now.size(); i++) {
        if (!next.get(i).equals(now.get(i))) {
          moves.put(
              new TopicPartition(topic.name(), i),
              Optional.of(new NewPartitionReassignment(next.get(i))));
        }
      }
    }
    return moves;
  }

  private static void awaitMoves(Admin admin) throws InterruptedException {
    while (!await(admin.listPartitionReassignments().reassignments()).isEmpty()) {
      Thread.sleep(100);
    }
  }
}
