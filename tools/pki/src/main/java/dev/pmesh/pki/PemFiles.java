package dev.pmesh.pki;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Replaces PEM files whole and durably, so that a running node never reads half of one. */
final class PemFiles {
  private PemFiles() {}

  static void writeCertificate(Path file, byte[] der) throws IOException {
    write(file, new PemObject("CERTIFICATE", der), "rw-r--r--");
  }

  static void writeKey(Path file, PrivateKey key) throws IOException {
    write(file, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  private static void write(Path file, PemObject content, String permissions) throws IOException {
    Path dir = Files.createDirectories(file.toAbsolutePath().getParent());
    Path draft = Files.createTempFile(dir, "draft", null);
    try (PemWriter out =
        new PemWriter(
            Files.newBufferedWriter(draft, StandardOpenOption.WRITE, StandardOpenOption.DSYNC))) {
      out.writeObject(content);
    }
    Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel folder = FileChannel.open(dir)) {
      folder.force(true);
    }
  }
}
