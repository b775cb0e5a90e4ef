package dev.pmesh.spring;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpClient.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.convert.DurationStyle;
import org.springframework.boot.ssl.SslBundle;
import org.springframework.core.env.Environment;
import org.springframework.util.StringUtils;

/**
 * What one of Spring's HTTP clients asks for. Null leaves it open.
 *
 * @param transport a setting that needs connections of its own: an SSL bundle, a proxy, or a JDK
 *     client to copy
 * @param filter throws for a URL that must not be reached
 */
record HttpOptions(
    @Nullable Redirect redirects,
    @Nullable Duration connectTimeout,
    @Nullable Duration readTimeout,
    @Nullable Object transport,
    @Nullable Consumer<URI> filter) {
  static final HttpOptions NONE = new HttpOptions(null, null, null, null, null);

  private static final List<String> LIBRARY_CHOICES =
      List.of(
          "spring.http.clients.imperative.factory",
          "spring.http.clients.reactive.connector",
          "spring.http.client.factory",
          "spring.http.reactiveclient.connector");

  /** Some clients take zero or less for no limit, which the JDK's rejects. */
  HttpOptions {
    connectTimeout = positive(connectTimeout);
    readTimeout = positive(readTimeout);
  }

  private static @Nullable Duration positive(@Nullable Duration limit) {
    return limit == null || limit.isZero() || limit.isNegative() ? null : limit;
  }

  static HttpOptions of(HttpClient jdk) {
    return new HttpOptions(
        jdk.followRedirects(), jdk.connectTimeout().orElse(null), null, jdk, null);
  }

  /**
   * Reads Boot's properties.
   *
   * @param olderGroup where Boot 3 has those that Boot 4 has under {@code spring.http.clients}
   */
  static HttpOptions of(
      Environment environment, String olderGroup, Function<String, SslBundle> bundles) {
    Binder binder = Binder.get(environment);
    Function<String, Optional<String>> setting =
        name ->
            Stream.of("clients", olderGroup)
                .map(
                    group ->
                        binder.bind("spring.http." + group + "." + name, String.class).orElse(null))
                .filter(StringUtils::hasText)
                .findFirst();
    return new HttpOptions(
        setting.apply("redirects").orElse("").matches("(?i)dont.?follow")
            ? Redirect.NEVER
            : Redirect.NORMAL,
        setting.apply("connect-timeout").map(DurationStyle::detectAndParse).orElse(null),
        setting.apply("read-timeout").map(DurationStyle::detectAndParse).orElse(null),
        setting.apply("ssl.bundle").map(bundles).orElse(null),
        null);
  }

  /** Throws for a property that the guarded client cannot follow. */
  static void check(Environment environment) {
    for (String choice : LIBRARY_CHOICES) {
      Settings.refuse(
          environment,
          choice,
          "jdk"::equalsIgnoreCase,
          "the guarded client is the JDK's, so remove it");
    }
    Settings.refuse(
        environment,
        "spring.http.clients.cookie-handling",
        value -> !value.equalsIgnoreCase("enable"),
        GuardedClients.NO_COOKIES);
  }

  /** Takes the redirects and timeouts that are left open from the other. */
  HttpOptions or(HttpOptions other) {
    return new HttpOptions(
        redirects != null ? redirects : other.redirects,
        connectTimeout != null ? connectTimeout : other.connectTimeout,
        readTimeout != null ? readTimeout : other.readTimeout,
        transport,
        filter);
  }
}
