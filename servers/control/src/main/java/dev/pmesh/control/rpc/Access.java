package dev.pmesh.control.rpc;

import static dev.pmesh.protocol.tls.Role.ADMIN;
import static dev.pmesh.protocol.tls.Role.AUDITOR;
import static dev.pmesh.protocol.tls.Role.CONTROL;
import static dev.pmesh.protocol.tls.Role.OPERATOR;
import static dev.pmesh.protocol.tls.Role.OWNER;
import static dev.pmesh.protocol.tls.Role.SERVICE;
import static dev.pmesh.protocol.tls.Role.STORE;
import static dev.pmesh.protocol.tls.Role.TRIAL;
import static java.util.Map.entry;

import com.google.common.collect.Sets;
import dev.pmesh.protocol.internal.link.OnBehalf;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Which role may make which call. A call that is not listed is open to nobody. */
public final class Access implements ServerInterceptor {
  private static final Context.Key<Identity> CALLER = Context.key("caller");
  private static final Context.Key<SSLSession> SESSION = Context.key("session");
  private static final Set<Role> READERS = EnumSet.of(ADMIN, OWNER, AUDITOR, OPERATOR, CONTROL);

  /** A trial has no lease, and so reads the policy as people do. */
  private static final Set<Role> FOLLOWERS = Sets.union(READERS, Set.of(TRIAL));

  private static final Map<String, Set<Role>> ROLES =
      Map.ofEntries(
          entry("Leases/FromRoot", Set.of(CONTROL)),
          entry("Leases/FromWarden", Set.of(SERVICE)),
          entry(
              "Leases/Discover",
              EnumSet.of(SERVICE, TRIAL, ADMIN, OWNER, AUDITOR, OPERATOR, CONTROL)),
          entry("Registry/Call", EnumSet.of(SERVICE, ADMIN, OPERATOR, CONTROL)),
          entry("Witness/Compare", Set.of(STORE)),
          entry("Consensus/Probe", Set.of(CONTROL)),
          entry("Consensus/Raft", Set.of(CONTROL)),
          entry("Consensus/Seed", Set.of(CONTROL)),
          entry("Consensus/Leave", Set.of(CONTROL)),
          entry("Consensus/Admit", Set.of(CONTROL)),
          entry("Consensus/Submit", Set.of(CONTROL)),
          entry("Node/Describe", READERS),
          entry("Consents/Stamp", Set.of(ADMIN, SERVICE)),
          entry("Consents/Before", EnumSet.of(ADMIN, SERVICE, CONTROL)),
          entry("Consents/Change", Set.of(ADMIN, SERVICE)),
          entry("Consents/Fence", Set.of(ADMIN, SERVICE)),
          entry("Consents/Complete", Set.of(ADMIN)),
          entry("Consents/InForce", Set.of(ADMIN)),
          entry("Consents/Show", EnumSet.of(ADMIN, SERVICE, AUDITOR)),
          entry("Admin/Found", Set.of(ADMIN)),
          entry("Admin/Commit", Set.of(ADMIN)),
          entry("Admin/Shadow", Set.of(ADMIN)),
          entry("Admin/SetCellState", Set.of(ADMIN)),
          entry("Admin/Revoke", Set.of(ADMIN)),
          entry("Admin/AddRoots", Set.of(ADMIN)),
          entry("Admin/Upgrade", Set.of(ADMIN)),
          entry("Admin/Backup", Set.of(ADMIN)),
          entry("Admin/Approve", Set.of(OWNER)),
          entry("Admin/Waive", Set.of(OWNER)),
          entry("Admin/Copies", EnumSet.of(ADMIN, OWNER, AUDITOR, CONTROL)),
          entry("Admin/Observed", EnumSet.of(ADMIN, OWNER, AUDITOR, CONTROL)),
          entry("Admin/Fence", READERS),
          entry("Admin/GetPolicy", FOLLOWERS),
          entry("Admin/History", FOLLOWERS),
          entry("Admin/GetDirectory", FOLLOWERS),
          entry("Admin/Status", READERS));

  /** Who makes the call that this thread is handling. */
  public static Identity caller() {
    return Objects.requireNonNull(CALLER.get());
  }

  /** The key of the certificate on this thread's call, or zero if it handles none. */
  public static long certificate() throws SSLPeerUnverifiedException {
    SSLSession session = SESSION.get();
    return session == null
        ? 0
        : RevocationLists.key((X509Certificate) session.getPeerCertificates()[0]);
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    Identity peer = OnBehalf.caller(GrpcTls.peer(call), headers);
    String name = shortName(call.getMethodDescriptor());
    Set<Role> roles = ROLES.getOrDefault(name, Set.of());
    if (!roles.contains(peer.role())) {
      String why =
          "%s may not call %s, which is for the roles %s"
              .formatted(peer, name, roles.stream().map(Role::unit).toList());
      call.close(Status.PERMISSION_DENIED.withDescription(why), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return Contexts.interceptCall(
        Context.current()
            .withValues(
                CALLER, peer, SESSION, call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)),
        call,
        headers,
        next);
  }

  private static String shortName(MethodDescriptor<?, ?> method) {
    String full = method.getFullMethodName();
    return full.substring(full.lastIndexOf('.') + 1);
  }
}
