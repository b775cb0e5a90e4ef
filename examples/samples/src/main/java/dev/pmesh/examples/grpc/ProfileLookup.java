package dev.pmesh.examples.grpc;

import com.google.protobuf.StringValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.grpc.MeshGrpc;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** A profile service over gRPC, and a caller that does without the answer if it may not have it. */
public final class ProfileLookup {
  // A generated service and stub would stand in for this descriptor.
  private static final Marshaller<StringValue> TEXT =
      ProtoUtils.marshaller(StringValue.getDefaultInstance());
  private static final MethodDescriptor<StringValue, StringValue> FAITH =
      MethodDescriptor.newBuilder(TEXT, TEXT)
          .setType(MethodType.UNARY)
          .setFullMethodName("Profiles/Faith")
          .build();

  private ProfileLookup() {}

  /** Starts the service. The enforcer is that of {@code profiles}. */
  public static Server serve(Enforcer enforcer, InetSocketAddress address) throws IOException {
    ServerCallHandler<StringValue, StringValue> faith =
        ServerCalls.asyncUnaryCall(
            (member, reply) -> {
              // A guarded database or consumer would raise the zone by itself.
              Zone.current().join(enforcer.label("religion"), "profile store");
              reply.onNext(StringValue.of("quaker"));
              reply.onCompleted();
            });
    ServerServiceDefinition profiles =
        ServerServiceDefinition.builder("Profiles").addMethod(FAITH, faith).build();
    return MeshGrpc.server(enforcer, address).addService(profiles).build().start();
  }

  /** Asks for a member's faith. The result is empty if the policy keeps it from this service. */
  public static Optional<String> faithOf(String member, Enforcer enforcer, List<String> addresses) {
    ManagedChannel channel = MeshGrpc.channel(enforcer, "profiles", addresses);
    try (Scope request = enforcer.enter("home-page")) {
      StringValue reply =
          ClientCalls.blockingUnaryCall(
              channel, FAITH, CallOptions.DEFAULT, StringValue.of(member));
      return Optional.of(reply.getValue());
    } catch (StatusRuntimeException e) {
      if (MeshGrpc.outcome(e).orElse(null) instanceof BlockedException) {
        return Optional.empty();
      }
      throw e;
    } finally {
      channel.shutdown();
    }
  }
}
