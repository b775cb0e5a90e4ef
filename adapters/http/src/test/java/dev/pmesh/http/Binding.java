package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.FlowException;
import feign.Client;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import okhttp3.Call;
import okhttp3.Callback;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.apache.hc.client5.http.async.methods.SimpleHttpResponse;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.async.CloseableHttpAsyncClient;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.StringEntity;

/** A stock client as it comes, used as its own manual says. All follow redirects. */
enum Binding {
  JDK {
    @Override
    String call(URI uri, String body) throws Exception {
      return JDKS.get().send(jdk(uri, body), BodyHandlers.ofString()).body();
    }
  },
  JDK_ASYNC {
    @Override
    String call(URI uri, String body) throws Exception {
      return JDKS.get().sendAsync(jdk(uri, body), BodyHandlers.ofString()).get().body();
    }
  },
  OKHTTP {
    @Override
    String call(URI uri, String body) throws IOException {
      try (Response response = okHttp(uri, body).execute()) {
        return response.body().string();
      }
    }
  },
  OKHTTP_ASYNC {
    @Override
    String call(URI uri, String body) throws Exception {
      return enqueue(okHttp(uri, body)).get();
    }
  },
  APACHE {
    @Override
    String call(URI uri, String body) throws IOException {
      var post = new HttpPost(uri);
      post.setEntity(new StringEntity(body));
      return APACHES.get().execute(post, response -> EntityUtils.toString(response.getEntity()));
    }
  },
  APACHE_ASYNC {
    @Override
    String call(URI uri, String body) throws Exception {
      return apacheAsync(uri, body).get().getBodyText();
    }
  },
  FEIGN {
    @Override
    String call(URI uri, String body) throws IOException {
      var post =
          feign.Request.create(
              feign.Request.HttpMethod.POST,
              uri.toString(),
              Map.of(),
              body.getBytes(UTF_8),
              UTF_8,
              null);
      try (InputStream answer =
          new Client.Default(null, null)
              .execute(post, new feign.Request.Options())
              .body()
              .asInputStream()) {
        return new String(answer.readAllBytes(), UTF_8);
      }
    }
  };

  static final Supplier<OkHttpClient> OKHTTPS = Suppliers.memoize(OkHttpClient::new);
  static final Supplier<CloseableHttpClient> APACHES =
      Suppliers.memoize(HttpClients::createDefault);
  private static final Supplier<HttpClient> JDKS =
      Suppliers.memoize(
          () -> HttpClient.newBuilder().followRedirects(HttpClient.Redirect.ALWAYS).build());
  private static final Supplier<CloseableHttpAsyncClient> ASYNC_APACHES =
      Suppliers.memoize(
          () -> {
            CloseableHttpAsyncClient client = HttpAsyncClients.createDefault();
            client.start();
            return client;
          });

  /** Builds the clients in no request, as a service does at its start. */
  static void startAll() {
    var unused = List.of(OKHTTPS.get(), APACHES.get(), JDKS.get(), ASYNC_APACHES.get());
  }

  abstract String call(URI uri, String body) throws Exception;

  /** Gives the response's body, or throws the block or refusal behind the client's failure. */
  String post(URI uri, String body) throws Exception {
    try {
      return call(uri, body);
    } catch (Exception e) {
      FlowException denied = FlowException.behind(e);
      throw denied == null ? e : denied;
    }
  }

  private static HttpRequest jdk(URI uri, String body) {
    return HttpRequest.newBuilder(uri).POST(BodyPublishers.ofString(body)).build();
  }

  static Call okHttp(URI uri, String body) {
    RequestBody content = RequestBody.create(body.getBytes(UTF_8));
    return OKHTTPS.get().newCall(new Request.Builder().url(uri.toString()).post(content).build());
  }

  static Future<SimpleHttpResponse> apacheAsync(URI uri, String body) {
    return ASYNC_APACHES
        .get()
        .execute(
            SimpleRequestBuilder.post(uri).setBody(body, ContentType.TEXT_PLAIN).build(), null);
  }

  static CompletableFuture<String> enqueue(Call call) {
    var answer = new CompletableFuture<String>();
    call.enqueue(
        new Callback() {
          @Override
          public void onFailure(Call failed, IOException e) {
            answer.completeExceptionally(e);
          }

          @Override
          public void onResponse(Call answered, Response response) {
            try (response) {
              answer.complete(response.body().string());
            } catch (IOException e) {
              answer.completeExceptionally(e);
            }
          }
        });
    return answer;
  }
}
