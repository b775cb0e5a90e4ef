package dev.pmesh.stores.kafka.commit;

import java.lang.reflect.Field;
import org.apache.kafka.common.requests.FetchRequest;

/** Changes for one fetch what Kafka's settings can only say for all. */
final class HeldFetch {
  private static final Field MAX_WAIT = field("maxWait");
  private static final Field MIN_BYTES = field("minBytes");

  private HeldFetch() {}

  static void hold(FetchRequest.Builder fetch, int millis, int enoughBytes) {
    try {
      MAX_WAIT.setInt(fetch, millis);
      MIN_BYTES.setInt(fetch, enoughBytes);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot change Kafka's fetch", e);
    }
  }

  private static Field field(String name) {
    try {
      Field field = FetchRequest.Builder.class.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("this is not the Kafka that the hooks were written for", e);
    }
  }
}
