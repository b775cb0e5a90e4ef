package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;
import java.net.CookieManager;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.Test;

class OnJettyTest extends WebFixture {
  @Test
  void aSessionListenerHoldsTheLabelOfWhatItIsTold() throws Exception {
    Map<Object, Label> heard = new ConcurrentHashMap<>();
    ServletContextHandler context = new ServletContextHandler(ServletContextHandler.SESSIONS);
    context.addFilter(
        MeshFilter.atEdge(profiles, "legacy"), "/*", EnumSet.allOf(DispatcherType.class));
    context.addEventListener(
        new HttpSessionAttributeListener() {
          @Override
          public void attributeRemoved(HttpSessionBindingEvent event) {
            heard.put(event.getValue(), Custody.current().label());
          }
        });
    context.addServlet(
        new HttpServlet() {
          @Override
          protected void doPost(HttpServletRequest request, HttpServletResponse response) {
            request.getSession().setAttribute("faith", readFaith());
          }

          @Override
          protected void doGet(HttpServletRequest request, HttpServletResponse response) {
            request.getSession().removeAttribute("faith");
          }
        },
        "/*");
    Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server.setHandler(context);
    server.start();
    try {
      HttpClient browser = HttpClient.newBuilder().cookieHandler(new CookieManager()).build();
      assertThat(Web.post(browser, server.getURI(), "").statusCode()).isEqualTo(200);
      assertThat(Web.get(browser, server.getURI()).statusCode()).isEqualTo(200);
    } finally {
      server.stop();
    }
    Label held = heard.get("pastafarian");
    assertThat(held).isNotNull();
    ExpectedFailure.of("other-containers", () -> assertThat(held.covers(religion)).isTrue());
  }
}
