package dev.pmesh.control.rpc;

import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.internal.link.FormatsHeader;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.NodeGrpc;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Refuses the calls of services, stores and control nodes that cannot read a format in use.
 * People's commands pass, and so does the question how a node is.
 */
public final class FormatCheck implements ServerInterceptor {
  private static final Set<Role> PROCESSES = EnumSet.of(Role.SERVICE, Role.STORE, Role.CONTROL);
  private static final Context.Key<FormatsRead> CALLER =
      Context.keyWithDefault("formats", FormatsRead.BASELINE);

  private final Supplier<Formats> inUse;

  public FormatCheck(Supplier<Formats> inUse) {
    this.inUse = inUse;
  }

  /** What the maker of this thread's call reads. */
  public static FormatsRead caller() {
    return CALLER.get();
  }

  static Status refusal(String why) {
    return Status.FAILED_PRECONDITION.withDescription(why);
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    FormatsRead told = FormatsHeader.told(headers);
    // A node runs only on formats that it reads itself.
    if (!told.equals(FormatsRead.THIS_BUILD)) {
      Role role = GrpcTls.peer(call).role();
      Optional<String> why = told.refusal(role, inUse.get());
      if (why.isPresent()
          && PROCESSES.contains(role)
          && !NodeGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
        call.close(refusal(why.get()), new Metadata());
        return new ServerCall.Listener<>() {};
      }
    }
    return Contexts.interceptCall(Context.current().withValue(CALLER, told), call, headers, next);
  }
}
