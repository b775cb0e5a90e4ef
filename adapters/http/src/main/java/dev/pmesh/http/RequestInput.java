package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.net.HttpHeaders;
import com.google.common.net.MediaType;
import dev.pmesh.policy.RequestSources;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a caller has sent, as far as sources depend on it. A request has a field unless all of it
 * can be read, and the field's name is nowhere in it.
 */
final class RequestInput {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern MATRIX = Pattern.compile(";[^/]*");

  /** {@code _method}, with any of its characters encoded. */
  private static final Pattern METHOD_PARAMETER =
      Pattern.compile("(?i)(^|&)(_|%5f)([method]|%[67].){6}=");

  private final boolean mayReadBody;
  private HttpServletRequest request;
  private @Nullable Set<String> words;
  private boolean illegible;

  private RequestInput(HttpServletRequest request, boolean mayReadBody) {
    this.request = request;
    this.mayReadBody = mayReadBody;
  }

  /** For a caller that goes on with {@link #request()}. */
  static RequestInput of(HttpServletRequest request) {
    return new RequestInput(request, true);
  }

  /** For one that cannot replace the request, whose body may then have any field. */
  static RequestInput withUnreadBody(HttpServletRequest request) {
    return new RequestInput(request, false);
  }

  /** The request, with its body again if that has been read here. */
  HttpServletRequest request() {
    return request;
  }

  /** The path as the container maps it, and as sent: frameworks match that, dots and all. */
  List<String> paths() {
    if (request.getDispatcherType() == DispatcherType.INCLUDE) {
      return List.of(
          request.getServletContext().getContextPath()
              + text(request.getAttribute(RequestDispatcher.INCLUDE_SERVLET_PATH))
              + text(request.getAttribute(RequestDispatcher.INCLUDE_PATH_INFO)));
    }
    String mapped =
        request.getServletContext().getContextPath()
            + request.getServletPath()
            + text(request.getPathInfo());
    String uri = request.getRequestURI();
    if (uri.equals(mapped)) {
      return List.of(mapped);
    }
    String sent = MATRIX.matcher(uri).replaceAll("").replace("+", "%2B");
    try {
      return List.of(mapped, URLDecoder.decode(sent, UTF_8));
    } catch (IllegalArgumentException malformed) {
      return List.of(mapped, uri);
    }
  }

  /** Frameworks let a form, a parameter or a header name the method that is meant. */
  boolean mayChangeMethod() {
    return request.getMethod().equals("POST")
        || METHOD_PARAMETER.matcher(text(request.getQueryString())).find()
        || Collections.list(request.getHeaderNames()).stream()
            .anyMatch(name -> name.toLowerCase(Locale.ROOT).matches("x-.*method.*"));
  }

  boolean mayHave(RequestSources.Source source) {
    if (source.field().isEmpty()) {
      return true;
    }
    if (words == null) {
      words = new HashSet<>();
      try {
        readHead(words);
        illegible = hasBody() && !readBody(words);
      } catch (IOException | IllegalArgumentException | IllegalStateException malformed) {
        illegible = true;
      }
    }
    return illegible || source.isIn(words);
  }

  private void readHead(Set<String> into) {
    addDecoded(text(request.getQueryString()), UTF_8, into);
    MATRIX
        .matcher(request.getRequestURI())
        .results()
        .forEach(parameters -> addDecoded(parameters.group(), UTF_8, into));
    for (String name : Collections.list(request.getHeaderNames())) {
      RequestSources.words(name + " " + name.replaceFirst("^[Xx]-", ""), into);
    }
    for (String cookies : Collections.list(request.getHeaders(HttpHeaders.COOKIE))) {
      addDecoded(cookies, UTF_8, into);
    }
    // A form that was sent with GET comes again with each link of the next page.
    for (String referrer : Collections.list(request.getHeaders(HttpHeaders.REFERER))) {
      int query = referrer.indexOf('?');
      addDecoded(query < 0 ? "" : referrer.substring(query), UTF_8, into);
    }
  }

  /** Over HTTP/2, only the stream's state tells of a body of unknown length. */
  private boolean hasBody() {
    long length = request.getContentLengthLong();
    if (length >= 0) {
      return length > 0;
    }
    return request.getHeader(HttpHeaders.TRANSFER_ENCODING) != null
        || (!request.getProtocol().startsWith("HTTP/1") && TomcatConnections.hasBody(request));
  }

  /** Says whether the whole body could be read. */
  private boolean readBody(Set<String> into) throws IOException {
    long length = request.getContentLengthLong();
    if (!mayReadBody
        || length < 0
        || length > MAX_BODY_BYTES
        || request.getHeader(HttpHeaders.CONTENT_ENCODING) != null) {
      return false;
    }
    MediaType type = MediaType.parse(text(request.getContentType()));
    boolean form = type.is(MediaType.FORM_DATA);
    if (!form && !type.subtype().equals("json") && !type.subtype().endsWith("+json")) {
      return false;
    }
    Charset charset = type.charset().or(UTF_8);
    ReadRequest read = new ReadRequest(request, (int) length, form);
    request = read;
    String body = charset.newDecoder().decode(ByteBuffer.wrap(read.body())).toString();
    if (form) {
      addDecoded(body, charset, into);
    } else {
      try (JsonParser parser = JSON.createParser(body)) {
        while (parser.nextToken() != null) {
          RequestSources.words(parser.getText(), into);
        }
      }
    }
    return read.body().length == length;
  }

  private static void addDecoded(String encoded, Charset charset, Set<String> into) {
    String decoded = URLDecoder.decode(encoded, charset);
    if (decoded.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException("it is in another character set");
    }
    RequestSources.words(decoded, into);
  }

  private static String text(@Nullable Object value) {
    return Objects.toString(value, "");
  }
}
