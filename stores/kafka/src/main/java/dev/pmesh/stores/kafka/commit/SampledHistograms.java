package dev.pmesh.stores.kafka.commit;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import dev.pmesh.stores.kafka.KafkaClasses;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import net.bytebuddy.asm.Advice;

/**
 * Each request feeds a dozen histograms, whose samples are skip lists. Once a sample is full, it is
 * offered only one value in 32. Counts, means and extremes stay exact.
 */
final class SampledHistograms {
  private static final String STATS = "com.yammer.metrics.stats.";

  private SampledHistograms() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        Objects.requireNonNull(Class.forName(KafkaClasses.class.getModule(), STATS + "Sample")),
        kafka
            .edit(STATS + "ExponentiallyDecayingSample")
            .visit(hook(Update.class, named("update").and(takesArguments(1)))));
  }

  private static final class Update {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean skips(
        @Advice.FieldValue("count") AtomicLong offered,
        @Advice.FieldValue("reservoirSize") int room) {
      return offered.get() >= room && ThreadLocalRandom.current().nextInt(32) != 0;
    }
  }
}
