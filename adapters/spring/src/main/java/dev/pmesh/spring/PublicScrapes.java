package dev.pmesh.spring;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.UnfilteredServlets;
import dev.pmesh.policy.Label;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.web.util.ContentCachingResponseWrapper;

/**
 * The mesh's filter on the management port. A scrape by Prometheus passes it by, and is sent only
 * if it is public when it is whole. So it needs no lease, and tells of the loss of one.
 */
final class PublicScrapes extends HttpFilter {
  private static final Logger LOG = LoggerFactory.getLogger(PublicScrapes.class);

  /** No policy admits a label here, so each labelled meter is left out. */
  private static final String READER = "(any scraper)";

  private final transient Enforcer enforcer;
  private final MeshFilter others;
  private final String path;

  PublicScrapes(Enforcer enforcer, MeshFilter others, String path) {
    this.enforcer = enforcer;
    this.others = others;
    this.path = path;
  }

  @Override
  public void init() throws ServletException {
    others.init(getFilterConfig());
  }

  @Override
  public void destroy() {
    others.destroy();
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Zone zone =
        path.equals(Management.pathOfPlainGet(request))
            ? enforcer.boundary().open(Label.PUBLIC, "a scrape")
            : null;
    // All work of a process may have a label, which the policy must then admit.
    if (zone == null || !Label.PUBLIC.covers(zone.label())) {
      others.doFilter(request, response, chain);
      return;
    }
    enforcer.boundary().publicLink(READER).awaitsReplyOf(zone);
    request.setAttribute(UnfilteredServlets.CHECKED, true);
    var whole = new Whole(response);
    if (scrape(zone, request, whole, chain) && Label.PUBLIC.covers(zone.label())) {
      whole.copyBodyToResponse();
    } else {
      response.reset();
      response.setStatus(HttpServletResponse.SC_INTERNAL_SERVER_ERROR);
      LOG.warn("A scrape is withheld, as it failed or a meter's own code read labelled data");
    }
    zone.end();
  }

  private static boolean scrape(
      Zone zone, HttpServletRequest request, Whole whole, FilterChain chain) {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope scope = zone.bind()) {
      try {
        chain.doFilter(request, whole);
        return !request.isAsyncStarted();
      } catch (IOException | ServletException | RuntimeException | Error e) {
        LOG.error("A scrape failed", e);
        return false;
      }
    }
  }

  /** Sends nothing before the check. */
  private static final class Whole extends ContentCachingResponseWrapper {
    Whole(HttpServletResponse response) {
      super(response);
    }

    @Override
    public void sendError(int status) {
      setStatus(status);
    }

    @Override
    public void sendError(int status, String message) {
      setStatus(status);
    }

    @Override
    public void sendRedirect(String location) {
      setStatus(SC_FOUND);
      setHeader("Location", location);
    }
  }
}
