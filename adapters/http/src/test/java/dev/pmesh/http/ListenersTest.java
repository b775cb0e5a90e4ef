package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.WebServer;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionListener;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EventListener;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.catalina.AccessLog;
import org.apache.catalina.Valve;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.session.StandardManager;
import org.apache.catalina.valves.ValveBase;
import org.apache.juli.logging.Log;
import org.apache.tomcat.util.http.MimeHeaders;
import org.apache.tomcat.util.http.Rfc6265CookieProcessor;
import org.apache.tomcat.util.http.ServerCookies;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The container calls listeners past the filter. They hold the label of what they are given. */
class ListenersTest extends WebFixture {
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private volatile HttpSession ofRequest;
  private volatile HttpSession ofListener;

  private void hear(String event, Object value) {
    heard.add(event + " " + value + (Custody.current().label().covers(religion) ? " (held)" : ""));
  }

  private final class Sessions implements HttpSessionListener, HttpSessionAttributeListener {
    @Override
    public void sessionCreated(HttpSessionEvent event) {
      ofListener = event.getSession();
    }

    @Override
    public void sessionDestroyed(HttpSessionEvent event) {
      hear("destroyed", event.getSession().getAttribute("theme"));
      hear("destroyed", event.getSession().getAttribute("faith"));
      hear("names", Collections.list(event.getSession().getAttributeNames()).size());
    }

    @Override
    public void attributeReplaced(HttpSessionBindingEvent event) {
      hear("replaced", event.getValue());
    }

    @Override
    public void attributeRemoved(HttpSessionBindingEvent event) {
      hear("removed", event.getValue());
    }
  }

  private URI serve(EventListener listener, WebServer.Handler handler) throws Exception {
    return web.start(
        profiles.credentials(),
        context -> {
          new MeshFilter(profiles).register(context);
          context.addListener(listener);
        },
        handler);
  }

  /** Fills a session, and then has a caller that may not learn a faith make a request in it. */
  private void inALaterRequest(WebServer.Handler later) throws Exception {
    URI uri =
        serve(
            new Sessions(),
            (in, out) -> {
              if (in.getMethod().equals("POST")) {
                ofRequest = in.getSession();
                in.getSession().setAttribute("theme", "dark");
                in.getSession().setAttribute("faith", readFaith());
              } else {
                later.handle(in, out);
              }
            });
    String cookie =
        Web.post(plain("legacy"), uri, "").headers().firstValue("Set-Cookie").orElseThrow();
    HttpRequest get = HttpRequest.newBuilder(uri).header("Cookie", cookie).build();
    assertThat(plain("banner").send(get, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
  }

  private void assertEnded() {
    assertThat(heard)
        .containsExactlyInAnyOrder(
            "destroyed dark",
            "destroyed pastafarian (held)",
            "names 2 (held)",
            "removed dark (held)",
            "removed pastafarian (held)");
  }

  @Test
  void aLogout() throws Exception {
    inALaterRequest((in, out) -> in.getSession().invalidate());
    assertEnded();
  }

  @Test
  void anExpiry() throws Exception {
    inALaterRequest((in, out) -> in.getSession().setMaxInactiveInterval(1));
    var manager = TomcatErrorPages.contextOf(ofRequest.getServletContext()).getManager();
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              manager.backgroundProcess();
              return manager.getActiveSessions() == 0;
            });
    assertEnded();
  }

  @Test
  void aValueThatIsReplacedOrRemoved() throws Exception {
    inALaterRequest(
        (in, out) -> {
          in.getSession().setAttribute("faith", "none");
          in.getSession().setAttribute("theme", "light");
          in.getSession().removeAttribute("faith");
        });
    assertThat(heard)
        .containsExactly("replaced pastafarian (held)", "replaced dark", "removed none (held)");
  }

  @Test
  void aSessionIsOneObjectThatAllCanLock() throws Exception {
    inALaterRequest((in, out) -> assertThat(in.getSession()).isSameAs(ofRequest));
    assertThat(ofListener).isSameAs(ofRequest);
  }

  @Test
  void aSessionThatAListenerKept() throws Exception {
    inALaterRequest((in, out) -> {});
    assertThatThrownBy(() -> ofListener.setAttribute("theme", "light"))
        .isInstanceOf(RefusedException.class);
    try (Scope scope = profiles.enter("entry")) {
      hear("kept", ofListener.getAttribute("theme"));
      hear("kept", ofListener.getAttribute("faith"));
    }
    assertThat(heard).containsExactly("kept dark", "kept pastafarian (held)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoredValueNeverComesBackWithoutItsLabel(boolean byName, @TempDir Path dir)
      throws Exception {
    inALaterRequest((in, out) -> in.getSession().setAttribute("language", "fi"));
    String id = ofRequest.getId();
    var manager =
        (StandardManager) TomcatErrorPages.contextOf(ofRequest.getServletContext()).getManager();
    if (byName) {
      manager.setSessionAttributeNameFilter("language|faith");
    } else {
      manager.setSessionAttributeValueClassNameFilter("java\\.lang\\..*");
    }
    manager.setPathname(dir.resolve("sessions").toString());
    manager.unload();
    manager.load();
    heard.clear();
    try (Scope scope = profiles.enter("entry")) {
      HttpSession loaded = manager.findSession(id).getSession();
      hear("loaded", loaded.getAttribute("language"));
      hear("loaded", loaded.getAttribute("faith"));
    }
    assertThat(heard)
        .containsExactly("loaded fi", byName ? "loaded pastafarian (held)" : "loaded null");
  }

  @Test
  void aValveOfTheApplicationsOwn() throws Exception {
    Valve valve = new Hearing();
    URI uri =
        web.start(
            profiles.credentials(),
            context -> {
              new MeshFilter(profiles).register(context);
              TomcatErrorPages.contextOf(context).getPipeline().addValve(valve);
            },
            (in, out) -> {});
    assertThat(Web.get(plain("stranger"), uri.resolve("/?unknown")).statusCode()).isEqualTo(403);
    try (Scope scope = matchmaking.enter("entry")) {
      Web.get(client(matchmaking, "profiles", uri), uri.resolve("/?dark"));
      Web.get(client(matchmaking, "profiles", uri), uri.resolve("/?" + readFaith()));
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(heard)
                    .containsExactlyInAnyOrder(
                        "valve dark",
                        "logged dark",
                        "valve pastafarian (held)",
                        "logged pastafarian (held)"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"body", "redirect", "stream"})
  void whatAValveAnswersItselfIsChecked(String way) throws Exception {
    Valve valve =
        new ValveBase() {
          @Override
          public void invoke(Request request, Response response) throws IOException {
            switch (way) {
              case "body" -> response.getWriter().print(readFaith());
              case "redirect" -> response.sendRedirect("/" + readFaith());
              default -> feed(request, response);
            }
          }
        };
    URI uri =
        web.start(
            profiles.credentials(),
            context -> {
              new MeshFilter(profiles).register(context);
              TomcatErrorPages.contextOf(context).getPipeline().addValve(valve);
            },
            (in, out) -> {});
    var allowed = Web.get(plain("legacy"), uri);
    assertThat(allowed.headers() + allowed.body()).contains("pastafarian");
    if (way.equals("stream")) {
      List<String> lines = new CopyOnWriteArrayList<>();
      assertThatThrownBy(() -> readLines(plain("banner"), uri, lines))
          .isInstanceOf(IOException.class);
      assertThat(lines).doesNotContain("pastafarian");
    } else {
      var blocked = Web.get(plain("banner"), uri);
      assertThat(blocked.statusCode()).isEqualTo(403);
      assertThat(blocked.headers() + blocked.body()).doesNotContain("pastafarian");
    }
  }

  @Test
  void whatAValveFlushesWhileARequestIsSuspendedIsChecked() throws Exception {
    Valve valve =
        new ValveBase(true) {
          @Override
          public void invoke(Request request, Response response)
              throws IOException, ServletException {
            getNext().invoke(request, response);
            response.setHeader("X-Faith", readFaith());
            response.flushBuffer();
            request.getAsyncContext().complete();
          }
        };
    URI uri =
        web.start(
            profiles.credentials(),
            context -> {
              new MeshFilter(profiles).register(context);
              TomcatErrorPages.contextOf(context).getPipeline().addValve(valve);
            },
            (in, out) -> in.startAsync());
    assertThat(Web.get(plain("legacy"), uri).headers().firstValue("X-Faith"))
        .hasValue("pastafarian");
    var blocked = Web.get(plain("banner"), uri);
    assertThat(blocked.statusCode()).isEqualTo(403);
    assertThat(blocked.headers().firstValue("X-Faith")).isEmpty();
  }

  @Test
  void springsCallbackForABeanHasTheBeansLabel() throws Exception {
    String callback =
        "org.springframework.web.context.request.ServletRequestAttributes.DESTRUCTION_CALLBACK.";
    inALaterRequest(
        (in, out) -> {
          for (String bean : List.of("theme", "faith")) {
            in.getSession().setAttribute(callback + bean, bean);
            in.getSession().removeAttribute(callback + bean);
          }
        });
    assertThat(heard).containsExactly("removed theme", "removed faith (held)");
  }

  private final class Hearing extends ValveBase implements AccessLog {
    @Override
    public void invoke(Request request, Response response) throws IOException, ServletException {
      hear("valve", request.getQueryString());
      getNext().invoke(request, response);
    }

    @Override
    public void log(Request request, Response response, long time) {
      hear("logged", request.getQueryString());
    }

    @Override
    public void setRequestAttributesEnabled(boolean enabled) {}

    @Override
    public boolean getRequestAttributesEnabled() {
      return false;
    }
  }

  @Test
  void aLogOfTheApplicationsOwnForTomcat() throws Exception {
    Log log = new HearingLog();
    // Tomcat asks for this outside the filter, with a request's cookies at hand.
    URI uri =
        web.start(
            profiles.credentials(),
            context -> {
              new MeshFilter(profiles).register(context);
              TomcatErrorPages.contextOf(context)
                  .setCookieProcessor(
                      new Rfc6265CookieProcessor() {
                        @Override
                        public void parseCookieHeader(MimeHeaders headers, ServerCookies cookies) {
                          log.warn(headers.getHeader("Cookie"));
                        }
                      });
            },
            (in, out) -> log.warn("served"));
    plain("legacy")
        .send(
            HttpRequest.newBuilder(uri).header("Cookie", "faith=quaker").build(),
            BodyHandlers.discarding());
    assertThat(heard).hasSize(2).endsWith("log served");
    assertThat(heard.get(0)).startsWith("log (message withheld)");
  }

  private final class HearingLog implements Log {
    @Override
    public boolean isTraceEnabled() {
      return true;
    }

    @Override
    public void trace(Object message) {
      hear("log", message);
    }

    @Override
    public void trace(Object message, Throwable failure) {
      hear("log", message);
    }

    @Override
    public boolean isDebugEnabled() {
      return true;
    }

    @Override
    public void debug(Object message) {
      hear("log", message);
    }

    @Override
    public void debug(Object message, Throwable failure) {
      hear("log", message);
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public void info(Object message) {
      hear("log", message);
    }

    @Override
    public void info(Object message, Throwable failure) {
      hear("log", message);
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public void warn(Object message) {
      hear("log", message);
    }

    @Override
    public void warn(Object message, Throwable failure) {
      hear("log", message);
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }

    @Override
    public void error(Object message) {
      hear("log", message);
    }

    @Override
    public void error(Object message, Throwable failure) {
      hear("log", message);
    }

    @Override
    public boolean isFatalEnabled() {
      return true;
    }

    @Override
    public void fatal(Object message) {
      hear("log", message);
    }

    @Override
    public void fatal(Object message, Throwable failure) {
      hear("log", message);
    }
  }

  @Test
  void aRequestListenerHasTheRequestsLabelAndHearsOfNoBlockedOne() throws Exception {
    URI uri =
        serve(
            new ServletRequestListener() {
              @Override
              public void requestInitialized(ServletRequestEvent event) {
                hear("began", event.getServletRequest().getParameter("is"));
              }

              @Override
              public void requestDestroyed(ServletRequestEvent event) {
                hear("ended", event.getServletRequest().getParameter("is"));
              }
            },
            (in, out) -> {});
    assertThat(Web.get(plain("stranger"), uri.resolve("/?is=unknown")).statusCode()).isEqualTo(403);
    try (Scope scope = matchmaking.enter("entry")) {
      Web.get(client(matchmaking, "profiles", uri), uri.resolve("/?is=dark"));
      Web.get(client(matchmaking, "profiles", uri), uri.resolve("/?is=" + readFaith()));
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(heard)
                    .containsExactlyInAnyOrder(
                        "began dark",
                        "ended dark",
                        "began pastafarian (held)",
                        "ended pastafarian (held)"));
  }
}
