package dev.pmesh.http;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * In place of {@link MeshFilter} in an instance on trial. It runs each request in a zone and tells
 * the trial of the reply, but turns nobody away and holds nothing back. It needs no TLS. It reads
 * no body, so that may have any field.
 */
public final class TrialFilter extends HttpFilter {
  private final transient Enforcer enforcer;
  private final transient Trial trial;
  private final transient InputLabels input;
  private final @Nullable String edge;

  /**
   * A request, from its first dispatch to its last.
   *
   * @param hinted whether the caller is a trial too, and so reports for itself what it is sent
   */
  private record Visit(Zone zone, Link caller, boolean hinted) {}

  /**
   * For an enforcer that is {@linkplain Enforcer#trial on trial}.
   *
   * @param edge as for {@link MeshFilter#atEdge}, or null if the service is to have only guarded
   *     callers
   */
  public TrialFilter(Enforcer enforcer, @Nullable String edge) {
    this.enforcer = enforcer;
    this.trial =
        enforcer.trial().orElseThrow(() -> new IllegalArgumentException("it is not on trial"));
    this.input = new InputLabels(enforcer);
    this.edge = edge;
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getAttribute(Visit.class.getName()) instanceof Visit visit) {
      serve(visit, request, response, chain);
      return;
    }
    Zone zone = enforcer.boundary().open(Label.PUBLIC, "a request");
    String hinted;
    try (Scope scope = zone.bind()) {
      hinted = trial.readHinted(request.getHeader(Trial.HEADER));
      if (hinted == null && edge != null) {
        trial.read(edge);
      }
    }
    String plain = Objects.requireNonNullElse(edge, "port:" + request.getLocalPort());
    Link caller = enforcer.boundary().publicLink(Objects.requireNonNullElse(hinted, plain));
    Visit visit = new Visit(zone, caller, hinted != null);
    request.setAttribute(Visit.class.getName(), visit);
    RequestInput sent = RequestInput.withUnreadBody(new AnyContainer(request));
    var unused = input.admit(sent, caller, zone, hinted == null && edge != null);
    try {
      serve(visit, request, response, chain);
    } finally {
      if (!request.isAsyncStarted()) {
        zone.end();
      }
    }
  }

  private void serve(
      Visit visit, HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Hinting hinting = visit.hinted ? new Hinting(response, visit.zone) : null;
    try (Scope scope = visit.zone.bind()) {
      try {
        chain.doFilter(request, hinting == null ? response : hinting);
      } finally {
        if (hinting != null) {
          hinting.hint();
        } else if (edge != null || !Label.PUBLIC.covers(visit.zone.label())) {
          trial.left(visit.caller.name());
        }
      }
    }
  }

  /** Only Tomcat could be asked whether a stream of HTTP/2 has a body. Its headers must do. */
  private static final class AnyContainer extends HttpServletRequestWrapper {
    AnyContainer(HttpServletRequest request) {
      super(request);
    }

    @Override
    public String getProtocol() {
      return "HTTP/1.1";
    }
  }

  /** Gives the caller the label that the reply has when its body begins. */
  private final class Hinting extends HttpServletResponseWrapper {
    private final Zone request;
    private boolean begun;

    Hinting(HttpServletResponse response, Zone request) {
      super(response);
      this.request = request;
    }

    void hint() {
      if (!begun) {
        // A declassifier's zone is lower than its request's.
        Zone writer = Zone.find().filter(zone -> zone.within(request)).orElse(request);
        setHeader(Trial.HEADER, trial.hint(writer.label()));
      }
    }

    private void begin() {
      hint();
      begun = true;
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      begin();
      return super.getOutputStream();
    }

    @Override
    public PrintWriter getWriter() throws IOException {
      begin();
      return super.getWriter();
    }

    @Override
    public void flushBuffer() throws IOException {
      begin();
      super.flushBuffer();
    }
  }
}
