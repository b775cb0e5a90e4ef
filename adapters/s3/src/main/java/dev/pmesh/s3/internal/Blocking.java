package dev.pmesh.s3.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.enforcer.Denial;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Request;

/** The blocking client. All of a request runs on its caller's thread. */
record Blocking(S3Client client) implements Transport {
  @Override
  public <R> CompletableFuture<R> send(S3Request request, Class<R> response) {
    return call(request, null, null, response);
  }

  private <R> CompletableFuture<R> call(
      S3Request request, @Nullable Class<?> type, @Nullable Object more, Class<R> response) {
    return Stages.attempt(
        () ->
            completedFuture(
                response.cast(Operations.call(S3Client.class, client, request, type, more))));
  }

  @Override
  public <R> CompletableFuture<R> upload(
      S3Request request, Object body, Upload watch, Class<R> response) {
    RequestBody given = (RequestBody) body;
    ContentStreamProvider watched =
        () -> {
          InputStream stream = given.contentStreamProvider().newStream();
          return new Checked(stream, OwnHttp::endClaim, watch::check);
        };
    RequestBody sent =
        given
            .optionalContentLength()
            .map(length -> RequestBody.fromContentProvider(watched, length, given.contentType()))
            .orElseGet(() -> RequestBody.fromContentProvider(watched, given.contentType()));
    return call(request, RequestBody.class, sent, response);
  }

  @Override
  public CompletableFuture<Object> download(
      GetObjectRequest request, Object transformer, Download checks) {
    @SuppressWarnings("unchecked") // The client's method takes no other.
    var given = (ResponseTransformer<GetObjectResponse, Object>) transformer;
    var checked =
        new ResponseTransformer<GetObjectResponse, Object>() {
          @Override
          public Object transform(GetObjectResponse response, AbortableInputStream body)
              throws Exception {
            Runnable check =
                () -> {
                  Denial denial = checks.check();
                  if (denial != null) {
                    body.abort();
                    throw denial.await();
                  }
                };
            GetObjectResponse shown = checks.begin(response);
            check.run();
            InputStream stream = new Checked(body, () -> {}, check);
            return given.transform(shown, AbortableInputStream.create(stream, body));
          }

          @Override
          public boolean needsConnectionLeftOpen() {
            return given.needsConnectionLeftOpen();
          }
        };
    return call(request, ResponseTransformer.class, checked, Object.class);
  }

  @Override
  public @Nullable Long length(Object body) {
    return ((RequestBody) body).optionalContentLength().orElse(null);
  }

  @Override
  public boolean isFile(Object body) {
    String kind = ((RequestBody) body).contentStreamProvider().name();
    return kind.equals(ContentStreamProvider.ProviderType.FILE.getName());
  }

  /** Runs a step before each read, and a check before its caller gets what was read. */
  private static final class Checked extends FilterInputStream {
    private final Runnable before;
    private final Runnable check;

    Checked(InputStream stream, Runnable before, Runnable check) {
      super(stream);
      this.before = before;
      this.check = check;
    }

    @Override
    public int read() throws IOException {
      before.run();
      int next = in.read();
      check.run();
      return next;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      before.run();
      int count = in.read(into, offset, length);
      try {
        check.run();
      } catch (RuntimeException denied) {
        Arrays.fill(into, offset, offset + Math.max(count, 0), (byte) 0);
        throw denied;
      }
      return count;
    }
  }
}
