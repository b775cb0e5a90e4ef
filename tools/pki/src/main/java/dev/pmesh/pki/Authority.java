package dev.pmesh.pki;

import com.google.common.base.Preconditions;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.SignedList;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate authority kept in a folder. Whoever can read that folder can be anyone. */
public final class Authority {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFE = Duration.ofDays(365);

  /** So that a machine whose clock is behind accepts a new certificate. */
  private static final Duration BACKDATED = Duration.ofDays(2);

  private static final String CERT_FILE = "ca.pem";
  private static final String KEY_FILE = "ca-key.pem";
  private static final int SIGNS_LISTS = 6;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path folder;
  private final X509Certificate certificate;
  private final PrivateKey key;
  private final Duration certificateLife;

  private Authority(
      Path folder, X509Certificate certificate, PrivateKey key, Duration certificateLife) {
    this.folder = folder;
    this.certificateLife = certificateLife;
    this.certificate = certificate;
    this.key = key;
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(dir.resolve(CERT_FILE));
  }

  /** Copies an authority into a folder that has none, or has the same one. */
  public static void copy(Path from, Path to) {
    if (!existsIn(from)) {
      throw new IllegalArgumentException("no authority in " + from);
    }
    Authority source = open(from);
    if (existsIn(to) && !open(to).certificate.equals(source.certificate)) {
      throw new IllegalArgumentException(to + " holds another authority already");
    }
    try {
      PemFiles.writeKey(to.resolve(KEY_FILE), source.key);
      PemFiles.writeCertificate(to.resolve(CERT_FILE), source.certificate.getEncoded());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot copy the authority to " + to + ": " + e, e);
    }
  }

  /** Opens the authority in a folder, and first makes one if the folder has none. */
  public static Authority open(Path dir) {
    Path certFile = dir.resolve(CERT_FILE);
    Path keyFile = dir.resolve(KEY_FILE);
    try {
      if (!existsIn(dir)) {
        PemFiles.alone(
            dir,
            () -> {
              if (!existsIn(dir)) {
                create(certFile, keyFile);
              }
            });
      }
      try (InputStream cert = Files.newInputStream(certFile);
          InputStream key = Files.newInputStream(keyFile)) {
        return new Authority(
            dir,
            CertificateUtils.getX509Certificates(cert)[0],
            CertificateUtils.getPrivateKey(key),
            CERTIFICATE_LIFE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the authority in " + dir + ": " + e, e);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the authority in " + dir + " is damaged: " + e, e);
    }
  }

  /**
   * Lets this process give proofs of {@link FirstUse}, as if it had made the authority. The caller
   * must know that no enforcer of this authority runs anywhere.
   */
  public void vouchUnused() {
    FirstUse.certify(name());
  }

  /** The same authority, whose certificates last this long and not a year. */
  public Authority issuingFor(Duration life) {
    return new Authority(folder, certificate, key, life);
  }

  /**
   * Writes new credentials into a folder, replacing any that are there. A {@code ca.pem} that has
   * this authority stays, as during a change of authority it has another too.
   *
   * @param hosts names and addresses, besides loopback, for clients that verify a server's address
   */
  public Credentials issue(Identity identity, Path dir, String... hosts) {
    return issueIf(() -> true, identity, dir, hosts);
  }

  /**
   * The credentials in a folder. It first issues them if there are none, and again if they are this
   * authority's and either are in the last tenth of their life or have the wrong key.
   */
  public Credentials keepIssued(Identity identity, Path dir, String... hosts) {
    return isDue(dir) ? issueIf(() -> isDue(dir), identity, dir, hosts) : Credentials.load(dir);
  }

  public X500Principal name() {
    return certificate.getSubjectX500Principal();
  }

  /**
   * These revocations, with this authority's signed list of those that are its own. The list never
   * expires.
   */
  public Revocations endorse(Revocations all) {
    boolean[] usage = certificate.getKeyUsage();
    Preconditions.checkArgument(
        usage == null || usage[SIGNS_LISTS],
        "the authority in %s may not sign lists of revoked certificates",
        folder);
    String issuer = RevocationLists.name(name());
    List<BigInteger> serials = RevocationLists.serials(all, issuer);
    Date since = Date.from(Instant.now().minus(BACKDATED));
    var draft = new JcaX509v2CRLBuilder(name(), since);
    serials.forEach(serial -> draft.addCRLEntry(serial, since, CRLReason.unspecified));
    try {
      // By this, OpenSSL chooses among the lists of authorities that have one name.
      draft.addExtension(Extension.authorityKeyIdentifier, false, keyIdentifier());
      byte[] der = draft.build(signer(key)).getEncoded();
      var list =
          SignedList.newBuilder()
              .setIssuer(issuer)
              .setSigner(RevocationLists.signer(certificate))
              .setSize(serials.size())
              .setDer(ByteString.copyFrom(der));
      return RevocationLists.union(all, Revocations.newBuilder().addLists(list).build());
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the authority in " + folder, e);
    }
  }

  /**
   * Whether it may have intermediates, and has signed no list yet. With its first, PostgreSQL
   * refuses the clients of each intermediate that has none, and no certificate tells which there
   * are.
   */
  public boolean mayLockOutIntermediates(Revocations all) {
    String issuer = RevocationLists.name(name());
    return certificate.getBasicConstraints() > 0
        && certificate.getIssuerX500Principal().equals(name())
        && all.getListsList().stream().noneMatch(list -> list.getIssuer().equals(issuer));
  }

  private boolean isDue(Path dir) {
    try (InputStream in = Files.newInputStream(dir.resolve("cert.pem"))) {
      X509Certificate[] chain = CertificateUtils.getX509Certificates(in);
      if (chain.length == 0
          || !chain[0].getIssuerX500Principal().equals(certificate.getSubjectX500Principal())) {
        return false;
      }
      Instant end = chain[0].getNotAfter().toInstant();
      Duration life = Duration.between(chain[0].getNotBefore().toInstant(), end);
      return Instant.now().isAfter(end.minus(life.dividedBy(10))) || !opens(dir);
    } catch (NoSuchFileException none) {
      return true;
    } catch (IOException | CertificateException reportedByLoad) {
      return false;
    }
  }

  private static boolean opens(Path dir) {
    try {
      var unused = Credentials.load(dir);
      return true;
    } catch (IllegalArgumentException broken) {
      return false;
    }
  }

  private Credentials issueIf(BooleanSupplier due, Identity identity, Path dir, String... hosts) {
    AtomicReference<Credentials> issued = new AtomicReference<>();
    try {
      PemFiles.alone(
          dir,
          () -> {
            if (due.getAsBoolean()) {
              write(identity, dir, hosts);
            }
            issued.set(Credentials.load(dir));
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write credentials to " + dir + ": " + e, e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot issue a certificate for " + identity, e);
    }
    return Objects.requireNonNull(issued.get());
  }

  private void write(Identity identity, Path dir, String... hosts)
      throws IOException, GeneralSecurityException {
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, identity.role().unit())
            .addRDN(BCStyle.CN, identity.name())
            .build();
    X500Name issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    GeneralName[] names =
        Stream.concat(Stream.of("localhost", "127.0.0.1"), Stream.of(hosts))
            .distinct()
            .map(Authority::hostName)
            .toArray(GeneralName[]::new);
    KeyPair pair = newKeyPair();
    X509v3CertificateBuilder draft =
        draft(issuer, subject, pair.getPublic(), certificateLife)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(Extension.authorityKeyIdentifier, false, keyIdentifier())
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    if (!isTrustedBy(dir.resolve("ca.pem"))) {
      PemFiles.writeCertificate(dir.resolve("ca.pem"), certificate.getEncoded());
    }
    PemFiles.writePair(dir, pair.getPrivate(), sign(draft, key));
  }

  /**
   * Without the authority's serial number, which a new certificate for the same key would change.
   */
  private AuthorityKeyIdentifier keyIdentifier() throws GeneralSecurityException {
    return new AuthorityKeyIdentifier(
        new JcaX509ExtensionUtils()
            .createAuthorityKeyIdentifier(certificate)
            .getKeyIdentifierOctets());
  }

  private boolean isTrustedBy(Path authorities) throws IOException {
    if (!Files.exists(authorities)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(authorities)) {
      return List.of(CertificateUtils.getX509Certificates(in)).contains(certificate);
    } catch (CertificateException damaged) {
      return false;
    }
  }

  private static void create(Path certFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    KeyPair pair = newKeyPair();
    X500Name name = new X500Name("CN=Purpose Mesh authority " + serial().toString(36));
    X509v3CertificateBuilder draft =
        draft(name, name, pair.getPublic(), AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    PemFiles.writeKey(keyFile, pair.getPrivate());
    PemFiles.writeCertificate(certFile, sign(draft, pair.getPrivate()));
    FirstUse.certify(new X500Principal(name.getEncoded()));
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial(),
            Date.from(now.minus(BACKDATED)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws IOException, GeneralSecurityException {
    return draft.build(signer(key)).getEncoded();
  }

  private static ContentSigner signer(PrivateKey key) throws GeneralSecurityException {
    try {
      return new JcaContentSignerBuilder(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA")
          .build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static BigInteger serial() {
    return new BigInteger(96, RANDOM);
  }
}
