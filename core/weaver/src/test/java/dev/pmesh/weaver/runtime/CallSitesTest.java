package dev.pmesh.weaver.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.junit.jupiter.api.Test;

class CallSitesTest extends MeshFixture {
  private final List<Class<?>> callers = new ArrayList<>();

  private final class Asking extends ArrayBlockingQueue<String> {
    Asking() {
      super(1);
    }

    @Override
    public boolean offer(String item) {
      callers.add(Call.GIVE.to(this));
      assertThat(Call.TAKE.to(this)).isNull();
      assertThat(Call.GIVE.to(item)).isNull();
      return super.offer(item);
    }
  }

  @Test
  void aCallNamesItsClassAlsoIfThatWasLoadedFirstAndOnlyWhileItLasts() {
    Queue<String> queue = new Asking();
    queue.add("one");
    assertThat(Call.GIVE.to(queue)).isNull();
    try {
      queue.add("too many");
    } catch (IllegalStateException full) {
      callers.add(Call.GIVE.to(queue));
    }
    assertThat(callers).containsExactly(CallSitesTest.class, CallSitesTest.class, null);
  }
}
