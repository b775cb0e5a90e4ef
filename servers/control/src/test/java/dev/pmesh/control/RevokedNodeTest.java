package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.Ports;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RevokedNodeTest extends Restores {
  @Test
  void aNodeThatWasAwayDoesNotAnswerARevokedCertificate() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      Credentials stolen = plane.credentials(Role.ADMIN, "eve");
      plane.node("c2").kill();
      plane.admin.revoke(RevocationLists.of(stolen.certificate()), Set.of(), step -> {});
      List.of("c0", "c1").forEach(root -> plane.node(root).kill());
      plane.start("c2");
      assertThat(plane.status("c2").getReachable()).isTrue();

      AdminClient thief =
          plane.own(new AdminClient(stolen, List.of(plane.address("c2")), Plane.LONG));
      ExpectedFailure.of(
          "revoked-key-still-works",
          () -> assertThatThrownBy(thief::describe).isInstanceOf(StatusRuntimeException.class));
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
      assertThat(plane.own(new AdminClient(admin, List.of(address), Plane.LONG)).version())
          .isZero();
      plane.admin.revoke(RevocationLists.of(stolen.certificate()), Set.of(), step -> {});

      List<String> given = List.of(address, plane.address("c1"), plane.address("c2"));
      assertThat(plane.own(new AdminClient(admin, given, Plane.LONG)).version()).isOne();
      assertThat(Revoked.has(RevocationLists.key(stolen.certificate()))).isTrue();
    }
  }
}
