package dev.pmesh.control.rpc;

import com.google.common.cache.CacheBuilder;
import dev.pmesh.protocol.internal.link.NearingEnd;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.wire.Expiring;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The credentials that expire soon, as far as one node hears. */
public final class Expiries implements ServerInterceptor {
  private static final int KEPT = 10_000;
  private static final int LISTED = 100;

  private final Credentials own;
  private final Set<Expiring> told =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(KEPT)
              .expireAfterWrite(NearingEnd.PERIOD.multipliedBy(2))
              .<Expiring, Boolean>build()
              .asMap());

  public Expiries(Credentials own) {
    this.own = own;
  }

  /** The soonest first. */
  public List<Expiring> list() {
    var mine = own.nearingEnd().map(end -> expiring(own.identity(), end.toEpochMilli()));
    return Stream.concat(mine.stream(), told.stream())
        .distinct()
        .sorted(Comparator.comparingLong(Expiring::getAtMillis))
        .limit(LISTED)
        .toList();
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    NearingEnd.told(headers).ifPresent(at -> told.add(expiring(GrpcTls.peer(call), at)));
    return next.startCall(call, headers);
  }

  private static Expiring expiring(Identity holder, long atMillis) {
    return Expiring.newBuilder()
        .setRole(holder.role().unit())
        .setName(holder.name())
        .setAtMillis(atMillis)
        .build();
  }
}
