package dev.pmesh.sidecar.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.sidecar.program.Line;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each request that the filter has admitted to the program, in that request's zone. */
final class Forwarder extends HttpServlet {
  private static final Logger log = LoggerFactory.getLogger(Forwarder.class);

  /** Shorter than any common server keeps an idle connection, as a request cannot be sent twice. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private final transient Program program;
  private final transient Owner owner;
  private final int port;
  private final transient Deque<Connection> idle = new ConcurrentLinkedDeque<>();
  private final transient ExecutorService readers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-answer-%d").build());

  private static final class Connection extends DefaultBHttpClientConnection {
    final HttpLine line;
    long usedNanos;

    Connection(Line to) throws IOException {
      super(HttpLine.LIMITS, null, ISO_8859_1.newEncoder());
      line = new HttpLine(to);
      bind(line);
    }
  }

  Forwarder(Program program, Owner owner, int port) {
    this.program = program;
    this.owner = owner;
    this.port = port;
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    Connection connection;
    try {
      connection = connection();
    } catch (ConnectException e) {
      log.warn("A request failed: the program does not listen on port {}", port);
      response.sendError(HttpServletResponse.SC_BAD_GATEWAY);
      return;
    }
    boolean reusable = false;
    try (Program.Request work = program.newRequest()) {
      connection.line.beginExchange(work.peer(), Zone.current());
      Answer answer = ask(request, work.token(), connection);
      passOn(answer, request.getMethod(), connection.line, response);
      reusable = answer.keepsAlive() && !connection.line.wasDeclined();
    } catch (HttpException | IOException failure) {
      if (response.isCommitted() || FlowException.behind(failure) != null) {
        throw new IOException("the response was cut short", FlowException.behind(failure));
      }
      connection.line.receive(request.getMethod());
      response.reset();
      response.sendError(HttpServletResponse.SC_BAD_GATEWAY);
    } finally {
      if (reusable) {
        connection.usedNanos = System.nanoTime();
        idle.push(connection);
      } else {
        connection.close(CloseMode.GRACEFUL);
      }
    }
  }

  private Connection connection() throws IOException {
    for (Connection kept = idle.poll(); kept != null; kept = idle.poll()) {
      if (System.nanoTime() - kept.usedNanos < IDLE_NANOS) {
        return kept;
      }
      kept.close(CloseMode.GRACEFUL);
    }
    return new Connection(Line.to(port, owner));
  }

  private Answer ask(HttpServletRequest request, @Nullable String token, Connection connection)
      throws HttpException, IOException {
    String method = request.getMethod();
    if (request.getContentLengthLong() <= HttpLine.PIECE_BYTES
        && request.getHeader(HttpHeaders.TRANSFER_ENCODING) == null) {
      // The socket takes this much whether or not the program reads.
      send(request, token, connection);
      return Answer.read(connection, method);
    }
    EarlyAnswer early = new EarlyAnswer(connection, connection.line.getSocket(), method, readers);
    try {
      send(request, token, connection);
    } catch (IOException failure) {
      if (!connection.line.wasDeclined()) {
        throw failure;
      }
      // The caller may not listen before it has sent all.
      request.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    return early.afterTheRequest();
  }

  private static void send(HttpServletRequest request, @Nullable String token, Connection to)
      throws HttpException, IOException {
    String query = request.getQueryString();
    ClassicHttpRequest copy =
        new BasicClassicHttpRequest(
            request.getMethod(),
            null,
            null,
            request.getRequestURI() + (query == null ? "" : "?" + query));
    copy.addHeader(HttpHeaders.HOST, request.getHeader(HttpHeaders.HOST));
    for (String name : Collections.list(request.getHeaderNames())) {
      if (HttpLine.isPassedOn(name)) {
        Collections.list(request.getHeaders(name)).forEach(value -> copy.addHeader(name, value));
      }
    }
    if (token != null) {
      copy.addHeader(Program.TOKEN, token);
    }
    long length = request.getContentLengthLong();
    if (length >= 0 || request.getHeader(HttpHeaders.TRANSFER_ENCODING) != null) {
      to.line.attach(copy, request.getInputStream(), length);
    }
    to.sendRequestHeader(copy);
    to.sendRequestEntity(copy);
    to.flush();
  }

  private static void passOn(
      Answer answer, String method, HttpLine from, HttpServletResponse response)
      throws IOException {
    from.receive(method);
    response.setStatus(answer.head().getCode());
    for (Header header : answer.head().getHeaders()) {
      if (HttpLine.isPassedOn(header.getName())
          || Ascii.equalsIgnoreCase(header.getName(), HttpHeaders.CONTENT_LENGTH)) {
        response.addHeader(header.getName(), header.getValue());
      }
    }
    HttpEntity body = answer.head().getEntity();
    if (body != null) {
      HttpLine.copy(from.body(body, method), body.getContentLength(), response.getOutputStream());
    }
  }

  @Override
  public void destroy() {
    readers.shutdown();
    idle.forEach(kept -> kept.close(CloseMode.GRACEFUL));
  }
}
