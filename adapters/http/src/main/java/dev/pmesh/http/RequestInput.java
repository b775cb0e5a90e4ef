package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.net.HttpHeaders;
import dev.pmesh.policy.RequestSources;
import dev.pmesh.policy.RequestSources.Source;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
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

  private static final Pattern MEANT_METHOD = Pattern.compile("(?:^|&)_method=(\\w+)");
  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final Pattern LIKE_ASCII = Pattern.compile("(?i)|utf-?8|iso-8859-1|us-ascii");
  private static final Pattern URL = Pattern.compile("(?:[^/?]*//[^/?]*)?([^?]*)(.*)");

  /** What is known of a request from its earlier dispatches. */
  private static final class History {
    final Set<Source> entered = new HashSet<>();

    /** A dispatch adds its query to the earlier ones' parameters. */
    final Set<String> queries = new HashSet<>();

    @Nullable Set<String> bodyWords;
  }

  private final boolean mayReadBody;
  private HttpServletRequest request;
  private @Nullable History history;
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
    history();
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
    return List.of(mapped, decodePath(uri));
  }

  private static String decodePath(String sent) {
    return decode(MATRIX.matcher(sent).replaceAll("").replace("+", "%2B"), UTF_8);
  }

  private History history() {
    if (history == null) {
      history =
          request.getAttribute(History.class.getName()) instanceof History earlier
              ? earlier
              : new History();
      request.setAttribute(History.class.getName(), history);
      history.queries.add(text(request.getQueryString()));
      history.queries.add(text(request.getAttribute(RequestDispatcher.INCLUDE_QUERY_STRING)));
    }
    return history;
  }

  /** The sources that the request has been given, for the caller to add to. */
  Set<Source> entered() {
    return history().entered;
  }

  /** The method that a browser's preflight asks about, or that a form stands in for. */
  String meantMethod() {
    String asked = request.getHeader(HttpHeaders.ACCESS_CONTROL_REQUEST_METHOD);
    if (asked != null && request.getMethod().equals("OPTIONS")) {
      return asked;
    }
    byte[] form = request.getMethod().equals("POST") && isForm() ? body() : null;
    Matcher named =
        MEANT_METHOD.matcher(
            form == null ? "" : text(request.getQueryString()) + "&" + new String(form, UTF_8));
    return named.find() ? named.group(1).toUpperCase(Locale.ROOT) : request.getMethod();
  }

  /** Frameworks let a form, a parameter or a header name the method that is meant. */
  boolean mayChangeMethod() {
    return request.getMethod().equals("POST")
        || request.getMethod().equals("OPTIONS")
        || METHOD_PARAMETER.matcher(text(request.getQueryString())).find()
        || Collections.list(request.getHeaderNames()).stream()
            .anyMatch(name -> name.toLowerCase(Locale.ROOT).matches("x-.*method.*"));
  }

  boolean mayHave(Source source) {
    if (source.field().isEmpty()) {
      return true;
    }
    if (words == null) {
      words = new HashSet<>();
      readHead(words);
      Set<String> ofBody = hasBody() ? bodyWords() : Set.of();
      illegible = ofBody == null;
      words.addAll(ofBody == null ? Set.of() : ofBody);
    }
    return illegible || source.isIn(words);
  }

  /** A page's address comes again with each of its links and pictures, and so does what it held. */
  List<Source> ofReferrers(RequestSources all) {
    List<Source> sources = new ArrayList<>();
    for (String referrer : Collections.list(request.getHeaders(HttpHeaders.REFERER))) {
      Matcher url = URL.matcher(referrer);
      if (url.matches()) {
        Set<String> named = new HashSet<>();
        addParameters(url.group(1), url.group(2), named);
        for (Source source : all.at(decodePath(url.group(1)))) {
          // What a fixed path takes in a body is not in its address.
          if (source.isIn(named)
              && (!isLiteral(source) || (source.isFor("GET") && !named.isEmpty()))) {
            sources.add(source);
          }
        }
      }
    }
    return sources;
  }

  private static boolean isLiteral(Source source) {
    return !source.route().contains("{") && !source.route().contains("*");
  }

  private void readHead(Set<String> into) {
    addParameters(request.getRequestURI(), String.join("&", history().queries), into);
    for (String name : Collections.list(request.getHeaderNames())) {
      RequestSources.words(name + " " + name.replaceFirst("^[Xx]-", ""), into);
    }
    for (String cookies : Collections.list(request.getHeaders(HttpHeaders.COOKIE))) {
      addDecoded(cookies, into);
    }
  }

  private static void addParameters(String path, String query, Set<String> into) {
    addDecoded(query, into);
    MATRIX.matcher(path).results().forEach(parameters -> addDecoded(parameters.group(), into));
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

  /** Null unless the whole body could be searched. */
  private @Nullable Set<String> bodyWords() {
    byte[] body = history().bodyWords == null && (isForm() || isJson()) ? body() : null;
    if (body != null) {
      Set<String> found = new HashSet<>();
      if (isForm()) {
        addDecoded(new String(body, UTF_8) + "&" + new String(body, ISO_8859_1), found);
      } else {
        try (JsonParser parser = JSON.createParser(body)) {
          while (parser.nextToken() != null) {
            RequestSources.words(parser.getText(), found);
          }
        } catch (IOException malformed) {
          return null;
        }
      }
      history().bodyWords = found;
    }
    return history().bodyWords;
  }

  private boolean isForm() {
    return mediaType().equals("application/x-www-form-urlencoded");
  }

  private boolean isJson() {
    return mediaType().endsWith("/json") || mediaType().endsWith("+json");
  }

  private String mediaType() {
    return text(request.getContentType()).split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
  }

  /** Null if it cannot be read whole here, or an application may take it for other characters. */
  private byte @Nullable [] body() {
    long length = request.getContentLengthLong();
    if (mayReadBody
        && !(request instanceof ReadRequest)
        && length >= 0
        && length <= MAX_BODY_BYTES
        && request.getHeader(HttpHeaders.CONTENT_ENCODING) == null
        && request.getHeader(MeshHeaders.FRAMES) == null
        && LIKE_ASCII.matcher(text(request.getCharacterEncoding())).matches()) {
      request = ReadRequest.of(request, (int) length, isForm());
    }
    return request instanceof ReadRequest read && read.body().length == length ? read.body() : null;
  }

  /** The application chooses the character set, so the text is read in both that are usual. */
  private static void addDecoded(String encoded, Set<String> into) {
    RequestSources.words(decode(encoded, UTF_8), into);
    RequestSources.words(decode(encoded, ISO_8859_1), into);
  }

  private static String decode(String encoded, Charset charset) {
    return URLDecoder.decode(STRAY_PERCENT.matcher(encoded).replaceAll("%25"), charset);
  }

  private static String text(@Nullable Object value) {
    return Objects.toString(value, "");
  }
}
