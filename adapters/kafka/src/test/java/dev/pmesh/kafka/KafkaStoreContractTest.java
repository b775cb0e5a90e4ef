package dev.pmesh.kafka;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.testkit.contract.StoreContract;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.extension.ExtendWith;

/** The store is a changelog, and each client a keyed state over it. */
@ExtendWith(SharedBroker.Starter.class)
class KafkaStoreContractTest extends StoreContract {
  private final SharedBroker broker = SharedBroker.get();
  private final String log = broker.changelog(1);

  @Override
  protected String createStore() {
    return "topic:" + log;
  }

  @Override
  protected boolean sendsKeys() {
    return false;
  }

  @Override
  protected Client connect(Enforcer enforcer) {
    KeyedState<String, String> state =
        broker.guard(enforcer).state(new TopicPartition(log, 0), Serdes.String(), Serdes.String());
    return new Client() {
      @Override
      public void put(String key, String value) {
        state.put(key, value);
      }

      @Override
      public Optional<String> get(String key) {
        return state.get(key);
      }

      @Override
      public void remove(String key) {
        state.remove(key);
      }

      @Override
      public Collection<String> keys() {
        List<String> keys = new ArrayList<>();
        state.forEach((key, value) -> keys.add(key));
        return keys;
      }

      @Override
      public void close() {
        state.close();
      }
    };
  }

  /** As a mirror does, into a topic of the same name that is made anew. */
  @Override
  protected Step backUp() {
    List<ConsumerRecord<String, String>> copy = broker.readRaw(log);
    return () -> {
      Calls.await(broker.brokers.admin().deleteTopics(List.of(log)).all());
      KafkaScenario.until(
          () -> !Calls.await(broker.brokers.admin().listTopics().names()).contains(log));
      broker.brokers.createTopics(Map.of(log, 1));
      broker.brokers.keepForEver(log);
      for (ConsumerRecord<String, String> record : copy) {
        broker.sendRaw(
            new ProducerRecord<>(log, 0, record.key(), record.value(), record.headers()));
      }
    };
  }

  @Override
  protected void overwriteRaw(String key, String value, Fault fault) {
    byte[] seal =
        fault.of(broker.readRaw(log).get(0).headers().lastHeader(LabelHeader.NAME).value());
    ProducerRecord<String, String> record = new ProducerRecord<>(log, key, value);
    if (seal != null) {
      record.headers().add(LabelHeader.NAME, seal);
    }
    broker.sendRaw(record);
  }
}
