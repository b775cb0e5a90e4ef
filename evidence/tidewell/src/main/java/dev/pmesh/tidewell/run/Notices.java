package dev.pmesh.tidewell.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What only the first machine knows, and the others need. It lies in the control plane's registry
 * as data, in parts that fit a request, and the last of them is short.
 */
record Notices(Registry registry, RunClock clock) {
  private static final Logger log = LoggerFactory.getLogger(Notices.class);
  private static final int PART_BYTES = 200 << 10;

  void post(String name, Object notice) throws IOException {
    byte[] json = Json.MAPPER.writeValueAsBytes(notice);
    for (int from = 0; from <= json.length; from += PART_BYTES) {
      String key = key(name, from);
      byte[] part = Arrays.copyOfRange(json, from, Math.min(json.length, from + PART_BYTES));
      await(
          "the registry",
          Guarded.PATIENCE,
          () -> Optional.of(registry.compareAndSet(key, null, part)));
    }
  }

  @CanIgnoreReturnValue
  <T> T read(String name, Class<T> type, Duration patience) throws IOException {
    var json = new ByteArrayOutputStream();
    for (int from = 0; from == json.size(); from += PART_BYTES) {
      String key = key(name, from);
      json.write(await("the first machine's " + name, patience, () -> registry.get(key)));
    }
    return Json.MAPPER.readValue(json.toByteArray(), type);
  }

  private static String key(String name, int from) {
    return "tidewell/" + name + "/" + from / PART_BYTES;
  }

  @CanIgnoreReturnValue
  <T> T await(String what, Duration patience, Supplier<Optional<T>> poll) {
    long limit = clock.micros() + RunClock.micros((double) patience.toSeconds());
    while (clock.micros() < limit) {
      try {
        Optional<T> found = poll.get();
        if (found.isPresent()) {
          return found.get();
        }
      } catch (RefusedException e) {
        log.info("Still waiting for {}: {}", what, e.getMessage());
      }
      clock.sleep(1);
    }
    throw new IllegalStateException("gave up waiting for " + what);
  }
}
