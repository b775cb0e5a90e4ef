import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.grpc.MeshGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.Scanner;

/** The matcher or ads. Takes a port, and prints each score that it gets with its categories. */
public final class Receiver {
  private static final class Text implements MethodDescriptor.Marshaller<String> {
    @Override
    public InputStream stream(String text) {
      return new ByteArrayInputStream(text.getBytes(UTF_8));
    }

    @Override
    public String parse(InputStream bytes) {
      return new Scanner(bytes, UTF_8).nextLine();
    }
  }

  public static void main(String[] args) throws Exception {
    Enforcer enforcer = Enforcer.fromEnvironment();
    Runtime.getRuntime().addShutdownHook(new Thread(enforcer::close));
    MethodDescriptor<String, String> method =
        MethodDescriptor.newBuilder(new Text(), new Text())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Scores/Take")
            .build();
    ServerCalls.UnaryMethod<String, String> take =
        (score, reply) -> {
          System.out.println(
              score + " " + enforcer.gate().policy().categories(Zone.current().label()));
          reply.onNext("thanks");
          reply.onCompleted();
        };
    Server server =
        MeshGrpc.server(enforcer, new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])))
            .addService(
                ServerServiceDefinition.builder("Scores")
                    .addMethod(method, ServerCalls.asyncUnaryCall(take))
                    .build())
            .build()
            .start();
    System.out.println("ready");
    server.awaitTermination();
  }
}
