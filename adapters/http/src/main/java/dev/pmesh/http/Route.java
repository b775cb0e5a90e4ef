package dev.pmesh.http;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.Outlet;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Locale;

/** A destination of the policy, and the client whose TLS connects only to it. */
record Route(Link peer, HttpClient client, Outlet outlet, BlockingTransport blocking) {
  /** The same connections, for another destination. */
  Route to(Link other) {
    return new Route(other, client, outlet, blocking);
  }

  static URI inAscii(URI uri) {
    String ascii = uri.toASCIIString();
    return ascii.equals(uri.toString()) ? uri : URI.create(ascii);
  }

  /** The path as the server will see it. */
  static String path(URI uri) {
    String path = inAscii(uri).getRawPath();
    return path == null || path.isEmpty() ? "/" : path;
  }

  /** The scheme, host and port of a URL, written in one way. */
  static String origin(URI uri) {
    Preconditions.checkArgument(
        uri.getScheme() != null && uri.getHost() != null, "a URL needs a scheme and a host");
    return uri.getScheme().toLowerCase(Locale.ROOT) + "://" + authority(uri);
  }

  static String authority(URI uri) {
    int usual = uri.getScheme().equalsIgnoreCase("https") ? 443 : 80;
    return uri.getHost().toLowerCase(Locale.ROOT)
        + ":"
        + (uri.getPort() >= 0 ? uri.getPort() : usual);
  }
}
