package dev.pmesh.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.pmesh.protocol.tls.Identity;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** One request and its response. */
final class Exchange {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final int MAX_TOKENS = 500_000;
  private static final int SMALL_BODY_BYTES = 4 << 20;
  private static final Pattern PASSED_ON =
      Pattern.compile("via|forwarded|x-forwarded-.*|x-real-ip");

  private static final List<String> PARAMETERS =
      List.of(
          "at",
          "category",
          "destination",
          "destinations",
          "focus",
          "format",
          "id",
          "kind",
          "limit",
          "member",
          "part",
          "reference",
          "service",
          "since",
          "source",
          "until",
          "version");

  private final Request request;
  private final Response response;
  private @Nullable Identity caller;
  private BooleanSupplier stillAdmitted = () -> true;

  Exchange(Request request, Response response) {
    this.request = request;
    this.response = response;
  }

  /**
   * A proxy on this machine has its address too, and a page of another site can be pointed at it.
   * So the request must also name this machine, and bear no mark of having been passed on.
   */
  boolean fromOwnMachine() {
    String host = Objects.requireNonNullElse(request.getHttpURI().getHost(), "");
    return (host.equalsIgnoreCase("localhost")
            || (InetAddresses.isUriInetAddress(host)
                && InetAddresses.forUriString(host).isLoopbackAddress()))
        && request.getHeaders().stream()
            .noneMatch(field -> PASSED_ON.matcher(field.getLowerCaseName()).matches())
        && request.getConnectionMetaData().getRemoteSocketAddress()
            instanceof InetSocketAddress peer
        && peer.getAddress().isLoopbackAddress();
  }

  boolean encrypted() {
    return tls() != null;
  }

  Optional<Identity> certificate() {
    return shown().map(Identity::of);
  }

  /** When the caller's certificate expires. It must have shown one. */
  Instant certifiedUntil() {
    return shown().orElseThrow().getNotAfter().toInstant();
  }

  private Optional<X509Certificate> shown() {
    return Optional.ofNullable(tls())
        .map(EndPoint.SslSessionData::peerCertificates)
        .map(chain -> chain[0]);
  }

  Optional<String> bearerToken() {
    return Optional.ofNullable(request.getHeaders().get(HttpHeader.AUTHORIZATION))
        .filter(value -> value.startsWith("Bearer "))
        .map(value -> value.substring("Bearer ".length()));
  }

  /** {@code still} is asked before each write, as a session may end while its answer is sent. */
  void admit(Identity identity, BooleanSupplier still) {
    stillAdmitted = still;
    caller = identity;
  }

  Identity caller() {
    return Objects.requireNonNull(caller);
  }

  /** A misspelt filter must not pass for no filter. */
  void requireKnownParameters() {
    for (String name : Request.extractQueryParameters(request).getNames()) {
      if (!PARAMETERS.contains(name)) {
        throw new HttpProblem(400, "the parameter '" + name + "' is not one of " + PARAMETERS);
      }
    }
  }

  /** A query parameter, or null if it is absent or empty. */
  @Nullable String parameter(String name) {
    String value = Request.extractQueryParameters(request).getValue(name);
    return value == null || value.isEmpty() ? null : value;
  }

  String parameter(String name, String fallback) {
    return Objects.requireNonNullElse(parameter(name), fallback);
  }

  String required(String name) {
    String value = parameter(name);
    if (value == null) {
      throw new HttpProblem(400, "the parameter '" + name + "' is missing");
    }
    return value;
  }

  /** A parameter that is a whole number from 1 up. */
  long positive(String name) {
    Long number = Longs.tryParse(required(name));
    if (number == null || number < 1) {
      throw new HttpProblem(
          400, name + " must be a number from 1 up, not '" + required(name) + "'");
    }
    return number;
  }

  /** Whether the body is large, or may turn out to be. */
  boolean isLarge() {
    return request.getLength() > SMALL_BODY_BYTES
        || (request.getLength() < 0 && request.getMethod().equals("POST"));
  }

  /** The body, as a message of the admin API in its standard JSON form. */
  <B extends Message.Builder> B body(B builder) throws IOException {
    String text = Content.Source.asString(request, UTF_8);
    // Protobuf's parser first builds a tree, at dozens of times the size of a list of digits.
    try (JsonParser tokens = JSON.createParser(text)) {
      for (int count = 0; tokens.nextToken() != null; count++) {
        if (count > MAX_TOKENS) {
          throw new HttpProblem(413, "the body has over " + MAX_TOKENS + " JSON values");
        }
      }
    } catch (JsonProcessingException e) {
      throw new HttpProblem(400, "the body is not JSON: " + e.getOriginalMessage());
    }
    requireAdmitted();
    JsonFormat.parser().merge(text, builder);
    return builder;
  }

  void json(Object value) throws IOException {
    String text =
        value instanceof Message message
            ? JsonFormat.printer().alwaysPrintFieldsWithNoPresence().print(message)
            : JSON.writeValueAsString(value);
    send("application/json", text.getBytes(UTF_8));
  }

  void status(int status) {
    response.setStatus(status);
  }

  void send(String type, byte[] body) throws IOException {
    if (response.getStatus() < 400) {
      requireAdmitted();
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    Content.Sink.write(response, true, ByteBuffer.wrap(body));
  }

  /** A body of unknown length. Only closing the writer tells the client that it is whole. */
  Writer stream(String type) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    Content.Sink checked =
        (last, bytes, written) -> {
          if (stillAdmitted.getAsBoolean()) {
            response.write(last, bytes, written);
          } else {
            written.failed(ended());
          }
        };
    return new OutputStreamWriter(Content.Sink.asOutputStream(checked), UTF_8);
  }

  private void requireAdmitted() {
    if (!stillAdmitted.getAsBoolean()) {
      throw ended();
    }
  }

  private static HttpProblem ended() {
    return new HttpProblem(401, "the session has ended");
  }

  private EndPoint.@Nullable SslSessionData tls() {
    return request.getConnectionMetaData().getConnection().getEndPoint().getSslSessionData();
  }
}
