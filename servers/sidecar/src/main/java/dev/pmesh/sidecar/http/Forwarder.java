package dev.pmesh.sidecar.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.sidecar.program.Line;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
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
      send(request, work.token(), connection);
      reusable = answer(request.getMethod(), connection, response);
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

  /** Says whether the connection may take another request. */
  private static boolean answer(String method, Connection from, HttpServletResponse response)
      throws HttpException, IOException {
    ClassicHttpResponse answer;
    do {
      answer = from.receiveResponseHeader();
    } while (answer.getCode() < HttpStatus.SC_OK);
    from.line.receive(method);
    response.setStatus(answer.getCode());
    for (Header header : answer.getHeaders()) {
      if (HttpLine.isPassedOn(header.getName())
          || Ascii.equalsIgnoreCase(header.getName(), HttpHeaders.CONTENT_LENGTH)) {
        response.addHeader(header.getName(), header.getValue());
      }
    }
    if (MessageSupport.canResponseHaveBody(method, answer)) {
      from.receiveResponseEntity(answer);
      HttpEntity body = answer.getEntity();
      HttpLine.copy(
          from.line.body(body, method), body.getContentLength(), response.getOutputStream());
    }
    return DefaultConnectionReuseStrategy.INSTANCE.keepAlive(
        null, answer, HttpCoreContext.create());
  }

  @Override
  public void destroy() {
    idle.forEach(kept -> kept.close(CloseMode.GRACEFUL));
  }
}
