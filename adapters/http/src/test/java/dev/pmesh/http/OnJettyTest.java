package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import jakarta.servlet.DispatcherType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;

/** The other tests of this package start the same filter on Tomcat. */
class OnJettyTest extends WebFixture {
  @Test
  void aContainerWhoseListenersCannotBeGuardedDoesNotStart() throws Exception {
    ServletContextHandler context = new ServletContextHandler(ServletContextHandler.SESSIONS);
    context.addFilter(
        MeshFilter.atEdge(profiles, "legacy"), "/*", EnumSet.allOf(DispatcherType.class));
    Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server.setHandler(context);
    try {
      assertThatIllegalStateException()
          .isThrownBy(server::start)
          .withMessageContainingAll("jetty/", "Run this service on Tomcat");
      assertThat(context.isAvailable()).isFalse();
    } finally {
      server.stop();
    }
  }
}
