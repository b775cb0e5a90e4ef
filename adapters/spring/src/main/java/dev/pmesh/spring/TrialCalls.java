package dev.pmesh.spring;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Kind;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/** Tells a trial of the HTTP calls that its stock clients make. */
final class TrialCalls {
  private final Trial trial;
  private final Map<String, String> services;
  private final Map<String, String> outside;

  TrialCalls(Trial trial, Settings settings) {
    this.trial = trial;
    this.services = byAddress(settings.services());
    this.outside = byAddress(settings.outside());
  }

  private static Map<String, String> byAddress(@Nullable Map<String, List<URI>> origins) {
    Map<String, String> names = new HashMap<>();
    if (origins != null) {
      origins.forEach((name, some) -> some.forEach(origin -> names.put(address(origin), name)));
    }
    return names;
  }

  private static String address(URI uri) {
    int usual = "https".equalsIgnoreCase(uri.getScheme()) ? 443 : 80;
    return "net:%s:%d"
        .formatted(
            String.valueOf(uri.getHost()).toLowerCase(Locale.ROOT),
            uri.getPort() < 0 ? usual : uri.getPort());
  }

  /** Adds the hint of a zone's label, unless the server is known to be outside. */
  void begin(Zone zone, URI uri, HttpHeaders headers) {
    if (!outside.containsKey(address(uri))) {
      headers.set(Trial.HEADER, trial.hint(zone.label()));
    }
  }

  /** A trial that answers has reported the request itself. */
  void end(Zone zone, URI uri, @Nullable String hint) {
    try (Scope scope = zone.bind()) {
      if (trial.readHinted(hint) != null) {
        return;
      }
      String address = address(uri);
      // A load balancer's client names the service as the host.
      String service = services.getOrDefault(address, String.valueOf(uri.getHost()));
      if (trial.policy().destination(service).kind() == Kind.SERVICE) {
        trial.sent(service);
      } else {
        String peer = outside.getOrDefault(address, address);
        trial.left(peer);
        trial.policy().source(peer).ifPresent(label -> trial.read(peer, label));
      }
    }
  }
}
