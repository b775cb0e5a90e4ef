package dev.pmesh.control.rpc;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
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
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The credentials that expire soon, as far as one node hears. */
public final class Expiries implements ServerInterceptor {
  private static final int KEPT = 10_000;
  private static final int LISTED = 100;

  /**
   * A holder whose credentials have expired, and who has not said so for this long, has new ones.
   */
  private static final Duration EXPIRED_KEPT = NearingEnd.URGENT_PERIOD.multipliedBy(5);

  private final Credentials own;
  private final Ticker ticker;
  private final Map<Expiring, Stopwatch> told =
      CacheBuilder.newBuilder()
          .maximumSize(KEPT)
          .expireAfterWrite(NearingEnd.PERIOD.multipliedBy(2))
          .<Expiring, Stopwatch>build()
          .asMap();

  public Expiries(Credentials own) {
    this(own, Ticker.systemTicker());
  }

  Expiries(Credentials own, Ticker ticker) {
    this.own = own;
    this.ticker = ticker;
  }

  /** The soonest first. */
  public List<Expiring> list() {
    var mine = own.nearingEnd().map(end -> expiring(own.identity(), end.toEpochMilli()));
    told.entrySet()
        .removeIf(
            entry ->
                entry.getKey().getAtMillis() < System.currentTimeMillis()
                    && entry.getValue().elapsed().compareTo(EXPIRED_KEPT) > 0);
    return Stream.concat(mine.stream(), told.keySet().stream())
        .distinct()
        .sorted(Comparator.comparingLong(Expiring::getAtMillis))
        .limit(LISTED)
        .toList();
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    NearingEnd.told(headers).ifPresent(at -> hear(GrpcTls.peer(call), at));
    return next.startCall(call, headers);
  }

  void hear(Identity holder, long atMillis) {
    told.put(expiring(holder, atMillis), Stopwatch.createStarted(ticker));
  }

  private static Expiring expiring(Identity holder, long atMillis) {
    return Expiring.newBuilder()
        .setRole(holder.role().unit())
        .setName(holder.name())
        .setAtMillis(atMillis)
        .build();
  }
}
