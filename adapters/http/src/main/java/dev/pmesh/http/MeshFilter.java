package dev.pmesh.http;

import com.google.common.base.Preconditions;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HttpHeaders;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.Accepted;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Transports;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletConnection;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A servlet filter that checks each request against this service, runs the rest of the chain in the
 * request's zone, and checks the response against the caller. Callers are known by their client
 * certificates. It must come first in the chain, for every kind of dispatch. It starts only on
 * Tomcat.
 *
 * <p>A blocked caller gets 403 with an audit id in {@code Pmesh-Blocked}, and a refused one gets
 * 503 with the reason in {@code Pmesh-Refused}.
 */
public final class MeshFilter extends HttpFilter {
  private static final Logger log = LoggerFactory.getLogger(MeshFilter.class);
  private static final String CERTIFICATES = "jakarta.servlet.request.X509Certificate";

  private final transient Enforcer enforcer;
  private final transient @Nullable Link anonymous;
  private final transient InputLabels input;

  private final AtomicBoolean warned = new AtomicBoolean();
  private transient volatile ErrorPage.Finder errorPages = ErrorPage.Finder.NONE;
  private transient volatile Runnable leave = () -> {};

  /** By connection, since Tomcat parses the certificates anew for each request that asks. */
  private final transient Cache<String, Verified> callers =
      CacheBuilder.newBuilder().maximumSize(4096).expireAfterWrite(Duration.ofMinutes(1)).build();

  /** A filter that turns away callers without a certificate of the mesh. */
  public MeshFilter(Enforcer enforcer) {
    this(enforcer, null);
  }

  private MeshFilter(Enforcer enforcer, @Nullable Link anonymous) {
    this.enforcer = enforcer;
    this.anonymous = anonymous;
    this.input = new InputLabels(enforcer);
    LockedAttributes.mayBeFor(enforcer.credentials());
  }

  /**
   * A filter for a service that faces the public. Callers without a certificate count as one plain
   * peer, whose name must be both a source and a sink of the policy. They reach only the paths that
   * have a source.
   */
  public static MeshFilter atEdge(Enforcer enforcer, String publicName) {
    return new MeshFilter(enforcer, enforcer.boundary().publicLink(publicName));
  }

  /** Puts the filter in front of everything else in an application that is starting. */
  public void register(ServletContext context) {
    FilterRegistration.Dynamic registration = context.addFilter("pmesh", this);
    registration.setAsyncSupported(true);
    registration.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), false, "/*");
  }

  @Override
  public void init() {
    Filters.requireTomcat(getServletContext());
    errorPages = TomcatErrorPages.of(getServletContext());
    leave = Accepted.filterServlets();
    Filters.add(getServletContext(), this, enforcer);
  }

  @Override
  public void destroy() {
    leave.run();
    Filters.remove(this);
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Reply reply = Reply.to(request);
    if (reply == null) {
      begin(request, response, chain);
    } else if (request.getDispatcherType() == DispatcherType.ASYNC) {
      serve(
          request,
          response,
          reply,
          (dispatched, itsResponse) -> {
            input.dispatched(request, reply.caller(), reply.zone());
            chain.doFilter(dispatched, itsResponse);
          });
    } else if (isAppendedErrorPage(request, response)) {
      reply.abandon();
    } else if (request.getDispatcherType() != DispatcherType.ERROR
        || ErrorPage.isShownBy(request)) {
      // A forward, an include or the filter's own dispatch to an error page.
      input.dispatched(request, reply.caller(), reply.zone());
      chain.doFilter(request, response);
      if (request.getDispatcherType() != DispatcherType.INCLUDE && !goesOn(request)) {
        // After a forward, Tomcat closes its own response and passes the wrappers by.
        finish(request, reply);
      }
    } else if (!reply.committed()) {
      // The container's own dispatch to an error page, as after an asynchronous timeout.
      guardAndServe(request, reply.container(), reply, chain);
    }
  }

  /**
   * For a framework that routes an admitted request anew by itself: gives it the sources of the
   * path and query that it now shows.
   *
   * @throws FlowException if the service may not have them
   */
  public void rerouted(HttpServletRequest request) {
    Reply reply = Reply.to(request);
    Preconditions.checkArgument(reply != null, "the filter has not admitted this request");
    input.dispatched(request, reply.caller(), reply.zone());
  }

  /** Tomcat includes its error page in a response that has begun, past the check and the frames. */
  private static boolean isAppendedErrorPage(
      HttpServletRequest request, HttpServletResponse response) {
    return request.getDispatcherType() == DispatcherType.INCLUDE
        && request.getAttribute(RequestDispatcher.ERROR_STATUS_CODE) != null
        && !(response instanceof GuardedResponse)
        && !(response instanceof ServletResponseWrapper wrapper
            && wrapper.isWrapperFor(GuardedResponse.class));
  }

  /** The outcome of a request's check, which is made once. */
  record Admission(
      Link caller,
      MeshHeaders headers,
      Zone zone,
      boolean framed,
      @Nullable FlowException denial) {}

  /** Checks a request. Null if its caller is unknown, or is not the one that it comes from. */
  @Nullable Admission admit(HttpServletRequest request) {
    return admit(RequestInput.withUnreadBody(request));
  }

  private @Nullable Admission admit(RequestInput sent) {
    HttpServletRequest request = sent.request();
    if (request.getAttribute(Admission.class.getName()) instanceof Admission earlier) {
      return earlier.denial() == null ? atPresentPath(earlier, request) : earlier;
    }
    Link known = caller(request);
    if (known == null || (known.plain() && isFromAnEnforcer(request))) {
      Agent.serveArrivalIn(null);
      return null;
    }
    Link caller = known.sending(name -> Collections.list(request.getHeaders(name)));
    MeshHeaders headers =
        new MeshHeaders(
            caller.name(), enforcer.service(), request.getMethod(), request.getRequestURI());
    Zone zone = enforcer.boundary().open(Label.PUBLIC, caller.name());
    caller.awaitsReplyOf(zone);
    String frames = caller.plain() ? null : request.getHeader(MeshHeaders.FRAMES);
    // The audit gets the method only. A path may hold data.
    Denial received =
        caller
            .receive(
                zone,
                request.getMethod(),
                () ->
                    headers.open(
                        Direction.REQUEST,
                        Collections.list(request.getHeaders(MeshHeaders.LABEL)),
                        frames))
            .denial();
    FlowException denial =
        received == null ? input.admit(sent, caller, zone, known == anonymous) : received.await();
    Agent.serveArrivalIn(denial == null ? zone : null);
    Admission admission = new Admission(caller, headers, zone, frames != null, denial);
    request.setAttribute(Admission.class.getName(), admission);
    return admission;
  }

  /** A valve may have rewritten the path since the request's check. */
  private Admission atPresentPath(Admission earlier, HttpServletRequest request) {
    FlowException denial =
        input.admit(RequestInput.withUnreadBody(request), earlier.caller(), earlier.zone(), false);
    return denial == null
        ? earlier
        : new Admission(
            earlier.caller(), earlier.headers(), earlier.zone(), earlier.framed(), denial);
  }

  /** Checks a request. Null if it may not go on, and then it has had its answer. */
  @Nullable Admission admitOrAnswer(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    return admitOrAnswer(RequestInput.withUnreadBody(request), response);
  }

  private @Nullable Admission admitOrAnswer(RequestInput sent, HttpServletResponse response)
      throws IOException {
    HttpServletRequest request = sent.request();
    Admission admission = admit(sent);
    if (admission == null) {
      turnAway(request, response);
      return null;
    }
    FlowException denial = admission.denial();
    if (denial != null) {
      replyTo(admission, response).stop(denial);
      return null;
    }
    return admission;
  }

  private boolean isFromAnEnforcer(HttpServletRequest request) {
    return request.getHeader(MeshHeaders.CLIENT) != null
        || request.getHeader(MeshHeaders.LABEL) != null
        // A plain peer with a certificate has the label of what it was sent, and may pass this on.
        || (Strings.nullToEmpty(request.getHeader(HttpHeaders.USER_AGENT))
                .contains(MeshHeaders.PRODUCT)
            && certificates(request) == null);
  }

  /** An enforcer would block a bare 401 for its missing label, though nothing is forbidden. */
  private void turnAway(HttpServletRequest request, HttpServletResponse response) {
    if (!isFromAnEnforcer(request)) {
      response.setStatus(HttpServletResponse.SC_UNAUTHORIZED);
    } else if (caller(request) == null && certificates(request) != null) {
      // Its authority may have been replaced, and only a handshake shows the new certificate.
      TomcatConnections.close(request);
    } else {
      RefusedException refused = Link.proxyRefusal(enforcer.boundary());
      if (!warned.getAndSet(true)) {
        log.warn("A request was {}", refused.getMessage());
      }
      response.setStatus(MeshHeaders.statusOf(refused));
      response.setHeader(MeshHeaders.headerOf(refused), Link.token(refused));
    }
  }

  private Reply replyTo(Admission admission, HttpServletResponse response) {
    return new Reply(
        response, admission.caller(), admission.zone(), admission.headers(), errorPages);
  }

  private void begin(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException {
    RequestInput sent = RequestInput.of(request);
    Admission admission = admitOrAnswer(sent, response);
    if (admission == null) {
      return;
    }
    Reply reply = replyTo(admission, response);
    if (admission.framed()) {
      reply.expectFrames(request);
    }
    request.setAttribute(Reply.class.getName(), reply);
    guardAndServe(sent.request(), response, reply, chain);
  }

  private static void guardAndServe(
      HttpServletRequest request, HttpServletResponse response, Reply reply, FilterChain chain)
      throws IOException {
    GuardedResponse guarded = new GuardedResponse(response, reply);
    serve(new GuardedRequest(request, guarded, reply), guarded, reply, chain);
  }

  private static void serve(
      HttpServletRequest request, HttpServletResponse response, Reply reply, FilterChain chain)
      throws IOException {
    reply.suspension().enterDispatch();
    try (Scope scope = reply.zone().bind()) {
      try {
        if (!reply.broken() && !reply.awaitsErrorPage()) {
          chain.doFilter(request, response);
        }
        if (!goesOn(request)) {
          finish(request, reply);
        }
      } catch (IOException | ServletException | RuntimeException | Error e) {
        failed(request, reply, e);
        if (!goesOn(request)) {
          finish(request, reply);
        } else if (reply.suspension().waits()) {
          request.getAsyncContext().complete();
        }
      }
    } finally {
      reply.suspension().leaveDispatch();
    }
    if (!goesOn(request)) {
      reply.zone().end();
    }
    if (reply.broken() && !goesOn(request)) {
      throw new CutShort();
    }
  }

  /** Makes the container close the connection. */
  static final class CutShort extends IOException {
    CutShort() {
      super("the response was cut short, so its connection must be closed");
    }
  }

  /** Whether the response outlasts this dispatch. An error page ends an asynchronous one too. */
  private static boolean goesOn(HttpServletRequest request) {
    return request.isAsyncStarted() && request.getDispatcherType() != DispatcherType.ERROR;
  }

  private static void finish(HttpServletRequest request, Reply reply) throws IOException {
    ErrorPage page = reply.takeErrorPage();
    if (page != null) {
      try {
        page.show(request, new GuardedResponse(reply.container(), reply));
      } catch (IOException | ServletException | RuntimeException | Error e) {
        failed(request, reply, e);
      }
    }
    reply.finish();
  }

  /** The container would show the failure to the caller unchecked, and log it in no zone. */
  private static void failed(HttpServletRequest request, Reply reply, Throwable failure)
      throws IOException {
    if (FlowException.behind(failure) == null) {
      log.error("A {} request failed", request.getMethod(), failure);
    }
    reply.fail(failure);
  }

  /** Who a connection is from, as long as no further certificate is revoked. */
  private record Verified(@Nullable Link peer, int revocations) {}

  private @Nullable Link caller(HttpServletRequest request) {
    ServletConnection connection = request.getServletConnection();
    Verified caller = callers.getIfPresent(connection.getConnectionId());
    int revocations = Transports.revocations();
    if (caller == null || caller.revocations != revocations) {
      X509Certificate[] chain = certificates(request);
      if (chain == null) {
        return anonymous;
      }
      caller = new Verified(verify(chain).orElse(null), revocations);
      callers.put(connection.getConnectionId(), caller);
    }
    return caller.peer;
  }

  /** Without TLS of its own, a connection is a proxy's and may carry anyone's requests. */
  static X509Certificate @Nullable [] certificates(HttpServletRequest request) {
    return request.getServletConnection().isSecure()
            && request.getAttribute(CERTIFICATES) instanceof X509Certificate[] chain
        ? chain
        : null;
  }

  /** The container may trust other authorities too, which could issue any name. */
  private Optional<Link> verify(X509Certificate[] chain) {
    try {
      enforcer
          .credentials()
          .trustManager()
          .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
      return Optional.ofNullable(enforcer.boundary().link(Identity.of(chain[0])));
    } catch (CertificateException foreign) {
      return Optional.empty();
    }
  }
}
