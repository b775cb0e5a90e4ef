package dev.pmesh.jdbc.internal.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.policy.Policy;
import dev.pmesh.testkit.TestMesh;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoversTest {
  private static final String KEY = "sql/takeovers";
  private static final String POLICY =
      Fixtures.CATEGORIES + "destinations: {app: {kind: service, carrier: true}}";

  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Registry registry = mesh.registry();
  private final Takeovers takeovers = Takeovers.of(registry);

  @AfterEach
  void close() {
    mesh.close();
  }

  @Test
  void opensASampleOfFormatOneAndChangesOnlyOneSlot() throws SQLException {
    byte[] sample = sample(1);
    assertThat(registry.compareAndSet(KEY, null, sample)).isTrue();
    assertThat(number("a")).isEqualTo(33);
    Takeovers.announce(registry, "a");
    await().atMost(Duration.ofMinutes(1)).until(() -> number("a") != 33);
    assertThat(number("b")).isEqualTo(34);
  }

  @Test
  void anAnnouncementThatStalledAcrossARestoreChangesEverySlot() throws SQLException {
    assertThat(registry.compareAndSet(KEY, null, sample(1))).isTrue();
    mesh.backUpControl();
    Registry stalling =
        Reflection.newProxy(
            Registry.class,
            (proxy, method, arguments) -> {
              Object answer = method.invoke(registry, arguments);
              if (method.getName().equals("mayBeOutdated") && answer.equals(false)) {
                mesh.restoreControl(POLICY);
              }
              return answer;
            });
    Takeovers.announce(stalling, "a");
    assertThat(number("b")).isNotEqualTo(34);
  }

  @Test
  void refusesAnotherFormat() {
    assertThat(registry.compareAndSet(KEY, null, sample(2))).isTrue();
    assertThatThrownBy(() -> number("a"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("unknown format");
  }

  @Test
  void theLeaseRunsOutWithoutTheControlPlaneAndComesBackWithIt() {
    Policy policy = mesh.policy();
    long before = number("a");
    mesh.dropLeases();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> takeovers.number(Takeovers.slot("a"), policy))
                    .isInstanceOf(RefusedException.class));
    mesh.restoreLeases();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(RefusedException.class)
        .until(() -> number("a") == before);
  }

  @Test
  void aReservedNumberIsReadOnceAndAgainAfterAnAnnouncement() throws SQLException {
    AtomicInteger reads = new AtomicInteger();
    AtomicBoolean reserved = new AtomicBoolean(true);
    Takeovers reserving =
        Takeovers.of(
            Reflection.newProxy(
                Registry.class,
                (proxy, method, arguments) -> {
                  reads.addAndGet(method.getName().equals("get") ? 1 : 0);
                  return method.getName().equals("isReserved")
                      ? (Object) reserved.get()
                      : method.invoke(registry, arguments);
                }));
    Policy policy = mesh.policy();
    await()
        .during(Takeovers.WAIT)
        .atMost(Duration.ofMinutes(1))
        .until(() -> reserving.number(Takeovers.slot("a"), policy) == 0);
    assertThat(reads).hasValue(1);

    Takeovers.announce(registry, "a");
    reserved.set(false);
    assertThat(reserving.number(Takeovers.slot("a"), policy)).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewVersionAsksTheRootsOnlyWithASignOfARestore(boolean skipsVersions) {
    AtomicInteger reads = new AtomicInteger();
    AtomicLong restore = new AtomicLong();
    Takeovers reserving =
        Takeovers.of(
            Reflection.newProxy(
                Registry.class,
                (proxy, method, arguments) -> {
                  reads.addAndGet(method.getName().equals("get") ? 1 : 0);
                  return switch (method.getName()) {
                    case "isReserved" -> true;
                    case "lastRestore" -> OptionalLong.of(restore.get());
                    default -> method.invoke(registry, arguments);
                  };
                }));
    int slot = Takeovers.slot("a");
    assertThat(reserving.number(slot, mesh.policy())).isZero();
    Policy next = mesh.policy().rollBack(POLICY);
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> reserving.number(slot, next) == 0);
    assertThat(reads).hasValue(1);

    mesh.backUpControl();
    mesh.restoreControl(POLICY);
    restore.set(skipsVersions ? 0 : 1);
    Policy restored = (skipsVersions ? next.rollBack(POLICY) : next).rollBack(POLICY);
    await().atMost(Duration.ofMinutes(1)).until(() -> reserving.number(slot, restored) != 0);
  }

  private long number(String database) {
    return takeovers.number(Takeovers.slot(database), mesh.policy());
  }

  /** Each slot holds its own index. */
  private static byte[] sample(int version) {
    ByteBuffer sample = ByteBuffer.allocate(513).put((byte) version);
    LongStream.range(0, 64).forEach(sample::putLong);
    return sample.array();
  }
}
