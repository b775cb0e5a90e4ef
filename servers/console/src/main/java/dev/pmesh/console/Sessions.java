package dev.pmesh.console;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.collect.ImmutableMap;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Identity;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;

/**
 * Turns a certificate into a ticket, and that, once, into a browser's session. The page sends its
 * token in a header: a cookie would also go to every other port of the host.
 */
final class Sessions {
  static final Duration LIFE = Duration.ofHours(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Any revocation signs everybody out, as it may be of the certificate that got this. */
  private record Pass(Identity holder, Instant certifiedUntil, int revocations) {
    boolean stands() {
      return revocations == Revoked.count() && Instant.now().isBefore(certifiedUntil);
    }
  }

  private final Cache<String, Pass> tickets;
  private final Cache<String, Pass> sessions;

  Sessions(Ticker clock) {
    tickets = cache(clock, LoginLinks.LIFE);
    sessions = cache(clock, LIFE);
  }

  private static Cache<String, Pass> cache(Ticker clock, Duration life) {
    return Caffeine.newBuilder().ticker(clock).expireAfterWrite(life).maximumSize(10_000).build();
  }

  void addTo(Router router) {
    router.add(
        "POST " + LoginLinks.PATH,
        Audience.KEY_HOLDERS,
        exchange ->
            exchange.json(Map.of("ticket", ticket(exchange.caller(), exchange.certifiedUntil()))));
    router.add(
        "POST /api/v1/session",
        Audience.ANYONE,
        exchange -> exchange.json(Map.of("token", redeem(exchange.bearerToken().orElse("")))));
    router.add(
        "GET /api/v1/session",
        Audience.STAFF,
        exchange -> {
          Identity caller = exchange.caller();
          exchange.json(ImmutableMap.of("role", caller.role().unit(), "name", caller.name()));
        });
    router.add(
        "DELETE /api/v1/session",
        Audience.ANYONE,
        exchange -> {
          exchange.bearerToken().ifPresent(sessions::invalidate);
          exchange.json(Map.of());
        });
  }

  String ticket(Identity identity, Instant certifiedUntil) {
    return issue(tickets, new Pass(identity, certifiedUntil, Revoked.count()));
  }

  String redeem(String ticket) {
    Pass pass = tickets.asMap().remove(ticket);
    if (pass == null || !pass.stands()) {
      throw new HttpProblem(401, "this link was used already or has expired");
    }
    return issue(sessions, pass);
  }

  Optional<Identity> holder(Exchange exchange) {
    return exchange.bearerToken().flatMap(this::holder);
  }

  Optional<Identity> holder(String token) {
    return Optional.ofNullable(sessions.getIfPresent(token)).filter(Pass::stands).map(Pass::holder);
  }

  private static String issue(Cache<String, Pass> cache, Pass pass) {
    byte[] secret = new byte[24];
    RANDOM.nextBytes(secret);
    String token = Base64.getUrlEncoder().encodeToString(secret);
    cache.put(token, pass);
    return token;
  }
}
