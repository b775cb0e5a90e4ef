package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mesh's headers on one request and its response. The label covers the URL or status, the other
 * headers, and the body unless that is in {@link Frame}s. It is sealed to the two services, the
 * method, the path and the direction, so one that a proxy copies from another hop reads as damaged.
 */
record MeshHeaders(String client, String server, String method, String path) {
  static final String LABEL = "Pmesh-Label";

  /** Present if the body is in frames. Its value is their format's version. */
  static final String FRAMES = "Pmesh-Frames";

  static final String FRAMES_VERSION = "1";

  /** On a request to a peer with no enforcer, in case that is a proxy for a service with one. */
  static final String CLIENT = "Pmesh-Client";

  /** On a response to a peer with no enforcer, in case that is a proxy which dropped the above. */
  static final String SERVER = "Pmesh-Server";

  /** Ends the User-Agent of such a request, which proxies that drop unknown headers pass on. */
  static final String PRODUCT = "pmesh/1";

  /** In place of a label, on the empty answer to a request that no application has seen. */
  static final String REJECTED = "Pmesh-Rejected";

  static final String BLOCKED = "Pmesh-Blocked";
  static final String REFUSED = "Pmesh-Refused";
  static final List<String> ALL = List.of(LABEL, FRAMES, SERVER, REJECTED, BLOCKED, REFUSED);

  enum Direction {
    REQUEST,
    RESPONSE
  }

  static boolean isOurs(String header) {
    return header.regionMatches(true, 0, "Pmesh-", 0, "Pmesh-".length());
  }

  String seal(Direction direction, Label label, boolean framed) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Seal.seal(label, place(direction, framed ? FRAMES_VERSION : null)));
  }

  /**
   * The label in a message's headers, or null if there is none.
   *
   * @throws LabelFormatException if it is damaged or there are several
   */
  @Nullable Label open(Direction direction, List<String> labels, @Nullable String frames) {
    if (labels.isEmpty()) {
      return null;
    }
    if (labels.size() > 1) {
      throw new LabelFormatException("there are several label headers");
    }
    byte[] seal;
    try {
      seal = Base64.getUrlDecoder().decode(labels.get(0));
    } catch (IllegalArgumentException e) {
      throw new LabelFormatException("the label header is not Base64");
    }
    return Seal.open(seal, place(direction, frames));
  }

  private byte[] place(Direction direction, @Nullable String frames) {
    return (direction + " " + client + " " + server + " " + method + " " + path + " " + frames)
        .getBytes(UTF_8);
  }

  /** Whether the response has no body, whatever its headers say. */
  boolean bodiless(int status) {
    return method.equals("HEAD") || status == 204 || status == 205 || status == 304;
  }

  static int statusOf(FlowException denied) {
    return denied instanceof BlockedException ? 403 : 503;
  }

  static String headerOf(FlowException denied) {
    return denied instanceof BlockedException ? BLOCKED : REFUSED;
  }
}
