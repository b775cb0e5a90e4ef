package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The response that a servlet sees. Every way to commit it leads through the {@link Reply}. */
final class GuardedResponse extends HttpServletResponseWrapper {
  private static final int EARLY_HINTS = 103;

  private final Reply reply;
  private @Nullable PrintWriter writer;

  /** The writer's, which the response must go on naming. */
  private @Nullable String fixedCharset;

  GuardedResponse(HttpServletResponse container, Reply reply) {
    super(container);
    this.reply = reply;
  }

  @Override
  public ServletOutputStream getOutputStream() {
    return reply;
  }

  @Override
  public PrintWriter getWriter() {
    if (writer == null) {
      String charset = getCharacterEncoding();
      writer = new PrintWriter(new Text(reply, Charset.forName(charset)));
      fixedCharset = charset;
      setCharacterEncoding(charset);
    }
    return writer;
  }

  /** Once the response has gone, the container may be using its own for another request. */
  private void header(Runnable set) {
    if (reply.beforeHeader()) {
      set.run();
      if (fixedCharset != null) {
        reply.container().setCharacterEncoding(fixedCharset);
      }
    }
  }

  /** For an include, Tomcat puts a wrapper under this one, which ignores all but the body. */
  private boolean isIncluded() {
    return getResponse() != reply.container();
  }

  @Override
  public void flushBuffer() throws IOException {
    reply.flush();
  }

  @Override
  public boolean isCommitted() {
    return reply.awaitsErrorPage() || reply.committed() || super.isCommitted();
  }

  @Override
  public void resetBuffer() {
    reply.discard();
  }

  @Override
  public void reset() {
    if (isIncluded()) {
      return;
    }
    reply.discard();
    writer = null;
    fixedCharset = null;
    super.reset();
  }

  @Override
  public void sendError(int status) throws IOException {
    sendError(status, null);
  }

  /** With no page of the application's, plain text: the container's own would go unchecked. */
  @Override
  public void sendError(int status, @Nullable String message) throws IOException {
    // Early hints would send the headers before their check, and a client may do without them.
    if (status == EARLY_HINTS || isIncluded()) {
      return;
    }
    reply.discard();
    setStatus(status);
    if (reply.awaitErrorPage(status, message, null)) {
      return;
    }
    fixedCharset = null;
    setContentLengthLong(-1);
    setContentType("text/plain");
    setCharacterEncoding(UTF_8.name());
    setHeader("X-Content-Type-Options", "nosniff");
    reply.write(Objects.requireNonNullElse(message, "").getBytes(UTF_8));
    reply.close();
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    sendRedirect(location, SC_FOUND, true);
  }

  @Override
  public void sendRedirect(String location, int status) throws IOException {
    sendRedirect(location, status, true);
  }

  @Override
  public void sendRedirect(String location, boolean clearBuffer) throws IOException {
    sendRedirect(location, SC_FOUND, clearBuffer);
  }

  @Override
  public void sendRedirect(String location, int status, boolean clearBuffer) throws IOException {
    if (isIncluded()) {
      return;
    }
    if (clearBuffer) {
      reply.discard();
      setContentLengthLong(-1);
    }
    setStatus(status);
    setHeader("Location", location);
    reply.close();
  }

  @Override
  public void setTrailerFields(Supplier<Map<String, String>> trailers) {
    throw GuardedRequest.unsupported("trailers");
  }

  @Override
  public void setHeader(String name, String value) {
    header(() -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, String value) {
    header(() -> super.addHeader(name, value));
  }

  @Override
  public void setIntHeader(String name, int value) {
    header(() -> super.setIntHeader(name, value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    header(() -> super.addIntHeader(name, value));
  }

  @Override
  public void setDateHeader(String name, long value) {
    header(() -> super.setDateHeader(name, value));
  }

  @Override
  public void addDateHeader(String name, long value) {
    header(() -> super.addDateHeader(name, value));
  }

  @Override
  public void addCookie(Cookie cookie) {
    header(() -> super.addCookie(cookie));
  }

  @Override
  public void setContentType(String type) {
    header(() -> super.setContentType(type));
  }

  @Override
  public void setCharacterEncoding(String charset) {
    header(() -> super.setCharacterEncoding(charset));
  }

  @Override
  public void setCharacterEncoding(Charset charset) {
    header(() -> super.setCharacterEncoding(charset));
  }

  @Override
  public void setContentLength(int length) {
    setContentLengthLong(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    header(() -> super.setContentLengthLong(length));
  }

  @Override
  public void setLocale(Locale locale) {
    header(() -> super.setLocale(locale));
  }

  @Override
  public void setStatus(int status) {
    // The container sets this one itself, in no zone, after an asynchronous timeout or error.
    if (status == SC_INTERNAL_SERVER_ERROR && reply.abandoned()) {
      super.setStatus(status);
    } else {
      header(() -> super.setStatus(status));
    }
  }

  /** Encodes each write at once, so that its bytes count for the zone that wrote them. */
  private static final class Text extends Writer {
    private final Reply reply;
    private final Writer encoder;

    Text(Reply reply, Charset charset) {
      this.reply = reply;
      OutputStream unflushed =
          new OutputStream() {
            @Override
            public void write(int oneByte) throws IOException {
              reply.write(oneByte);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              reply.write(bytes, offset, length);
            }
          };
      this.encoder = new OutputStreamWriter(unflushed, charset);
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      encoder.write(text, offset, length);
      encoder.flush();
    }

    @Override
    public void flush() throws IOException {
      reply.flush();
    }

    @Override
    public void close() throws IOException {
      reply.close();
    }
  }
}
