package dev.pmesh.kafka.internal.client;

import java.time.Duration;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.clients.consumer.Consumer;

/** A service's build may choose Kafka's client, and Spring Boot 3 chooses 3.9. */
public final class ClientVersion {
  /** Whether it is 4.1 or later. No code may touch a type that came with that unless it is. */
  public static final boolean IS_RECENT = Consumer.class.getResource("CloseOptions.class") != null;

  private ClientVersion() {}

  @SuppressWarnings("deprecation") // Every version has this form.
  public static void close(Consumer<?, ?> consumer, Duration limit) {
    consumer.close(limit);
  }

  /** An older client with an instance id stays in its group until the next one takes its place. */
  public static void leaveAndClose(Consumer<?, ?> consumer, Duration limit) {
    if (IS_RECENT) {
      consumer.close(
          CloseOptions.timeout(limit)
              .withGroupMembershipOperation(GroupMembershipOperation.LEAVE_GROUP));
    } else {
      close(consumer, limit);
    }
  }
}
