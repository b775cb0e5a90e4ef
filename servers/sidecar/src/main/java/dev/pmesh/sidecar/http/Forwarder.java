package dev.pmesh.sidecar.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Departure;
import dev.pmesh.sidecar.program.Line;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each request that the filter has admitted to the program, in that request's zone. */
final class Forwarder extends HttpServlet {
  private static final Logger log = LoggerFactory.getLogger(Forwarder.class);

  /** Those that may be sent again, although the program may have read them. */
  private static final Set<String> SAFE_METHODS = Set.of("GET", "HEAD", "OPTIONS");

  /** How long a program may go on with a request, and use its token, once the caller has left. */
  private static final Duration GRACE = Duration.ofMinutes(1);

  private final transient Program program;
  private final transient Owner owner;
  private final int port;
  private final transient IdleLimit limit = new IdleLimit();
  private final transient Deque<Connection> idle = new ConcurrentLinkedDeque<>();
  private final transient ExecutorService readers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-answer-%d").build());

  private static final class Connection extends DefaultBHttpClientConnection {
    final HttpLine line;
    final String caller;
    long usedNanos;

    /** How long it had been idle before its present request, or -1 if that is its first. */
    long restedNanos = -1;

    /** Of all that has passed on it. Any of that may still come back, as a later answer. */
    Label carried = Label.PUBLIC;

    Connection(Line to, String caller) throws IOException {
      super(HttpLine.LIMITS, null, ISO_8859_1.newEncoder());
      line = new HttpLine(to);
      bind(line);
      this.caller = caller;
    }

    long idleNanos() {
      return System.nanoTime() - usedNanos;
    }

    /** Whether the program has sent what nobody asked for. */
    boolean hasSurplus() {
      try {
        return line.withoutWaiting(() -> isDataAvailable(Timeout.ONE_MILLISECOND));
      } catch (IOException broken) {
        return true;
      }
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
    try (Program.Request work = program.newRequest()) {
      while (!forward(request, response, work)) {
        log.debug("The program closed an idle connection as a request went out");
      }
    }
  }

  /** Gives false if the request is to be sent again, which is then on a new connection. */
  private boolean forward(
      HttpServletRequest request, HttpServletResponse response, Program.Request work)
      throws IOException {
    Connection connection;
    try {
      connection = connection(request.getServletConnection().getConnectionId(), work);
    } catch (ConnectException e) {
      log.warn("A request did not reach the program on port {}: {}", port, e.getMessage());
      response.sendError(HttpServletResponse.SC_BAD_GATEWAY);
      return true;
    }
    boolean reusable = false;
    try (Departure watch = watchCaller(request, connection.line.getSocket())) {
      connection.line.beginExchange(work.peer(), Zone.current());
      Answer answer = ask(request, work.token(), connection);
      passOn(answer, request.getMethod(), connection.line, response);
      connection.carried = work.got();
      // A server that turns a request down has seldom read its body.
      boolean mayBeUnread =
          hasBody(request) && answer.head().getCode() >= HttpStatus.SC_REDIRECTION;
      reusable = answer.keepsAlive() && !connection.line.wasDeclined() && !mayBeUnread;
    } catch (HttpException | IOException failure) {
      if (response.isCommitted() || FlowException.behind(failure) != null) {
        throw new IOException("the response was cut short", FlowException.behind(failure));
      }
      if (wasClosedAsIdle(connection)) {
        limit.closedWithin(connection.restedNanos);
        if (SAFE_METHODS.contains(request.getMethod()) && !hasBody(request)) {
          return false;
        }
      }
      connection.line.receive(request.getMethod());
      response.reset();
      response.sendError(HttpServletResponse.SC_BAD_GATEWAY);
    } finally {
      if (reusable && !connection.line.getSocket().isOutputShutdown()) {
        connection.usedNanos = System.nanoTime();
        idle.push(connection);
      } else {
        connection.close(CloseMode.GRACEFUL);
      }
    }
    return true;
  }

  /**
   * As far as that can be told of a failure. If the caller has left, the close was the sidecar's.
   */
  private static boolean wasClosedAsIdle(Connection failed) {
    return failed.restedNanos >= 0
        && !failed.line.hasHeard()
        && !failed.line.getSocket().isOutputShutdown()
        && failed.line.hasEnded();
  }

  private static Departure watchCaller(HttpServletRequest request, Socket toProgram) {
    return Departure.watch(
        new InetSocketAddress(request.getLocalAddr(), request.getLocalPort()),
        new InetSocketAddress(request.getRemoteAddr(), request.getRemotePort()),
        time -> {
          if (time.isZero()) {
            toProgram.shutdownOutput();
          } else if (time.compareTo(GRACE) > 0) {
            toProgram.close();
          }
        });
  }

  private static boolean hasBody(HttpServletRequest request) {
    return request.getContentLengthLong() > 0
        || request.getHeader(HttpHeaders.TRANSFER_ENCODING) != null;
  }

  /**
   * Nothing shows for sure that the program has read all of a request, or will not answer again. So
   * a connection serves one connection of one caller's, and only requests that may see its past.
   */
  private Connection connection(String caller, Program.Request work) throws IOException {
    Connection replaced = idle.peekLast();
    for (Connection kept : List.copyOf(idle)) {
      if (kept.caller.equals(caller)) {
        replaced = kept;
      } else if (!limit.allows(kept.idleNanos()) && idle.remove(kept)) {
        kept.close(CloseMode.GRACEFUL);
      }
    }
    if (replaced != null && idle.remove(replaced)) {
      if (replaced.caller.equals(caller)
          && Zone.current().label().join(work.got()).covers(replaced.carried)
          && isSound(replaced)) {
        return replaced;
      }
      // A server with one thread takes no other while it has this one.
      replaced.close(CloseMode.GRACEFUL);
    }
    return new Connection(Line.to(port, owner), caller);
  }

  private boolean isSound(Connection kept) {
    kept.restedNanos = kept.idleNanos();
    if (!limit.allows(kept.restedNanos) || kept.hasSurplus()) {
      return false;
    }
    boolean closed = kept.line.hasEnded();
    if (closed) {
      limit.closedWithin(kept.restedNanos);
    }
    return !closed;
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
      if (body.getContentLength() < 0) {
        // A stream's first event may be long in coming.
        response.flushBuffer();
      }
      HttpLine.copy(from.body(body, method), body.getContentLength(), response.getOutputStream());
    }
  }

  @Override
  public void destroy() {
    readers.shutdown();
    idle.forEach(kept -> kept.close(CloseMode.GRACEFUL));
  }
}
