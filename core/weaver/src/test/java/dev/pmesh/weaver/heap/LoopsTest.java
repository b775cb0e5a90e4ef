package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Loops that run in a copy with no barriers. */
@Timeout(100)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class LoopsTest extends MeshFixture {
  private static final int MASK = 1023;

  private final Keeper keeper = new Keeper();

  /** It is in no signature of the test's, or JUnit would load it before the agent. */
  static final class Kernels {
    int total;
    int[] weights = {1, 2, 3};
    int hidden;

    static int sum(int[] all, int count) {
      int sum = 0;
      for (int i = 0; i < count; i++) {
        sum += all[i];
      }
      return sum;
    }

    static void fill(int[] all, int count, int value) {
      for (int i = 0; i < count; i++) {
        all[i] = value;
      }
    }

    static void column(int[][] rows, int[] to) {
      for (int i = 0; i < rows.length; i++) {
        to[i] += rows[i][0];
      }
    }

    void weigh(int[][] rows, boolean all) {
      for (int i = 0; i < rows.length; i++) {
        total += weights[i] * rows[i][0] + (all ? hidden : 0);
      }
    }

    static int await(int[] all) {
      int seen = 0;
      for (int i = 0; seen == 0; i = (i + 1) & MASK) {
        seen = all[i];
      }
      return seen;
    }

    static void awaitAndThrow(int[] all) {
      for (int i = 0; ; i = (i + 1 + all[all[i] << 20]) & MASK) {
        if (i < 0) {
          return;
        }
      }
    }

    void awaitInAField(int[] all) {
      for (int i = 0; total == 0; i = (i + 1) & MASK) {
        total = all[i];
      }
    }

    static void relay(int[] from, int[] to) {
      for (int i = 0; from[i] >= 0; i = (i + 1) & MASK) {
        to[i] = from[i];
      }
    }
  }

  @Test
  void eachOfTheseLoopsHasACopy() throws Exception {
    ClassLoader loader = getClass().getClassLoader();
    byte[] file = Code.fileOf(Type.getInternalName(Kernels.class), loader);
    ClassNode type = Code.parse(file, ClassReader.EXPAND_FRAMES);
    List<String> plain = new ArrayList<>();
    for (MethodNode method : type.methods) {
      Body body = new Body(type, method, loader);
      if (LoopWeaver.prepare(body, new FieldWeaver(body, false)).isEmpty()) {
        plain.add(method.name);
      }
    }
    assertThat(plain).containsExactly(Code.CONSTRUCTOR);
  }

  @Test
  void aLoopStampsAndReadsOnlyWhatItTouches() throws Exception {
    int[] shared = new int[8];
    request(() -> Kernels.fill(shared, 0, readReligion().length()));
    assertDoesNotRaise(() -> Kernels.sum(shared, 8));
    request(() -> Kernels.fill(shared, 8, readReligion().length()));
    assertDoesNotRaise(() -> Kernels.sum(shared, 0));
    assertRaises(() -> assertThat(Kernels.sum(shared, 8)).isEqualTo(56));

    Kernels own = new Kernels();
    int[][] rows = {{1}, {1}, {1}};
    request(() -> own.hidden = readReligion().length());
    assertDoesNotRaise(() -> own.weigh(rows, false));
    assertRaises(() -> own.weigh(rows, true));
    assertRaises(() -> assertThat(own.total).isEqualTo(6 + 6 + 21));
  }

  @Test
  void aRowWithALabelRaisesTheRestOfTheLoopAndNoTurnIsDoneTwice() throws Exception {
    int[][] rows = {{1}, {0}, {3}};
    request(() -> rows[1][0] = readReligion().length());
    assertRaises(
        () -> {
          int[] own = new int[3];
          keeper.keep(own);
          Kernels.sum(own, 3);
          Kernels.column(rows, own);
        });
    assertRaises(() -> assertThat(keeper.<int[]>kept()).containsExactly(1, 7, 3));
    assertRaises(
        () -> {
          Kernels own = new Kernels();
          keeper.keep(own);
          own.weigh(rows, false);
        });
    assertRaises(() -> assertThat(keeper.<Kernels>kept().total).isEqualTo(1 + 14 + 9));
  }

  @Test
  void aLoopThatThrowsLeavesWhatItHadWorkedOut() throws Exception {
    request(
        () -> {
          Kernels own = new Kernels();
          assertThatThrownBy(() -> own.weigh(new int[][] {{1}, {1}, {1}, {1}}, false))
              .isInstanceOf(ArrayIndexOutOfBoundsException.class);
          assertThat(own.total).isEqualTo(6);
          assertThatNullPointerException()
              .isThrownBy(() -> own.weigh(new int[][] {{5}, null}, false));
          assertThat(own.total).isEqualTo(11);
          own.weights = null;
          own.weigh(new int[0][], false);
          assertThatNullPointerException().isThrownBy(() -> Kernels.fill(null, 1, 1));
        });
  }

  /** The step runs in a request of its own, until a labelled one writes to the array. */
  private FutureTask<?> race(String loop, int[] shared, Step step) throws Exception {
    FutureTask<?> looping = keeper.start(() -> assertRaises(step));
    Keeper.awaitIn(loop);
    request(() -> shared[9] = readReligion().length());
    return looping;
  }

  @Test
  void aWriteThatComesWhileALoopRunsRaisesItHoweverItEnds() throws Exception {
    int[] first = new int[MASK + 1];
    keeper.finish(race("await", first, () -> Kernels.await(first)));
    int[] second = new int[MASK + 1];
    Step throwing = () -> assertThatThrownBy(() -> Kernels.awaitAndThrow(second));
    keeper.finish(race("awaitAndThrow", second, throwing));
    int[] third = new int[MASK + 1];
    Kernels shared = new Kernels();
    keeper.finish(race("awaitInAField", third, () -> shared.awaitInAField(third)));
    assertRaises(() -> assertThat(shared.total).isEqualTo(7));
  }

  @Test
  void anArrayThatRequestsShareRisesThoughTheyHaveAllReadIt() throws Exception {
    int[] scratch = new int[MASK + 1];
    for (int i = 0; i < 3; i++) {
      assertDoesNotRaise(
          () -> {
            Kernels.fill(scratch, MASK, 0);
            Kernels.sum(scratch, MASK);
          });
    }
    assertThat(Memory.LINKED.markOrSummary(scratch) < 0).isEqualTo(HeaderStamps.areInUse());
    keeper.finish(race("await", scratch, () -> Kernels.await(scratch)));
    assertRaises(() -> Kernels.sum(scratch, 1));

    int[] other = new int[8];
    request(
        () -> {
          Kernels.fill(other, 8, 1);
          Kernels.sum(other, 8);
          synchronized (other) {
            Kernels.fill(other, 8, readReligion().length());
          }
        });
    assertRaises(() -> Kernels.sum(other, 1));
  }

  @Test
  void whatARunningLoopCopiesHasItsLabelAtOnce() throws Exception {
    int[] from = new int[MASK + 1];
    FutureTask<?> looping =
        race(
            "relay",
            from,
            () -> {
              int[] to = new int[MASK + 1];
              keeper.keep(to);
              Kernels.relay(from, to);
            });
    try {
      assertRaises(() -> assertThat(Kernels.await(keeper.kept())).isEqualTo(7));
    } finally {
      request(() -> from[0] = -1);
      keeper.finish(looping);
    }
  }
}
