package dev.pmesh.http.clients;

import dev.pmesh.http.MeshHttpClient;
import feign.Request;
import feign.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient.Redirect;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Stands in for Feign's default client. Its others are on a library with a binding of its own. */
final class FeignBinding {
  private static final String ENCODING = "Content-Encoding";

  /** A subclass that opens the connection may give it a proxy, or any other setting. */
  private static final ClassValue<Boolean> CONNECTS_ITSELF =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> client) {
          try {
            String opener =
                client.getMethod("getConnection", URL.class).getDeclaringClass().getName();
            return !opener.equals("feign.Client$Default") && !opener.equals("feign.DefaultClient");
          } catch (NoSuchMethodException unknown) {
            return true;
          }
        }
      };

  private FeignBinding() {}

  /** Its connections take the settings that the application has given to all of their kind. */
  private static boolean hasUsualTls() {
    return UsualTls.is(HttpsURLConnection.getDefaultSSLSocketFactory())
        && HttpsURLConnection.getDefaultHostnameVerifier().getClass().getClassLoader() == null;
  }

  /** The response, or null if Feign is to connect by itself. */
  static @Nullable Object respond(Object client, boolean verifies, Object given, Object settings)
      throws IOException {
    Request request = (Request) given;
    Request.Options options = (Request.Options) settings;
    URI uri;
    try {
      uri = URI.create(request.url());
    } catch (IllegalArgumentException onlyAUrl) {
      return null;
    }
    MeshHttpClient guarded = StockClients.clientFor(uri, () -> verifies || !hasUsualTls());
    if (guarded == null || CONNECTS_ITSELF.get(client.getClass())) {
      return null;
    }
    var call =
        new BlockingCall(
            options.isFollowRedirects() ? guarded.withRedirects(Redirect.NORMAL) : guarded,
            uri,
            options.connectTimeoutMillis(),
            options.readTimeoutMillis(),
            options.readTimeoutMillis());
    request.headers().forEach((name, values) -> values.forEach(value -> call.header(name, value)));
    byte[] body = encoded(request);
    String method = request.httpMethod().name();
    BlockingCall.Answer answer =
        body == null
            ? call.send(method, null, 0)
            : call.send(method, out -> out.write(body), body.length);
    Map<String, Collection<String>> headers = new LinkedHashMap<>();
    answer.copyHeaders(
        false,
        (name, value) -> headers.computeIfAbsent(name, first -> new ArrayList<>()).add(value));
    String encoding = answer.response().headers().firstValue(ENCODING).orElse("");
    boolean known = answer.length() >= 0 && answer.length() <= Integer.MAX_VALUE;
    return Response.builder()
        .request(request)
        .status(answer.status())
        .headers(headers)
        .body(
            decoded(answer.body(), encoding),
            known && encoding.isEmpty() ? Integer.valueOf((int) answer.length()) : null)
        .build();
  }

  /** The default client itself compresses a body whose header asks for that. */
  private static byte @Nullable [] encoded(Request request) throws IOException {
    Collection<String> encodings = request.headers().getOrDefault(ENCODING, List.of());
    boolean gzip = encodings.contains("gzip");
    if (request.body() == null || !(gzip || encodings.contains("deflate"))) {
      return request.body();
    }
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out = gzip ? new GZIPOutputStream(bytes) : new DeflaterOutputStream(bytes)) {
      out.write(request.body());
    }
    return bytes.toByteArray();
  }

  private static InputStream decoded(InputStream body, String encoding) throws IOException {
    return switch (encoding) {
      case "gzip" -> new GZIPInputStream(body);
      case "deflate" -> new InflaterInputStream(body);
      default -> body;
    };
  }
}
