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
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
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

  /** Whether a reply may outlast the filter's call. WebFlux's adapter closes its stream at last. */
  private final boolean endsByClosing;

  PublicScrapes(Enforcer enforcer, MeshFilter others, String path, boolean endsByClosing) {
    this.endsByClosing = endsByClosing;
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
    if (request.getAttribute(Whole.class.getName()) instanceof Whole failed) {
      failed.finish(false); // WebFlux's adapter dispatches again only for a failure.
      return;
    }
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
    var whole = new Whole(zone, response);
    request.setAttribute(Whole.class.getName(), whole);
    if (!scrape(zone, request, whole, chain)) {
      whole.finish(false);
    } else if (!request.isAsyncStarted()) {
      whole.finish(true);
    } else if (!endsByClosing) {
      whole.finish(false);
    }
  }

  private static boolean scrape(
      Zone zone, HttpServletRequest request, Whole whole, FilterChain chain) {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope scope = zone.bind()) {
      try {
        chain.doFilter(request, whole);
        return true;
      } catch (IOException | ServletException | RuntimeException | Error e) {
        LOG.error("A scrape failed", e);
        return false;
      }
    }
  }

  /** Sends nothing before the check. */
  private static final class Whole extends ContentCachingResponseWrapper {
    private final Zone zone;
    private final HttpServletResponse container;
    private boolean finished;

    Whole(Zone zone, HttpServletResponse container) {
      super(container);
      this.zone = zone;
      this.container = container;
    }

    synchronized void finish(boolean succeeded) throws IOException {
      if (finished) {
        return;
      }
      finished = true;
      if (succeeded && Label.PUBLIC.covers(zone.label())) {
        copyBodyToResponse();
      } else {
        container.reset();
        container.setStatus(SC_INTERNAL_SERVER_ERROR);
        container.setContentLength(0);
        LOG.warn("A scrape is withheld, as it failed or a meter's own code read labelled data");
      }
      // No header can follow the check.
      container.flushBuffer();
      zone.end();
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      ServletOutputStream kept = super.getOutputStream();
      return new ServletOutputStream() {
        @Override
        public void write(int one) throws IOException {
          kept.write(one);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          kept.write(bytes, offset, length);
        }

        @Override
        public void close() throws IOException {
          finish(true);
        }

        @Override
        public boolean isReady() {
          return true;
        }

        @Override
        public void setWriteListener(WriteListener listener) {
          throw new UnsupportedOperationException("a scrape is written to memory");
        }
      };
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
