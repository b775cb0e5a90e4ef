package dev.pmesh.http;

import dev.pmesh.exits.Readers;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import javax.net.ssl.SSLSession;

/** A response that raises the zone of whoever reads it, however it got there. */
final class ZonedResponse<T> implements HttpResponse<T> {
  private final HttpResponse<T> response;
  private final Readers readers;

  ZonedResponse(HttpResponse<T> response, Readers readers) {
    this.response = response;
    this.readers = readers;
  }

  private HttpResponse<T> read() {
    readers.read();
    return response;
  }

  /** The body may be a stream, whose later pieces have labels of their own. */
  @Override
  public T body() {
    readers.follow();
    return response.body();
  }

  @Override
  public int statusCode() {
    return read().statusCode();
  }

  @Override
  public HttpHeaders headers() {
    return read().headers();
  }

  @Override
  public HttpRequest request() {
    return read().request();
  }

  @Override
  public URI uri() {
    return read().uri();
  }

  @Override
  public Optional<HttpResponse<T>> previousResponse() {
    return Optional.empty();
  }

  @Override
  public Optional<SSLSession> sslSession() {
    return response.sslSession();
  }

  @Override
  public HttpClient.Version version() {
    return response.version();
  }

  @Override
  public String toString() {
    return read().toString();
  }
}
