package example;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.grpc.MeshGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.List;

/** Asks the profile service, whose addresses are its arguments, for a member's faith. */
public final class Ask {
  public static void main(String[] args) {
    try (Enforcer enforcer = Enforcer.fromEnvironment()) {
      ManagedChannel profiles = MeshGrpc.channel(enforcer, "profiles", List.of(args));
      try (Scope request = enforcer.enter("home-page")) {
        Member ann = Member.newBuilder().setName("ann").build();
        System.out.println("ann: " + ProfilesGrpc.newBlockingStub(profiles).faith(ann).getText());
      } catch (StatusRuntimeException e) {
        if (!(MeshGrpc.outcome(e).orElse(null) instanceof BlockedException blocked)) {
          throw e;
        }
        System.out.println("blocked: " + blocked.auditId());
      } finally {
        profiles.shutdown();
      }
    }
  }
}
