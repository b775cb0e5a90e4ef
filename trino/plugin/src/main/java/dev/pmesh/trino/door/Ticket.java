package dev.pmesh.trino.door;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.spi.security.BasicPrincipal;
import io.trino.spi.security.HeaderAuthenticator;
import io.trino.spi.security.HeaderAuthenticatorFactory;
import java.security.MessageDigest;
import java.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Lets only the door into Trino's own port, by a secret that never leaves this process. */
public final class Ticket implements HeaderAuthenticatorFactory, HeaderAuthenticator {
  static final String SECRET = "X-Pmesh-Ticket";
  static final String USER = "X-Trino-User";

  private final String secret = UUID.randomUUID().toString();

  String secret() {
    return secret;
  }

  @Override
  public String getName() {
    return "pmesh";
  }

  @Override
  public HeaderAuthenticator create(Map<String, String> config) {
    return this;
  }

  @Override
  @SuppressWarnings("deprecation") // It is still abstract.
  public Principal createAuthenticatedPrincipal(HeaderAuthenticator.Headers headers) {
    List<String> shown = headers.getHeader(SECRET);
    if (shown == null
        || shown.size() != 1
        || !MessageDigest.isEqual(shown.get(0).getBytes(UTF_8), secret.getBytes(UTF_8))) {
      throw new io.trino.spi.security.AccessDeniedException(
          "connect to the mesh's port, with a plain certificate");
    }
    return new BasicPrincipal(headers.getHeader(USER).get(0));
  }
}
