package dev.pmesh.promisecheck.run;

import static dev.pmesh.kafka.admin.Calls.await;

import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.kafka.BrokerAddress;
import dev.pmesh.stores.kafka.KafkaCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A fourth broker, which joins under load and is to lead the first partition of each topic. */
final class AddedBroker {
  private static final int INDEX = 3;

  private final Machine machine;
  private String address = "";
  private @Nullable Child child;

  AddedBroker(Machine machine) {
    this.machine = machine;
  }

  /** Starts it, unless it runs, and gives an old broker's command with it in the list. */
  synchronized Launch introduceTo(Launch old) {
    if (child == null) {
      KafkaCluster queue = machine.layout.topology.queue(0);
      BrokerAddress own = BrokerAddress.loopback();
      List<BrokerAddress> all = new ArrayList<>(queue.brokers());
      all.add(own);
      address = own.toString();
      child =
          Child.start(
              new KafkaCluster(queue.name(), all)
                  .launch(
                      INDEX,
                      machine.options.disks().resolve("added"),
                      machine.folder.credentials(new Identity(Role.STORE, "added"), own.host()),
                      machine.layout.topology.rootAddresses(),
                      1024));
    }
    return old.with(address);
  }

  /** Returns once the partitions have moved. */
  void giveShare() throws InterruptedException {
    try (Brokers brokers = machine.brokers()) {
      Admin admin = brokers.admin();
      Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
      for (String topic :
          await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names())) {
        moves.put(
            new TopicPartition(topic, 0),
            Optional.of(new NewPartitionReassignment(List.of(INDEX, 0, 1))));
      }
      await(admin.alterPartitionReassignments(moves).all());
      Chores.insist(
          "move the partitions",
          () -> await(admin.listPartitionReassignments().reassignments()).isEmpty());
    }
  }

  synchronized void kill() {
    if (child != null) {
      child.kill();
    }
  }
}
