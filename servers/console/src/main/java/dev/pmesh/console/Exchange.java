package dev.pmesh.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.pmesh.protocol.tls.Identity;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** One request and its response. */
final class Exchange {
  static final ObjectMapper JSON = new ObjectMapper();

  private final Request request;
  private final Response response;
  private @Nullable Identity caller;

  Exchange(Request request, Response response) {
    this.request = request;
    this.response = response;
  }

  boolean fromOwnMachine() {
    return request.getConnectionMetaData().getRemoteSocketAddress()
            instanceof InetSocketAddress peer
        && peer.getAddress().isLoopbackAddress();
  }

  boolean encrypted() {
    return tls() != null;
  }

  Optional<Identity> certificate() {
    return Optional.ofNullable(tls())
        .map(EndPoint.SslSessionData::peerCertificates)
        .map(chain -> Identity.of(chain[0]));
  }

  Optional<String> bearerToken() {
    return Optional.ofNullable(request.getHeaders().get(HttpHeader.AUTHORIZATION))
        .filter(value -> value.startsWith("Bearer "))
        .map(value -> value.substring("Bearer ".length()));
  }

  void admit(Identity identity) {
    caller = identity;
  }

  Identity caller() {
    return Objects.requireNonNull(caller);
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

  /** The body, as a message of the admin API in its standard JSON form. */
  <B extends Message.Builder> B body(B builder) throws IOException {
    JsonFormat.parser().merge(Content.Source.asString(request, UTF_8), builder);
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
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    Content.Sink.write(response, true, ByteBuffer.wrap(body));
  }

  /** A body of unknown length. Only closing the writer tells the client that it is whole. */
  Writer stream(String type) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, type);
    return new OutputStreamWriter(Content.Sink.asOutputStream(response), UTF_8);
  }

  private EndPoint.@Nullable SslSessionData tls() {
    return request.getConnectionMetaData().getConnection().getEndPoint().getSslSessionData();
  }
}
