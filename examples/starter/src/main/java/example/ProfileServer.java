package example;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.grpc.MeshGrpc;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;

/** Serves members' faiths on the loopback port given as its argument. */
public final class ProfileServer extends ProfilesGrpc.ProfilesImplBase {
  private static final Map<String, String> FAITHS = Map.of("ann", "quaker");

  private final Enforcer enforcer;

  ProfileServer(Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  @Override
  public void faith(Member member, StreamObserver<Answer> reply) {
    // A guarded table or topic labels what is read from it. A map of your own cannot.
    Zone.current().join(enforcer.label("religion"), "the map of faiths");
    reply.onNext(Answer.newBuilder().setText(FAITHS.getOrDefault(member.getName(), "")).build());
    reply.onCompleted();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Enforcer enforcer = Enforcer.fromEnvironment();
    // Closing hands the lease back, so that the next policy change need not wait for it.
    Runtime.getRuntime().addShutdownHook(new Thread(enforcer::close));

    var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]));
    Server server =
        MeshGrpc.server(enforcer, address).addService(new ProfileServer(enforcer)).build().start();
    System.out.println("listening on 127.0.0.1:" + server.getPort());
    server.awaitTermination();
  }
}
