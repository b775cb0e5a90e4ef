package dev.pmesh.http;

import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import java.lang.reflect.Field;
import org.apache.catalina.connector.Connector;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.RequestFacade;
import org.apache.catalina.connector.Response;
import org.apache.catalina.connector.ResponseFacade;
import org.apache.coyote.AbstractProcessor;
import org.apache.coyote.ActionCode;
import org.apache.tomcat.util.net.SocketWrapperBase;

/** What the Servlet API cannot do to a connection. */
final class TomcatConnections {
  private TomcatConnections() {}

  /**
   * Closes the connection that a request came by, with no answer. Tomcat would close only a stream
   * of HTTP/2.
   */
  static void close(ServletRequest request) {
    var coyote = tomcats(request).getCoyoteRequest();
    Object processor = read(org.apache.coyote.Request.class, "hook", coyote);
    var socket = (SocketWrapperBase<?>) read(AbstractProcessor.class, "socketWrapper", processor);
    coyote.action(ActionCode.CLOSE_NOW, null);
    socket.close();
  }

  /** Whether a request has a body. Asking its stream would keep a form unparsed. */
  static boolean hasBody(ServletRequest request) {
    var coyote = tomcats(request).getCoyoteRequest();
    return coyote.getBytesRead() > 0 || !coyote.isFinished();
  }

  /** The one that a request came by, which has the limits on forms. */
  static Connector connector(ServletRequest request) {
    return tomcats(request).getConnector();
  }

  private static Request tomcats(ServletRequest request) {
    if (request instanceof ServletRequestWrapper wrapper) {
      return tomcats(wrapper.getRequest());
    }
    return request instanceof Request own
        ? own
        : (Request) read(RequestFacade.class, "request", request);
  }

  /**
   * Clears a response of which nothing has left, and says whether it has. To the Servlet API, one
   * is committed as soon as its declared length is buffered.
   */
  static boolean resetIfUnsent(ServletResponse response) {
    if (response instanceof ServletResponseWrapper wrapper) {
      return resetIfUnsent(wrapper.getResponse());
    }
    if (response instanceof ResponseFacade) {
      return resetIfUnsent((Response) read(ResponseFacade.class, "response", response));
    }
    if (response instanceof Response tomcats && !tomcats.isCommitted()) {
      tomcats.reset();
      return true;
    }
    return false;
  }

  private static Object read(Class<?> type, String name, Object owner) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the mesh cannot reach this Tomcat's connections", e);
    }
  }
}
