package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ObjectArrays;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.Enumeration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.tomcat.util.http.Parameters;
import org.jspecify.annotations.Nullable;

/** A request whose body has been read to find its fields, and is given again from memory. */
final class ReadRequest extends HttpServletRequestWrapper {
  private final boolean postedForm;
  private final byte[] body;
  private final ByteArrayInputStream unread;
  private @Nullable IOException failure;
  private @Nullable Parameters form;

  /**
   * The same request, unread, if the container would refuse its form as too long. A failure to read
   * is thrown to whoever reads the body next.
   */
  static HttpServletRequest of(HttpServletRequest container, int length, boolean isForm) {
    boolean postedForm = isForm && container.getMethod().equals("POST");
    int limit = TomcatConnections.connector(container).getMaxPostSize();
    return postedForm && limit >= 0 && length > limit
        ? container
        : new ReadRequest(container, length, postedForm);
  }

  private ReadRequest(HttpServletRequest container, int length, boolean postedForm) {
    super(container);
    this.postedForm = postedForm;
    body = read(length);
    unread = new ByteArrayInputStream(body);
  }

  private byte[] read(int length) {
    try {
      return super.getInputStream().readNBytes(length);
    } catch (IOException e) {
      failure = e;
      return new byte[0];
    }
  }

  byte[] body() {
    return body;
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    if (failure != null) {
      throw failure;
    }
    return new ServletInputStream() {
      @Override
      public int read() {
        return unread.read();
      }

      @Override
      public int read(byte[] into, int offset, int length) {
        return unread.read(into, offset, length);
      }

      @Override
      public boolean isFinished() {
        return unread.available() == 0;
      }

      @Override
      public boolean isReady() {
        return true;
      }

      @Override
      public void setReadListener(ReadListener listener) {
        throw GuardedRequest.unsupported("non-blocking input");
      }
    };
  }

  @Override
  public Map<String, String[]> getParameterMap() {
    if (!postedForm) {
      return super.getParameterMap();
    }
    Map<String, String[]> all = new LinkedHashMap<>(super.getParameterMap());
    Parameters fields = form();
    for (String name : Collections.list(fields.getParameterNames())) {
      all.merge(
          name,
          fields.getParameterValues(name),
          (query, posted) -> ObjectArrays.concat(query, posted, String.class));
    }
    return Collections.unmodifiableMap(all);
  }

  /** Parsed when it is first asked for, as the application may set the encoding until then. */
  private Parameters form() {
    if (failure != null) {
      throw new IllegalStateException("the form could not be read", failure);
    }
    if (form == null) {
      String encoding = getCharacterEncoding();
      Parameters parsed = new Parameters();
      parsed.setLimit(TomcatConnections.connector(this).getMaxParameterCount());
      parsed.setCharset(encoding == null ? ISO_8859_1 : Charset.forName(encoding));
      // Tomcat's parser decodes in place.
      parsed.processParameters(body.clone(), 0, body.length);
      form = parsed;
    }
    return form;
  }

  @Override
  public String @Nullable [] getParameterValues(String name) {
    String[] query = super.getParameterValues(name);
    String[] posted = postedForm ? form().getParameterValues(name) : null;
    if (query == null || posted == null) {
      return query == null ? posted : query;
    }
    return ObjectArrays.concat(query, posted, String.class);
  }

  @Override
  public @Nullable String getParameter(String name) {
    String[] values = getParameterValues(name);
    return values == null || values.length == 0 ? null : values[0];
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return Collections.enumeration(getParameterMap().keySet());
  }
}
