package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.testkit.WebServer;
import dev.pmesh.testkit.contract.TransferContract.Step;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.CookieManager;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.catalina.Globals;
import org.apache.catalina.WebResourceRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every part of a response, and every way to end one, is checked against the caller. */
class ResponsesTest extends WebFixture {
  /** Asserts that ads and a plain ad server get only an id, and gives what matchmaking gets. */
  private HttpResponse<String> blockedOnlyForAds(WebServer.Handler handler) throws Exception {
    return blockedOnlyForAds(web.guarded(profiles, handler));
  }

  /** A server with one page for all errors, which shows what it is told of them. */
  private URI withErrorPage(WebServer.Handler handler) throws Exception {
    return web.start(
        profiles.credentials(),
        context -> {
          var page = new org.apache.tomcat.util.descriptor.web.ErrorPage();
          page.setLocation("/error");
          ((WebResourceRoot) context.getAttribute(Globals.RESOURCES_ATTR))
              .getContext()
              .addErrorPage(page);
          new MeshFilter(profiles).register(context);
        },
        (in, out) -> {
          if (in.getDispatcherType() != DispatcherType.ERROR) {
            handler.handle(in, out);
            return;
          }
          out.getWriter()
              .printf(
                  "%s page for %s: %s",
                  in.getAttribute(RequestDispatcher.ERROR_STATUS_CODE),
                  in.getAttribute(RequestDispatcher.ERROR_REQUEST_URI),
                  in.getAttribute(RequestDispatcher.ERROR_MESSAGE));
        });
  }

  private HttpResponse<String> blockedOnlyForAds(URI uri) throws Exception {
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Web.get(client(ads, "profiles", uri), uri))
          .isInstanceOf(BlockedException.class);
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
    }
    HttpResponse<String> blocked = Web.get(plain("banner"), uri);
    assertThat(blocked.statusCode()).isEqualTo(403);
    assertThat(blocked.body() + blocked.headers()).doesNotContain("pastafarian");
    AuditId id = AuditId.parse(blocked.headers().firstValue("Pmesh-Blocked").orElseThrow());
    assertThat(mesh.audit(id).orElseThrow().destination()).isEqualTo("banner");
    try (Scope scope = matchmaking.enter("entry")) {
      HttpResponse<String> response = Web.get(client(matchmaking, "profiles", uri), uri);
      assertThat(scope.zone().label()).isEqualTo(religion);
      assertThat(Web.get(plain("legacy"), uri).body()).isEqualTo(response.body());
      return response;
    }
  }

  @Test
  void aBody() throws Exception {
    assertThat(blockedOnlyForAds((in, out) -> out.getWriter().print(readFaith())).body())
        .isEqualTo("pastafarian");
  }

  @Test
  void aHeaderOrCookie() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            (in, out) -> {
              out.setHeader("Faith", readFaith());
              out.addCookie(new Cookie("faith", readFaith()));
              out.setStatus(204);
            });
    assertThat(response.headers().firstValue("Faith")).contains("pastafarian");
  }

  @Test
  void aHeaderSetInASubZone() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            (in, out) ->
                profiles.subZone(
                    () -> {
                      out.setHeader("Faith", readFaith());
                      return null;
                    }));
    assertThat(response.headers().firstValue("Faith")).contains("pastafarian");
  }

  @Test
  void anAttributeSetInASubZone() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            (in, out) -> {
              in.setAttribute("page", "home");
              profiles.subZone(
                  () -> {
                    in.setAttribute("faith", readFaith());
                    return null;
                  });
              assertThat(in.getAttribute("page")).isEqualTo("home");
              assertThat(Zone.current().label().covers(religion)).isFalse();
              out.getWriter().print(in.getAttribute("faith"));
            });
    assertThat(response.body()).isEqualTo("pastafarian");
  }

  /** A commit that such an attribute decides must give its rows the label. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherZonesAttributeIsLearntThoughTheRequestHeldItsLabel(boolean own) throws Exception {
    WebServer.Handler handler =
        (in, out) -> {
          Zone request = Zone.current();
          request.joinHeld(religion, "table");
          Zone writer = own ? request : profiles.gate().open(religion, "table", null);
          try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
              Scope scope = writer.bind()) {
            in.setAttribute("faith", "quaker");
          }
          out.getWriter().print(in.getAttribute("faith") + " " + request.learnt().covers(religion));
        };
    assertThat(blockedOnlyForAds(handler).body()).isEqualTo("quaker " + !own);
  }

  @Test
  void anotherZoneThatReadsAnAttributeGainsItsLabel() throws Exception {
    WebServer.Handler handler =
        (in, out) -> {
          in.setAttribute("faith", readFaith());
          Zone other = profiles.gate().open(Label.PUBLIC, "entry", null);
          try (Scope scope = other.bind()) {
            in.getAttribute("faith");
          }
          out.getWriter().print(other.label().covers(religion));
        };
    assertThat(blockedOnlyForAds(handler).body()).isEqualTo("true");
  }

  @Test
  void anErrorText() throws Exception {
    HttpResponse<String> response = blockedOnlyForAds((in, out) -> out.sendError(404, readFaith()));
    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.body()).isEqualTo("pastafarian");
  }

  @Test
  void aRedirect() throws Exception {
    assertThat(blockedOnlyForAds((in, out) -> out.sendRedirect("/" + readFaith())).statusCode())
        .isEqualTo(302);
  }

  @Test
  void anException() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            (in, out) -> {
              throw new ServletException(readFaith());
            });
    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.body()).isEmpty();
  }

  @Test
  void anErrorPageForAStatus() throws Exception {
    WebServer.Handler direct =
        (in, out) -> {
          out.setHeader("Allow", "PUT");
          out.sendError(405, readFaith());
          out.getWriter().print("too late");
          out.flushBuffer();
        };
    WebServer.Handler forwarded =
        (in, out) -> {
          if (in.getDispatcherType() == DispatcherType.REQUEST) {
            in.getRequestDispatcher("/").forward(in, out);
          } else {
            direct.handle(in, out);
          }
        };
    WebServer.Handler later =
        (in, out) -> {
          AsyncContext async = in.startAsync();
          async.start(
              () -> {
                ((Step) () -> direct.handle(in, out)).runUnchecked();
                async.complete();
              });
        };
    for (WebServer.Handler handler : List.of(direct, forwarded, later)) {
      HttpResponse<String> response = blockedOnlyForAds(withErrorPage(handler));
      assertThat(response.statusCode()).isEqualTo(405);
      assertThat(response.headers().firstValue("Allow")).contains("PUT");
      assertThat(response.body()).isEqualTo("405 page for /: pastafarian");
    }
  }

  @Test
  void anErrorPageForAnException() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            withErrorPage(
                (in, out) -> {
                  out.getOutputStream().print("half a page");
                  throw new IllegalStateException(readFaith());
                }));
    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.body()).isEqualTo("500 page for /: pastafarian");
  }

  @Test
  void anErrorPageAfterAnAsynchronousTimeout() throws Exception {
    HttpResponse<String> response =
        blockedOnlyForAds(
            withErrorPage(
                (in, out) -> {
                  out.setHeader("Faith", readFaith());
                  in.startAsync().setTimeout(10);
                }));
    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.body()).startsWith("500 page for /");
  }

  @Test
  void aLargeBodyOfADeclaredLengthEndsWithoutAnError() throws Exception {
    byte[] piece = "x".repeat(8192).getBytes(UTF_8);
    Queue<String> endings = new ConcurrentLinkedQueue<>();
    WebServer.Handler resource =
        (in, out) -> {
          readFaith();
          out.setContentLength(20 * piece.length);
          for (int i = 0; i < 20; i++) {
            out.getOutputStream().write(piece);
          }
          try {
            out.flushBuffer();
            out.flushBuffer();
            out.getOutputStream().close();
            endings.add("clean");
          } catch (IOException e) {
            endings.add(e.toString());
          }
        };
    assertThat(blockedOnlyForAds(resource).body()).hasSize(20 * piece.length);
    await().untilAsserted(() -> assertThat(endings).containsExactly("clean", "clean"));
  }

  @Test
  void aValueThatAnEarlierRequestPutInTheSession() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              if (in.getMethod().equals("POST")) {
                in.getSession().setAttribute("theme", "dark");
                in.getSession().setAttribute("faith", readFaith());
              } else {
                out.getWriter().print(in.getSession().getAttribute(in.getQueryString()));
              }
            });
    String cookie =
        Web.post(plain("legacy"), uri, "").headers().firstValue("Set-Cookie").orElseThrow();
    assertThat(attribute("banner", uri, cookie, "theme").body()).isEqualTo("dark");
    assertThat(attribute("banner", uri, cookie, "faith").statusCode()).isEqualTo(403);
    assertThat(attribute("legacy", uri, cookie, "faith").body()).isEqualTo("pastafarian");
  }

  @Test
  @SuppressWarnings("UnnecessaryStringBuilder")
  void aValueThatAnEarlierRequestChangedInTheSession() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              var session = in.getSession();
              if (session.isNew()) {
                session.setAttribute("theme", new StringBuilder("dark"));
                session.setAttribute("cart", new StringBuilder());
              } else if (in.getQueryString().equals("shop")) {
                out.getWriter().print(session.getAttribute("theme"));
                ((StringBuilder) session.getAttribute("cart")).append(readFaith());
              } else {
                out.getWriter().print(session.getAttribute(in.getQueryString()));
              }
            });
    String cookie =
        Web.post(plain("legacy"), uri, "").headers().firstValue("Set-Cookie").orElseThrow();
    assertThat(attribute("legacy", uri, cookie, "shop").body()).isEqualTo("dark");
    assertThat(attribute("banner", uri, cookie, "theme").body()).isEqualTo("dark");
    assertThat(attribute("banner", uri, cookie, "cart").statusCode()).isEqualTo(403);
    assertThat(attribute("legacy", uri, cookie, "cart").body()).isEqualTo("pastafarian");
  }

  @Test
  void aValueThatAnEarlierRequestPutInTheServletContext() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              if (in.getMethod().equals("POST")) {
                in.getServletContext().setAttribute("theme", "dark");
                in.getServletContext().setAttribute("faith", readFaith());
              } else {
                out.getWriter().print(in.getServletContext().getAttribute(in.getQueryString()));
              }
            });
    Web.post(plain("legacy"), uri, "");
    assertThat(attribute("banner", uri, "a=b", "theme").body()).isEqualTo("dark");
    assertThat(attribute("banner", uri, "a=b", "faith").statusCode()).isEqualTo(403);
    assertThat(attribute("legacy", uri, "a=b", "faith").body()).isEqualTo("pastafarian");
  }

  private HttpResponse<String> attribute(String caller, URI uri, String cookie, String name)
      throws Exception {
    HttpRequest.Builder get =
        HttpRequest.newBuilder(uri.resolve("/?" + name)).header("Cookie", cookie);
    return plain(caller).send(get.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Test
  void aBodyWrittenInNoZoneIsRefused() throws Exception {
    BlockingQueue<AsyncContext> open = new LinkedBlockingQueue<>();
    URI uri = web.guarded(profiles, (in, out) -> open.add(in.startAsync()));
    var reply =
        plain("banner")
            .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    AsyncContext async = open.take();
    assertThatThrownBy(() -> async.getResponse().getOutputStream().print("pastafarian"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("Enforcer.enter");
    async.complete();
    assertThat(reply.get().statusCode()).isEqualTo(503);
    assertThat(reply.get().body()).isEmpty();
  }

  @Test
  void aCookieJarIsRefusedWithItsCure() {
    MeshHttpClient.Routes routes =
        MeshHttpClient.newBuilder(profiles).outside("banner", URI.create("http://127.0.0.1:1"));
    assertThat(routes.build().cookieHandler()).isEmpty();
    assertThatThrownBy(
            () ->
                routes
                    .settings(client -> client.cookieHandler(new CookieManager()))
                    .outside("legacy", URI.create("http://127.0.0.1:2"))
                    .build())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Cookie header");
  }

  @Test
  void aResultThatAnotherRequestDispatches() throws Exception {
    WebServer.Handler longPoll =
        (in, out) -> {
          if (in.getDispatcherType() == DispatcherType.ASYNC) {
            out.sendError(103);
            out.getWriter().print(in.getAttribute("result"));
            return;
          }
          AsyncContext waiting = in.startAsync();
          try (Scope other = profiles.gate().open(Label.PUBLIC, "entry", null).bind()) {
            in.setAttribute("result", readFaith());
            waiting.dispatch();
          }
        };
    assertThat(blockedOnlyForAds(longPoll).body()).isEqualTo("pastafarian");
  }

  @Test
  void anAsynchronousResponse() throws Exception {
    WebServer.Handler later =
        (in, out) -> {
          AsyncContext async = in.startAsync();
          async.start(
              () -> {
                ((HttpServletResponse) async.getResponse()).setHeader("Faith", readFaith());
                async.complete();
              });
        };
    assertThat(blockedOnlyForAds(later).headers().firstValue("Faith")).contains("pastafarian");
  }

  @Test
  void anAsynchronousDispatchOrForward() throws Exception {
    WebServer.Handler twice =
        (in, out) -> {
          switch (in.getDispatcherType()) {
            case REQUEST -> {
              in.setAttribute("faith", readFaith());
              in.startAsync().dispatch();
            }
            case ASYNC -> in.getRequestDispatcher("/view").forward(in, out);
            default -> out.getWriter().print(in.getAttribute("faith"));
          }
        };
    assertThat(blockedOnlyForAds(twice).body()).isEqualTo("pastafarian");
  }

  @Test
  void anAsynchronousTimeoutSendsNoHeader() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              out.setHeader("Faith", readFaith());
              in.startAsync().setTimeout(10);
            });
    HttpResponse<String> response = Web.get(plain("banner"), uri);
    assertThat(response.statusCode()).isIn(403, 500);
    assertThat(response.body() + response.headers()).doesNotContain("pastafarian");
  }

  @Test
  void aDeclassifiedResponseCarriesTheLoweredLabel() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              int segment = readFaith().length() % 2;
              profiles
                  .declassify(
                      "coarsen",
                      () -> {
                        out.getWriter().print(segment);
                        out.getWriter().close();
                        return null;
                      })
                  .open();
            });
    try (Scope scope = ads.enter("entry")) {
      assertThat(Web.get(client(ads, "profiles", uri), uri).body()).isEqualTo("1");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("segment"));
    }
  }

  @Test
  void aResponseFromAServerWithoutTheFilterIsBlocked() throws Exception {
    URI uri =
        web.start(profiles.credentials(), none -> {}, (in, out) -> out.getWriter().print("faith"));
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Web.get(client(ads, "profiles", uri), uri))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(mesh.audit()).singleElement().returns("missing label", AuditEvent::rule);
  }
}
