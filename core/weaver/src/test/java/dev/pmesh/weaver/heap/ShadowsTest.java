package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import org.junit.jupiter.api.Test;

/** The classes are local and in no signature, or JUnit would load them before the agent. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class ShadowsTest extends PlacesFixture {
  @Test
  void aStaticFieldOfAClassWithAnUpdater() throws Exception {
    class Visit {
      static String last = "";

      @SuppressWarnings("UnusedVariable") // The updater names it.
      volatile String note = "";
    }
    var note = AtomicReferenceFieldUpdater.newUpdater(Visit.class, String.class, "note");
    assertThat(Shadows.of(Visit.class)).hasSize(1);
    request(() -> note.set(new Visit(), readReligion()));
    assertDoesNotRaise(() -> assertThat(Visit.last).isEmpty());
    request(() -> Visit.class.getDeclaredField("last").set(null, readReligion()));
    assertRaises(() -> assertThat(Visit.last).isEqualTo("a faith"));
  }

  @Test
  void aReflectedWriteThatFailsSpoilsNoLaterOne() throws Exception {
    class Visit {
      String note = "";

      @Override
      public String toString() {
        return note;
      }
    }
    Field note = Visit.class.getDeclaredField("note");
    assertThat(Shadows.of(Visit.class)).hasSize(1);
    request(
        () -> {
          String faith = readReligion();
          assertThatIllegalArgumentException().isThrownBy(() -> note.set(new Object(), faith));
          assertThatNullPointerException().isThrownBy(() -> note.set(null, faith));
        });
    this.<Object>assertCarries(() -> new Visit(), note::set, Object::toString);
  }

  @Test
  void aFlightRecordingStartsAfterAnEventsClassHasLoaded() throws Exception {
    class Visit extends Event {
      String note = "";
    }
    new Visit().commit();
    assertThat(Shadows.of(Visit.class)).hasSize(1);
    try (Recording recording = new Recording()) {
      recording.start();
      assertThat(new Visit().isEnabled()).isTrue();
    }
    this.<Object>assertCarries(
        () -> new Visit(),
        (visit, faith) -> ((Visit) visit).note = faith,
        visit -> ((Visit) visit).note);
  }
}
