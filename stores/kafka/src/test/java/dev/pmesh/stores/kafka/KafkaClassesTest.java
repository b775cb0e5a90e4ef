package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.bytebuddy.asm.Advice;
import org.junit.jupiter.api.Test;

/** What a release of Kafka meets that has moved a hook's place. */
class KafkaClassesTest {
  private static final String PRODUCERS =
      "org.apache.kafka.storage.internals.log.ProducerStateManager";

  private final KafkaClasses kafka = new KafkaClasses();

  @Test
  void aHookNeedsExactlyOnePlace() {
    assertThat(hooked("writeSnapshot")).isNotEmpty();
    assertThatThrownBy(() -> hooked("saveSnapshot"))
        .hasMessageContainingAll(PRODUCERS + " has 0 members", "saveSnapshot");
    assertThatThrownBy(() -> hooked("takeSnapshot")).hasMessageContaining("has 2 members");
  }

  @Test
  void soDoesWhatIsReachedByReflection() {
    kafka.require(PRODUCERS, named("lastSnapOffset"));
    assertThatThrownBy(() -> kafka.require(PRODUCERS, named("lastSnap")))
        .hasMessageContaining("has 0 members");
  }

  private byte[] hooked(String method) {
    return kafka.edit(PRODUCERS).visit(hook(Nothing.class, named(method))).make().getBytes();
  }

  private static final class Nothing {
    @Advice.OnMethodEnter
    static void enter() {}
  }
}
