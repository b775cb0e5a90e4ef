package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RevokeProgress;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class RevokedNodeTest extends Restores {
  @Test
  void aRevocationWaitsForANodeThatIsAwayAndThenOutlastsItsRestart() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      Credentials stolen = plane.credentials(Role.ADMIN, "eve");
      Revocations added = RevocationLists.of(stolen.certificate());
      Future<?> done = revokeUntilOnlyC2IsAwaited(plane, stolen);
      plane.admin.revoke(added, Set.of("c2"), step -> {});

      plane.start("c2");
      done.get();
      plane.roots.forEach(root -> plane.node(root).kill());
      plane.start("c2");
      assertThat(plane.status("c2").getReachable()).isTrue();
      AdminClient thief =
          plane.own(new AdminClient(stolen, List.of(plane.address("c2")), Duration.ofSeconds(5)));
      // A timeout is no refusal, so the thief asks again after one.
      await()
          .atMost(Plane.LONG)
          .pollDelay(Duration.ZERO)
          .until(
              () -> {
                Throwable failure = catchThrowable(thief::describe);
                assertThat(failure).isInstanceOf(StatusRuntimeException.class);
                return Throwables.getCausalChain(failure).stream()
                    .anyMatch(SSLException.class::isInstance);
              });
    }
  }

  @Test
  void aRevocationIsFencedThoughALaterVersionIsNot() throws Exception {
    try (Plane plane = new Plane(dir, 3, FenceFaults.SHORT_TERM, FenceFaults.ENDLESS)) {
      plane.admin.apply(Policies.LOOSE);
      Child sender = FenceFaults.senderWithReserve(plane);
      Future<?> done = revokeUntilOnlyC2IsAwaited(plane, plane.credentials(Role.ADMIN, "eve"));
      sender.pause();
      plane.admin.commit(Policies.TIGHT);
      plane.start("c2");
      done.get();
      assertThat(plane.admin.status().getFenced()).isLessThan(2);
    }
  }

  @Test
  void anAdminDoesNotBelieveANodeThatMostOthersHaveRevoked() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      Credentials stolen = plane.credentials(Role.CONTROL, "taken");
      String address = "127.0.0.1:" + Ports.free();
      plane.startAlone("taken", address);
      Credentials admin = plane.credentials(Role.ADMIN, "admin");
      AdminClient atStolen = plane.own(new AdminClient(admin, List.of(address), Plane.LONG));
      atStolen.found();
      assertThat(atStolen.version()).isZero();
      plane.admin.revoke(RevocationLists.of(stolen.certificate()), Set.of(), step -> {});

      List<String> given = List.of(address, plane.address("c1"), plane.address("c2"));
      assertThat(plane.own(new AdminClient(admin, given, Plane.LONG)).version()).isOne();
      assertThat(Revoked.has(RevocationLists.key(stolen.certificate()))).isTrue();
    }
  }

  private static Future<?> revokeUntilOnlyC2IsAwaited(Plane plane, Credentials stolen) {
    Revocations added = RevocationLists.of(stolen.certificate());
    plane.node("c2").kill();
    var awaited = new LinkedBlockingQueue<RevokeProgress>();
    var done = CompletableFuture.runAsync(() -> plane.admin.revoke(added, Set.of(), awaited::add));
    await()
        .atMost(Plane.LONG)
        .until(
            () ->
                done.isDone()
                    || awaited.stream()
                        .anyMatch(
                            step ->
                                step.getFence().getFenced()
                                    && step.getStoresList().equals(List.of("c2"))));
    assertThat(done).isNotDone();
    return done;
  }
}
