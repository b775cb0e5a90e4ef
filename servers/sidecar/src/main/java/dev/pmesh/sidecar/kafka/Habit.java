package dev.pmesh.sidecar.kafka;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ApiVersionsRequestData;

/** What a client is known to do about a batch that has failed, by the name that it gives. */
enum Habit {
  /**
   * It may give its next batch the same sequence numbers, as KafkaJS and franz-go do. Had a part of
   * the failed one been stored, brokers would confirm the next as a repeat, and drop it.
   */
  UNKNOWN,

  /** It goes on under a new epoch. */
  RENUMBERS,

  /** It also halves a batch that is called too large, and its flush waits for the halves. */
  SPLITS;

  private static final Pattern RELEASE = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})\\..*");

  static Habit of(ApiVersionsRequestData client) {
    String name = client.clientSoftwareName();
    if (name.equals("librdkafka") || name.startsWith("confluent-kafka-")) {
      return RENUMBERS;
    }
    Matcher release = RELEASE.matcher(client.clientSoftwareVersion());
    if (!name.equals("apache-kafka-java") || !release.matches()) {
      return UNKNOWN;
    }
    int major = Integer.parseInt(release.group(1));
    if (major > 4 || (major == 4 && Integer.parseInt(release.group(2)) >= 2)) {
      return SPLITS;
    }
    return major >= 3 ? RENUMBERS : UNKNOWN;
  }
}
