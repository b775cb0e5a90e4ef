package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.WebServer;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.apache.tomcat.util.http.InvalidParameterException;
import org.junit.jupiter.api.Test;

/** With public data, a servlet answers services and plain callers as it does on Tomcat alone. */
class AsWithoutTheFilterTest extends WebFixture {
  private static final String FAILURE = "a failure";

  private void answers(String expected, WebServer.Handler servlet) throws Exception {
    URI bare = web.full(profiles.credentials(), none -> {}, servlet);
    for (Version version : Version.values()) {
      assertThat(answer(plain("banner"), bare, version)).as("bare %s", version).isEqualTo(expected);
    }
    answersBehindTheFilter(expected, servlet);
  }

  private void answersBehindTheFilter(String expected, WebServer.Handler servlet) throws Exception {
    URI uri = web.full(profiles.credentials(), new MeshFilter(profiles)::register, servlet);
    try (Scope scope = ads.enter("entry")) {
      for (Version version : Version.values()) {
        for (HttpClient caller : List.of(plain("banner"), client(ads, "profiles", uri))) {
          assertThat(answer(caller, uri, version)).as("%s %s", caller, version).isEqualTo(expected);
        }
      }
    }
  }

  private static String answer(HttpClient caller, URI uri, Version version) throws Exception {
    HttpResponse<byte[]> response;
    try {
      response =
          caller.send(
              HttpRequest.newBuilder(uri)
                  .version(version)
                  .header("Accept-Encoding", "gzip")
                  .build(),
              BodyHandlers.ofByteArray());
    } catch (IOException e) {
      return FAILURE;
    }
    assertThat(response.version()).isEqualTo(version);
    InputStream body = new ByteArrayInputStream(response.body());
    if (response.headers().firstValue("Content-Encoding").isPresent()) {
      body = new GZIPInputStream(body);
    }
    boolean utf8 = response.headers().firstValue("Content-Type").orElse("").contains("UTF-8");
    return response.statusCode()
        + " "
        + response.headers().allValues("Cursor")
        + new String(body.readAllBytes(), utf8 ? UTF_8 : ISO_8859_1);
  }

  @Test
  void aFlushedBodyThatTomcatWouldCompress() throws Exception {
    answers(
        "200 [][1]",
        (in, out) -> {
          out.setContentType("application/json");
          out.getWriter().print("[1]");
          out.flushBuffer();
        });
  }

  @Test
  void aTimeoutThatAListenerHandles() throws Exception {
    answers(
        "202 [17]first;end",
        (in, out) -> {
          out.setStatus(202);
          out.setHeader("Cursor", "17");
          out.getWriter().print("first;");
          AsyncContext async = in.startAsync();
          async.setTimeout(1);
          async.addListener(new OnAsync(event -> {}, event -> {}));
          async.addListener(
              new OnAsync(
                  event -> {
                    out.getWriter().print("end");
                    async.complete();
                  },
                  event -> {}));
        });
  }

  /** So Spring's filter for metrics does, when a controller's future is done already. */
  @Test
  void aListenerThatIsAddedAfterTheDispatch() throws Exception {
    answers(
        "200 []ready",
        (in, out) -> {
          if (in.getDispatcherType() == DispatcherType.ASYNC) {
            out.getWriter().print("ready");
            return;
          }
          in.startAsync().dispatch();
          in.getAsyncContext().addListener(new OnAsync(event -> {}, event -> {}));
        });
  }

  @Test
  void aFailureAfterTheDispatch() throws Exception {
    answersBehindTheFilter(
        "500 []an error page",
        (in, out) -> {
          in.startAsync().dispatch();
          throw new IllegalStateException("the work after the dispatch failed");
        });
  }

  @Test
  void aTimeoutThatNobodyHandlesCutsABodyThatHasBegun() throws Exception {
    answersBehindTheFilter(
        FAILURE,
        (in, out) -> {
          out.getOutputStream().print("first;");
          out.flushBuffer();
          in.startAsync().setTimeout(1);
        });
  }

  @Test
  void aCharsetThatIsSetAfterTheWriter() throws Exception {
    List<Consumer<HttpServletResponse>> ways =
        List.of(
            out -> out.setContentType("text/html;charset=UTF-8"),
            out -> out.setHeader("Content-Type", "text/html;charset=UTF-8"),
            out -> out.setCharacterEncoding("UTF-8"),
            out -> out.setCharacterEncoding(UTF_8));
    for (Consumer<HttpServletResponse> way : ways) {
      answers(
          "200 []Zoë",
          (in, out) -> {
            out.setContentType("text/html");
            PrintWriter writer = out.getWriter();
            way.accept(out);
            writer.print("Zoë");
          });
    }
  }

  @Test
  void anIncludeCannotEndTheResponse() throws Exception {
    answers(
        "200 []top;bottom",
        (in, out) -> {
          if (in.getDispatcherType() == DispatcherType.INCLUDE) {
            out.sendError(404);
            out.sendRedirect("/");
            out.reset();
            return;
          }
          out.getWriter().print("top;");
          in.getRequestDispatcher("/part").include(in, out);
          out.getWriter().print("bottom");
        });
  }

  @Test
  void aFailureAfterAllThatWasDeclared() throws Exception {
    answersBehindTheFilter(
        "200 []abcd",
        (in, out) -> {
          out.setContentLength(4);
          out.getOutputStream().write("ab".getBytes(UTF_8));
          out.getOutputStream().write("cd".getBytes(UTF_8));
          throw new IllegalStateException("the work after the answer failed");
        });
  }

  @Test
  void aRequestThatTomcatCannotParse() throws Exception {
    answers(
        "413 []an error page",
        (in, out) -> {
          throw new InvalidParameterException("the form is too large", 413);
        });
  }

  /** HTTP/2 has no such limit. */
  @Test
  void aHeaderThatIsTooLargeForTomcatIsAFailureAndNoBlock() throws Exception {
    URI uri =
        web.full(
            profiles.credentials(),
            new MeshFilter(profiles)::register,
            (in, out) -> {
              out.setHeader("Cursor", "x".repeat(10_000));
              if (in.getParameter("faith") != null) {
                out.setHeader("Faith", readFaith());
              }
              out.getOutputStream().write(new byte[Integer.parseInt(in.getParameter("size"))]);
              if (in.getParameter("flush") != null) {
                out.flushBuffer();
              }
            });
    try (Scope scope = ads.enter("entry")) {
      HttpClient service = client(ads, "profiles", uri);
      for (HttpClient caller : List.of(plain("banner"), service)) {
        for (String query : List.of("?size=0", "?size=4", "?size=4&flush", "?size=200000")) {
          assertThat(answer(caller, uri.resolve(query), Version.HTTP_1_1))
              .as("%s %s", caller, query)
              .isEqualTo("500 []");
        }
      }
      assertThat(mesh.audit()).isEmpty();
      assertThatThrownBy(() -> answer(service, uri.resolve("?size=4&faith"), Version.HTTP_1_1))
          .isInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aFlushedStatusThatHasNoBody() throws Exception {
    answers(
        "205 []",
        (in, out) -> {
          out.setStatus(205);
          out.flushBuffer();
        });
  }

  /** Tomcat alone leaves the caller waiting for the rest. */
  @Test
  void aBodyThatIsShorterThanDeclaredFails() throws Exception {
    for (int size : List.of(0, 400, 100_000)) {
      answersBehindTheFilter(
          FAILURE,
          (in, out) -> {
            out.setContentLength(size + 1);
            out.getOutputStream().write(new byte[size]);
          });
    }
  }

  @Test
  void anErrorOrARedirectTakesThePlaceOfADeclaredBody() throws Exception {
    answersBehindTheFilter(
        "404 []an error page",
        (in, out) -> {
          out.setContentLength(1000);
          out.sendError(404);
        });
    answersBehindTheFilter(
        "302 []",
        (in, out) -> {
          out.setContentLength(1000);
          out.sendRedirect("/");
        });
  }

  @Test
  void aStatusThatIsSetWithinALargeBuffer() throws Exception {
    String report = "x".repeat(200_000);
    answers(
        "409 [17]" + report,
        (in, out) -> {
          out.setBufferSize(1 << 20);
          out.getOutputStream().print(report);
          out.setStatus(409);
          out.setHeader("Cursor", "17");
        });
  }

  @Test
  void aServletThatThrowsKeepsItsHeaders() throws Exception {
    answers(
        "500 [17]an error page",
        (in, out) -> {
          out.setHeader("Cursor", "17");
          out.setContentLength(100);
          out.getWriter().print("half");
          throw new IllegalStateException("failed");
        });
  }
}
