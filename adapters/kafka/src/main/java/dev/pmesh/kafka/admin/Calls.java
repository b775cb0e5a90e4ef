package dev.pmesh.kafka.admin;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;

/** Waits for Kafka's futures and throws what Kafka's blocking calls would. */
public final class Calls {
  private Calls() {}

  public static <T> T await(Future<T> call) {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** The id that tells a topic from an earlier one of its name, and from one in another cluster. */
  public static Uuid topicId(Admin admin, String topic) {
    var found = await(admin.describeTopics(List.of(topic)).allTopicNames());
    return Objects.requireNonNull(found.get(topic)).topicId();
  }
}
