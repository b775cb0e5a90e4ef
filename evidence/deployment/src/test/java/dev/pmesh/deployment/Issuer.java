package dev.pmesh.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Stands in for cert-manager: it writes the files that a volume or a Certificate asks for. */
final class Issuer {
  private static final X500Name AUTHORITY = new X500Name("CN=pmesh-authority");
  private static final Map<String, KeyPurposeId> PURPOSES =
      Map.of(
          "server auth", KeyPurposeId.id_kp_serverAuth,
          "client auth", KeyPurposeId.id_kp_clientAuth);
  private static final Duration LIFE = Duration.ofDays(90);

  private final KeyPair keys = keys("EC");
  private final X509CertificateHolder own;
  private long serial = 1;

  Issuer() throws IOException {
    own =
        sign(
            draft(AUTHORITY, keys, Duration.ofHours(1))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true)));
  }

  /** As the CSI driver, which leaves the subject empty and makes RSA keys. */
  void forVolume(JsonNode attributes, Map<String, String> variables, Duration age, Path folder)
      throws IOException {
    List<GeneralName> names = new ArrayList<>();
    Map.of("uri-sans", GeneralName.uniformResourceIdentifier, "dns-names", GeneralName.dNSName)
        .forEach(
            (key, tag) ->
                Stream.of(attributes.path("csi.cert-manager.io/" + key).asText().split(","))
                    .filter(name -> !name.isEmpty())
                    .map(name -> name.replace("${POD_NAME}", variables.get("metadata.name")))
                    .forEach(name -> names.add(new GeneralName(tag, name))));
    KeyPair pair = keys("RSA");
    write(
        draft(new X500Name(""), pair, age)
            .addExtension(
                Extension.subjectAlternativeName,
                true,
                new GeneralNames(names.toArray(GeneralName[]::new))),
        pair,
        attributes.path("csi.cert-manager.io/key-usages").asText(),
        folder);
  }

  Path forCertificate(JsonNode spec, Path folder) throws IOException {
    KeyPair pair = keys("RSA");
    String subject =
        "OU=%s,CN=%s"
            .formatted(
                spec.at("/subject/organizationalUnits/0").asText(),
                spec.path("commonName").asText());
    write(
        draft(new X500Name(subject), pair, Duration.ofHours(1)),
        pair,
        spec.path("usages").toString(),
        folder);
    return folder;
  }

  private void write(X509v3CertificateBuilder draft, KeyPair pair, String usages, Path folder)
      throws IOException {
    KeyPurposeId[] purposes =
        PURPOSES.keySet().stream()
            .filter(usages::contains)
            .map(PURPOSES::get)
            .toArray(KeyPurposeId[]::new);
    draft.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    Files.createDirectories(folder);
    for (var file :
        Map.of("ca.crt", own, "tls.crt", sign(draft), "tls.key", pair.getPrivate()).entrySet()) {
      try (var pem = new JcaPEMWriter(Files.newBufferedWriter(folder.resolve(file.getKey())))) {
        pem.writeObject(file.getValue());
      }
    }
  }

  private X509v3CertificateBuilder draft(X500Name subject, KeyPair pair, Duration age) {
    Instant from = Instant.now().minus(age);
    return new JcaX509v3CertificateBuilder(
        AUTHORITY,
        BigInteger.valueOf(serial++),
        Date.from(from),
        Date.from(from.plus(LIFE)),
        subject,
        pair.getPublic());
  }

  private X509CertificateHolder sign(X509v3CertificateBuilder draft) throws IOException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
    } catch (OperatorCreationException e) {
      throw new IOException(e);
    }
  }

  private static KeyPair keys(String algorithm) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
      generator.initialize(algorithm.equals("EC") ? 256 : 2048);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
