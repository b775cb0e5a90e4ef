package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.RequestSources;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.springframework.core.Ordered;
import org.springframework.http.HttpHeaders;
import org.springframework.http.server.reactive.ServerHttpRequest;
import org.springframework.web.server.ServerWebExchange;
import org.springframework.web.server.WebFilter;
import org.springframework.web.server.WebFilterChain;
import reactor.core.publisher.Mono;

/**
 * Runs a WebFlux request of an instance on trial in a zone. A gateway passes headers on in both
 * directions, so it tells its backends' trials the request's label, and learns that of their reply.
 */
final class TrialWebFilter implements WebFilter, Ordered {
  private final Enforcer enforcer;
  private final Trial trial;
  private final @Nullable String edge;
  private final PerVersion<RequestSources, RuntimeException> sources =
      new PerVersion<>() {
        @Override
        protected RequestSources lookUp(Policy policy) {
          return new RequestSources(policy, enforcer.service());
        }
      };

  TrialWebFilter(Enforcer enforcer, @Nullable String edge) {
    this.enforcer = enforcer;
    this.trial = enforcer.trial().orElseThrow();
    this.edge = edge;
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public Mono<Void> filter(ServerWebExchange exchange, WebFilterChain chain) {
    return Mono.fromDirect(
        (Subscriber<? super Void> server) -> {
          Zone zone = enforcer.boundary().open(Label.PUBLIC, "a request");
          try (Scope scope = zone.bind()) {
            boolean hinted = admit(exchange.getRequest());
            exchange
                .getResponse()
                .beforeCommit(() -> Mono.fromRunnable(() -> reply(exchange, zone, hinted)));
            ServerWebExchange passedOn =
                exchange
                    .mutate()
                    .request(request -> request.header(Trial.HEADER, trial.hint(zone.label())))
                    .build();
            Mono.defer(() -> chain.filter(passedOn))
                .doFinally(signal -> zone.end())
                .subscribe(server);
          }
        });
  }

  /** Says whether the caller is a trial too. A body is not read, so it may have any field. */
  private boolean admit(ServerHttpRequest request) {
    boolean hinted = trial.readHinted(request.getHeaders().getFirst(Trial.HEADER)) != null;
    String method = request.getMethod().name();
    Set<String> words = new HashSet<>();
    RequestSources.words(String.valueOf(request.getURI().getQuery()), words);
    boolean hasBody =
        request.getHeaders().getContentLength() > 0
            || request.getHeaders().getFirst(HttpHeaders.TRANSFER_ENCODING) != null;
    boolean listed = false;
    for (var source : sources.under(trial.policy()).at(request.getURI().getPath())) {
      listed |= source.lists(method);
      if (source.isFor(method) && (hasBody || source.isIn(words))) {
        enforcer.enter(source.route()).close();
      }
    }
    if (!hinted && edge != null) {
      trial.read(edge);
      if (!listed) {
        trial.untraced(edge, RequestSources.UNLISTED);
      }
    }
    return hinted;
  }

  private void reply(ServerWebExchange exchange, Zone zone, boolean hinted) {
    HttpHeaders headers = exchange.getResponse().getHeaders();
    try (Scope scope = zone.bind()) {
      String unused = trial.readHinted(headers.getFirst(Trial.HEADER));
      if (hinted) {
        headers.set(Trial.HEADER, trial.hint(zone.label()));
        return;
      }
      headers.remove(Trial.HEADER);
      InetSocketAddress local = exchange.getRequest().getLocalAddress();
      if (edge != null) {
        trial.left(edge);
      } else if (local != null && !Label.PUBLIC.covers(zone.label())) {
        trial.left("port:" + local.getPort());
      }
    }
  }
}
