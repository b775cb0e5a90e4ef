package dev.pmesh.audit;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Map;
import java.util.Set;

/** Who may call what. Control nodes read on behalf of an auditor who uses the console. */
final class Access implements ServerInterceptor {
  static final Context.Key<Identity> CALLER = Context.key("caller");
  static final Context.Key<Boolean> AS_IT_IS = Context.keyWithDefault("as it is", false);

  private record Rule(String action, Set<Role> roles) {
    Status judge(Identity caller) {
      return roles.contains(caller.role())
          ? Status.OK
          : Status.PERMISSION_DENIED.withDescription(caller + " may not " + action);
    }
  }

  private static final Rule WRITE =
      new Rule("write the audit", Set.of(Role.SERVICE, Role.TRIAL, Role.ADMIN, Role.CONTROL));
  private static final Rule REPAIR = new Rule("copy the audit", Set.of(Role.CONTROL));
  private static final Rule READ =
      new Rule("read audit records, which takes an auditor", Set.of(Role.AUDITOR, Role.CONTROL));

  /** Counts name no request or member, and whoever judges a change needs to replay them. */
  private static final Rule COUNT =
      new Rule("read flow counts", Set.of(Role.AUDITOR, Role.ADMIN, Role.OWNER, Role.CONTROL));

  private static final Map<MethodDescriptor<?, ?>, Rule> RULES =
      Map.of(
          AuditGrpc.getAppendMethod(),
          WRITE,
          AuditGrpc.getListHeldMethod(),
          REPAIR,
          AuditGrpc.getFetchMethod(),
          REPAIR,
          AuditGrpc.getFindMethod(),
          READ,
          AuditGrpc.getSearchMethod(),
          READ,
          AuditGrpc.getFlowsMethod(),
          COUNT,
          AuditGrpc.getLastReportsMethod(),
          COUNT);

  /** For batches that come as frames, which pass no interceptor. */
  static void requireWriter(Identity caller) {
    Status verdict = WRITE.judge(caller);
    if (!verdict.isOk()) {
      throw verdict.asRuntimeException();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Identity caller = GrpcTls.peer(call);
    Rule rule = RULES.getOrDefault(call.getMethodDescriptor(), new Rule("do this", Set.of()));
    Status verdict = rule.judge(caller);
    if (!verdict.isOk()) {
      call.close(verdict, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Context context =
        Context.current()
            .withValues(CALLER, caller, AS_IT_IS, headers.containsKey(AuditReader.AS_IT_IS));
    return Contexts.interceptCall(context, call, headers, next);
  }
}
