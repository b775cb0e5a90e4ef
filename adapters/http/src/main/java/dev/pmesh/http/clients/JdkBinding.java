package dev.pmesh.http.clients;

import static java.util.Objects.requireNonNull;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.http.ClientSockets;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Hands the calls of the JDK's own clients over. Public only so that the agent can create it. */
@AutoService(Weaving.class)
public final class JdkBinding implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    String client = "jdk.internal.net.http.HttpClientFacade";
    weaver.advise(client, named("send"), Send.class);
    weaver.advise(client, named("sendAsync"), SendAsync.class);
  }

  private static @Nullable HttpClient inPlaceOf(HttpClient own, Object inner, HttpRequest request) {
    MeshHttpClient guarded =
        StockClients.anyOpen() && !ClientSockets.isGuarded(inner)
            ? StockClients.clientFor(request.uri(), () -> choosesCiphers(own))
            : null;
    if (guarded == null || hasItsOwnWay(own)) {
      return null;
    }
    if (own.cookieHandler().isPresent() || own.authenticator().isPresent()) {
      if (requireNonNull(guarded.peerAt(request.uri())).plain()) {
        return null;
      }
      throw new IllegalStateException(
          "this client's cookie handler or authenticator would carry values between requests without their labels: remove it, and write the header yourself");
    }
    return own.connectTimeout()
        .map(guarded::withConnectTimeout)
        .orElse(guarded)
        .withRedirects(own.followRedirects());
  }

  /** The guarded client would pass by its proxy, or trust other servers. */
  private static boolean hasItsOwnWay(HttpClient own) {
    try {
      return own.proxy().isPresent() || !own.sslContext().equals(SSLContext.getDefault());
    } catch (NoSuchAlgorithmException noDefault) {
      return true;
    }
  }

  private static boolean choosesCiphers(HttpClient own) {
    SSLParameters chosen = own.sslParameters();
    SSLParameters enabled = own.sslContext().getDefaultSSLParameters();
    // JDK 17 offers the ciphers that its context supports, and later ones those that it enables.
    boolean usualCiphers =
        Stream.of(own.sslContext().getSupportedSSLParameters(), enabled)
            .anyMatch(usual -> Arrays.equals(chosen.getCipherSuites(), usual.getCipherSuites()));
    return !usualCiphers || !modernProtocols(chosen).containsAll(modernProtocols(enabled));
  }

  private static List<String> modernProtocols(SSLParameters of) {
    return Stream.ofNullable(of.getProtocols())
        .flatMap(Arrays::stream)
        .filter(name -> name.equals("TLSv1.2") || name.equals("TLSv1.3"))
        .toList();
  }

  static final class Send {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable HttpResponse<?> enter(
        @Advice.This HttpClient own,
        @Advice.FieldValue("impl") Object inner,
        @Advice.Argument(0) HttpRequest request,
        @Advice.Argument(1) BodyHandler<?> handler)
        throws IOException, InterruptedException {
      HttpClient guarded = inPlaceOf(own, inner, request);
      return guarded == null ? null : guarded.send(request, handler);
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static HttpResponse<?> exit(
        @Advice.Enter @Nullable HttpResponse<?> guarded, @Advice.Return HttpResponse<?> own) {
      return guarded != null ? guarded : own;
    }
  }

  static final class SendAsync {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable CompletableFuture<?> enter(
        @Advice.This HttpClient own,
        @Advice.FieldValue("impl") Object inner,
        @Advice.Argument(0) HttpRequest request,
        @Advice.Argument(1) BodyHandler<?> handler) {
      HttpClient guarded = inPlaceOf(own, inner, request);
      return guarded == null ? null : guarded.sendAsync(request, handler);
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static CompletableFuture<?> exit(
        @Advice.Enter @Nullable CompletableFuture<?> guarded,
        @Advice.Return CompletableFuture<?> own) {
      return guarded != null ? guarded : own;
    }
  }
}
