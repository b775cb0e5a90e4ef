package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.local.Ports;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RevokedNodeTest extends Restores {
  @Test
  void anAdminDoesNotBelieveANodeThatMostOthersHaveRevoked() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.LOOSE);
      Credentials stolen = plane.credentials(Role.CONTROL, "taken");
      String address = "127.0.0.1:" + Ports.free();
      plane.launch(
          "taken",
          ControlMain.class,
          List.of(
              "--name",
              "taken",
              "--dir",
              plane.folder("taken").toString(),
              "--roots",
              "taken=" + address,
              "--credentials",
              stolen.dir().toString()));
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
