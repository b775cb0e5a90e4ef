package dev.pmesh.protocol.tls;

import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Who holds a certificate: the role in its subject's OU and the name in its CN. */
public record Identity(Role role, String name) {

  /**
   * The identity of a certificate.
   *
   * @throws IllegalArgumentException unless the subject has one CN and one OU, which is a role
   */
  public static Identity of(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    String unit = only("OU", subject);
    Role role =
        Arrays.stream(Role.values())
            .filter(candidate -> candidate.unit().equals(unit))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("the OU of '" + subject + "' is not a role"));
    return new Identity(role, only("CN", subject));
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

  private static String only(String type, String subject) {
    List<Rdn> parts;
    try {
      parts = new LdapName(subject).getRdns();
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException("cannot read the subject '" + subject + "'", e);
    }
    List<Rdn> found = parts.stream().filter(part -> part.getType().equals(type)).toList();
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
