package dev.pmesh.protocol.tls;

import com.google.common.base.Preconditions;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Who holds a certificate: the role in its subject's OU and the name in its CN, or else both in its
 * SPIFFE ID.
 */
public record Identity(Role role, String name) {
  private static final Integer URI = 6;
  private static final Pattern WITH_ROLE = Pattern.compile("spiffe://[^/]+/pmesh/([^/]+)/([^/]+)");
  private static final Pattern OF_A_POD = Pattern.compile("spiffe://[^/]+/ns/([^/.]+)/sa/([^/]+)");

  /**
   * The identity of a certificate.
   *
   * @throws IllegalArgumentException unless the subject has one CN and one OU, which is a role, or
   *     it has no OU and one SPIFFE ID of a known form
   */
  public static Identity of(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    List<String> ids = fields("OU", subject).isEmpty() ? uris(certificate) : List.of();
    return ids.size() == 1
        ? ofSpiffe(ids.get(0))
        : new Identity(
            roleNamed(only("OU", subject), "the OU of '" + subject + "'"), only("CN", subject));
  }

  /**
   * The verified peer of a session. The answer is kept with the session, so asking is cheap.
   *
   * @throws IllegalArgumentException if the peer showed no certificate with an identity
   */
  public static Identity of(SSLSession session) {
    String key = Identity.class.getName();
    if (session.getValue(key) instanceof Identity known) {
      return known;
    }
    try {
      Identity peer = of((X509Certificate) session.getPeerCertificates()[0]);
      session.putValue(key, peer);
      return peer;
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalArgumentException("the peer showed no certificate", e);
    }
  }

  /** The service of which a name such as {@code trial:profiles} is a trial, if it is one. */
  public static Optional<String> serviceOnTrial(String name) {
    String prefix = new Identity(Role.TRIAL, "").toString();
    return Optional.of(name)
        .filter(n -> n.startsWith(prefix))
        .map(n -> n.substring(prefix.length()));
  }

  private static Identity ofSpiffe(String id) {
    Matcher withRole = WITH_ROLE.matcher(id);
    if (withRole.matches()) {
      return new Identity(
          roleNamed(withRole.group(1), "the ROLE of '" + id + "'"), withRole.group(2));
    }
    Matcher pod = OF_A_POD.matcher(id);
    Preconditions.checkArgument(
        pod.matches(),
        "'%s' must be a SPIFFE ID that ends in /pmesh/ROLE/NAME or /ns/NAMESPACE/sa/NAME",
        id);
    // Anybody who has a namespace can make an account of any name in it.
    return new Identity(Role.SERVICE, pod.group(2) + "." + pod.group(1));
  }

  private static Role roleNamed(String unit, String where) {
    return Arrays.stream(Role.values())
        .filter(candidate -> candidate.unit().equals(unit))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(where + " is not a role"));
  }

  private static List<String> uris(X509Certificate certificate) {
    try {
      return Stream.ofNullable(certificate.getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .filter(name -> name.get(0).equals(URI))
          .map(name -> name.get(1).toString())
          .toList();
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("cannot read the certificate's other names", e);
    }
  }

  private static List<Rdn> fields(String type, String subject) {
    try {
      return new LdapName(subject)
          .getRdns().stream().filter(part -> part.getType().equals(type)).toList();
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("cannot read the subject '" + subject + "'", e);
    }
  }

  private static String only(String type, String subject) {
    List<Rdn> found = fields(type, subject);
    if (found.size() != 1) {
      throw new IllegalArgumentException("'" + subject + "' must have exactly one " + type);
    }
    return found.get(0).getValue().toString();
  }

  @Override
  public String toString() {
    return role.unit() + ":" + name;
  }
}
