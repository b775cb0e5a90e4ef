package dev.pmesh.spring;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient.Redirect;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.boot.http.client.FilteredHostException;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.http.client.HttpCookieHandling;
import org.springframework.boot.http.client.HttpRedirects;
import org.springframework.boot.http.client.InetAddressFilter;

/** What Boot 4 gives its builders of clients. Boot 3 has none of these types. */
final class BootsHttpSettings {
  private BootsHttpSettings() {}

  static HttpOptions read(@Nullable HttpClientSettings settings) {
    if (settings == null) {
      return HttpOptions.NONE;
    }
    // By name, as Boot 4.0 lacks these two.
    Object cookies = HttpClientGuards.field(settings, "cookieHandling");
    Object filter = HttpClientGuards.field(settings, "inetAddressFilter");
    if (cookies != null && cookies == HttpCookieHandling.ENABLE) {
      throw new IllegalStateException(
          "cookie-handling would not be used: " + GuardedClients.NO_COOKIES);
    }
    HttpRedirects redirects = settings.redirects();
    Redirect policy = redirects == HttpRedirects.DONT_FOLLOW ? Redirect.NEVER : Redirect.NORMAL;
    return new HttpOptions(
        redirects == null ? null : policy,
        settings.connectTimeout(),
        settings.readTimeout(),
        settings.sslBundle(),
        filter == null ? null : new Filter((InetAddressFilter) filter));
  }

  private record Filter(InetAddressFilter addresses) implements Consumer<URI> {
    @Override
    public void accept(URI uri) {
      if (!matches(uri.getHost())) {
        throw BeanUtils.instantiateClass(
            BeanUtils.getResolvableConstructor(FilteredHostException.class),
            uri.getHost(),
            addresses);
      }
    }

    /** The JDK's client connects to a host's first address. */
    private boolean matches(String host) {
      try {
        return addresses.matches(InetAddress.getAllByName(host)[0]);
      } catch (UnknownHostException e) {
        return false;
      }
    }
  }
}
