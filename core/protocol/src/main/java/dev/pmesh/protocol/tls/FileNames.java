package dev.pmesh.protocol.tls;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What the three files of a credentials folder are called. */
record FileNames(String authorities, String certificate, String key) {
  private static final FileNames OWN = new FileNames("ca.pem", "cert.pem", "key.pem");

  /**
   * Besides the mesh's own: Kubernetes' secrets and cert-manager's volumes, and spiffe-helper's.
   */
  private static final List<FileNames> KNOWN =
      List.of(
          OWN,
          new FileNames("ca.crt", "tls.crt", "tls.key"),
          new FileNames("svid_bundle.pem", "svid.pem", "svid_key.pem"));

  static FileNames in(Path dir) {
    return KNOWN.stream()
        .filter(names -> Files.exists(dir.resolve(names.certificate)))
        .findFirst()
        .orElse(OWN);
  }
}
