package dev.pmesh.http;

import jakarta.servlet.ServletException;
import java.io.IOException;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;

/**
 * Answers a request that Tomcat has rejected before any valve or filter, if its caller may be an
 * enforcer. That would block Tomcat's own page for its missing label, and a label cannot be sealed
 * to a path that was not parsed. Public for the sidecar, which has no agent to put it first.
 */
public final class Rejections extends ValveBase {
  public Rejections() {
    super(true);
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    if (!answer(request, response)) {
      getNext().invoke(request, response);
    }
  }

  /** Says whether it has. Call it before any other valve. */
  static boolean answer(Request request, Response response) {
    if (!response.isError()
        || request.isAsync()
        || Reply.to(request) != null
        || !Filters.guardServerOf(request)
        || MeshFilter.certificates(request) == null) {
      return false;
    }
    response.setHeader(MeshHeaders.REJECTED, "1");
    response.setContentLength(0);
    return true;
  }
}
