package dev.pmesh.protocol.internal.link;

import com.google.common.hash.Hashing;
import dev.pmesh.protocol.wire.Revocation;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.SignedList;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.security.auth.x500.X500Principal;

/** Makes, merges and compares lists of revoked certificates. */
public final class RevocationLists {
  private RevocationLists() {}

  public static Revocation entry(X500Principal issuer, BigInteger serial) {
    return Revocation.newBuilder().setIssuer(name(issuer)).setSerial(serial.toString(16)).build();
  }

  public static Revocations of(X509Certificate certificate) {
    return Revocations.newBuilder().addCertificates(entry(certificate)).build();
  }

  public static Revocation entry(X509Certificate certificate) {
    return entry(certificate.getIssuerX500Principal(), certificate.getSerialNumber());
  }

  public static String name(X500Principal issuer) {
    return issuer.getName(X500Principal.CANONICAL);
  }

  /** Stands for one certificate. */
  public static long key(Revocation entry) {
    return Hashing.sha256()
        .hashString(entry.getSerial() + " " + entry.getIssuer(), StandardCharsets.UTF_8)
        .asLong();
  }

  public static long key(X509Certificate certificate) {
    return key(entry(certificate));
  }

  /** Stands for an authority's key, as a renewed one often keeps its name. */
  public static long signer(X509Certificate authority) {
    return Hashing.sha256().hashBytes(authority.getPublicKey().getEncoded()).asLong();
  }

  /** The serial numbers of one authority. */
  public static List<BigInteger> serials(Revocations all, String issuer) {
    return all.getCertificatesList().stream()
        .filter(entry -> entry.getIssuer().equals(issuer))
        .map(entry -> new BigInteger(entry.getSerial(), 16))
        .toList();
  }

  /**
   * All of the first, in its order, and what the second adds. Of one key's signed lists the longer
   * stays.
   */
  public static Revocations union(Revocations first, Revocations second) {
    Map<List<String>, Revocation> entries = new LinkedHashMap<>();
    Map<List<?>, SignedList> lists = new LinkedHashMap<>();
    for (Revocations some : List.of(first, second)) {
      some.getCertificatesList()
          .forEach(
              entry -> entries.putIfAbsent(List.of(entry.getIssuer(), entry.getSerial()), entry));
      for (SignedList list : some.getListsList()) {
        lists.merge(
            List.of(list.getIssuer(), list.getSigner()),
            list,
            (old, next) -> next.getSize() > old.getSize() ? next : old);
      }
    }
    return Revocations.newBuilder()
        .addAllCertificates(entries.values())
        .addAllLists(lists.values())
        .build();
  }

  /** Whether the second would add nothing to the first. */
  public static boolean covers(Revocations first, Revocations second) {
    return union(first, second).equals(first);
  }

  /** The authorities whose signed lists all lack some of their revoked certificates. */
  public static List<String> outdated(Revocations all) {
    return all.getListsList().stream()
        .map(SignedList::getIssuer)
        .distinct()
        .filter(
            issuer ->
                all.getListsList().stream()
                    .noneMatch(list -> list.getIssuer().equals(issuer) && isWhole(list, all)))
        .toList();
  }

  /** Whether it has every revoked certificate that names its issuer. */
  public static boolean isWhole(SignedList list, Revocations all) {
    return list.getSize() >= serials(all, list.getIssuer()).size();
  }

  /** The list as an X.509 CRL, if this authority has signed it. */
  public static Optional<X509CRL> verified(SignedList list, X509Certificate authority) {
    try {
      var parsed =
          (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(list.getDer().newInput());
      parsed.verify(authority.getPublicKey());
      return Optional.of(parsed);
    } catch (GeneralSecurityException anothers) {
      return Optional.empty();
    }
  }

  /**
   * The part for which one of these authorities has signed, so that it needs nobody else's word.
   */
  public static Revocations proved(Revocations all, List<X509Certificate> authorities) {
    Revocations.Builder proved = Revocations.newBuilder();
    Set<Long> signed = new HashSet<>();
    for (SignedList list : all.getListsList()) {
      for (X509CRL crl :
          authorities.stream()
              .filter(one -> list.getSigner() == 0 || list.getSigner() == signer(one))
              .flatMap(one -> verified(list, one).stream())
              .limit(1)
              .toList()) {
        Set<? extends X509CRLEntry> entries =
            Objects.requireNonNullElse(crl.getRevokedCertificates(), Set.of());
        X500Principal issuer = crl.getIssuerX500Principal();
        entries.forEach(one -> signed.add(key(entry(issuer, one.getSerialNumber()))));
        proved.addLists(list.toBuilder().setIssuer(name(issuer)).setSize(entries.size()));
      }
    }
    all.getCertificatesList().stream()
        .filter(one -> signed.contains(key(one)))
        .forEach(proved::addCertificates);
    return proved.build();
  }

  /** Zero while nothing is revoked. */
  public static long digest(Revocations all) {
    return all.getCertificatesCount() == 0
        ? 0
        : Hashing.sha256().hashBytes(all.toByteArray()).asLong();
  }
}
