package dev.pmesh.benchmarks.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What a record's value holds, as JSON. Its text fills it up to the size that is asked for. */
record Event(long member, long item, String kind, long millis, String text) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final ObjectReader READER = JSON.readerFor(Event.class);

  static List<byte[]> values(int count, int bytes) {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> value(random, bytes)).limit(count).toList();
  }

  private static byte[] value(SplittableRandom random, int bytes) {
    long member = random.nextLong(60_000_000);
    long item = random.nextLong(1_000_000);
    long millis = 1_800_000_000_000L + random.nextInt(1_000_000);
    int bare = new Event(member, item, "view", millis, "").write().length;
    return new Event(member, item, "view", millis, "x".repeat(Math.max(0, bytes - bare))).write();
  }

  private byte[] write() {
    try {
      return JSON.writeValueAsBytes(this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Event read(String topic, byte[] value) {
    try {
      return READER.readValue(value);
    } catch (IOException e) {
      throw new UncheckedIOException("a value in " + topic + " is no event", e);
    }
  }
}
