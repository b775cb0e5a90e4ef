package dev.pmesh.http;

import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import java.lang.reflect.Field;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.RequestFacade;
import org.apache.coyote.AbstractProcessor;
import org.apache.coyote.ActionCode;
import org.apache.tomcat.util.net.SocketWrapperBase;

/** The Servlet API cannot close a connection, and Tomcat's closes only a stream of HTTP/2. */
final class TomcatConnections {
  private TomcatConnections() {}

  /** Closes the connection that a request came by, with no answer. */
  static void close(ServletRequest request) {
    if (request instanceof ServletRequestWrapper wrapper) {
      close(wrapper.getRequest());
    } else if (request instanceof Request tomcats) {
      Object processor = read(org.apache.coyote.Request.class, "hook", tomcats.getCoyoteRequest());
      var socket = (SocketWrapperBase<?>) read(AbstractProcessor.class, "socketWrapper", processor);
      tomcats.getCoyoteRequest().action(ActionCode.CLOSE_NOW, null);
      socket.close();
    } else {
      close((Request) read(RequestFacade.class, "request", request));
    }
  }

  private static Object read(Class<?> type, String name, Object owner) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the mesh cannot close this Tomcat's connections", e);
    }
  }
}
