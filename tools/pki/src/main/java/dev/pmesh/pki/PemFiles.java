package dev.pmesh.pki;

import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Replaces PEM files whole and durably, so that a running node never reads half of one. */
final class PemFiles {
  private PemFiles() {}

  interface Change {
    void make() throws IOException, GeneralSecurityException;
  }

  /** Changes a folder while no other thread or process does. */
  static synchronized void alone(Path dir, Change change)
      throws IOException, GeneralSecurityException {
    Path file = Files.createDirectories(dir).resolve(".lock");
    try (FileChannel channel =
            FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.lock()) {
      change.make();
    }
  }

  /** Wherever this is cut short, the folder has a certificate for its key. */
  static void writePair(Path dir, PrivateKey key, byte[] certificate) throws IOException {
    Path next = dir.resolve(Credentials.NEXT_CERTIFICATE);
    writeCertificate(next, certificate);
    writeKey(dir.resolve("key.pem"), key);
    writeCertificate(dir.resolve("cert.pem"), certificate);
    Files.deleteIfExists(next);
  }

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
