package dev.pmesh.protocol.internal.link;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.wire.Revocations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A node's own copy of the revocations, which it obeys from its start, before it hears any root.
 */
public final class KeptRevocations {
  private static final ByteString MAGIC = ByteString.copyFromUtf8("pmesh-revoked 1\n");

  private final Path file;
  private volatile Revocations known = Revocations.getDefaultInstance();

  /** Reads and obeys the file in a node's folder, if there is one. */
  public KeptRevocations(Path dir) throws IOException {
    file = dir.toAbsolutePath().resolve("revoked");
    if (Files.exists(file)) {
      ByteString bytes = ByteString.copyFrom(Files.readAllBytes(file));
      if (!bytes.startsWith(MAGIC)) {
        throw new IOException(
            file + " is damaged, or of a later release. Delete it: the roots have a copy.");
      }
      known = Revocations.parseFrom(bytes.substring(MAGIC.size()));
      Revoked.obey(known);
    }
  }

  public Revocations all() {
    return known;
  }

  /** Obeys and keeps these too, and gives all. */
  public synchronized Revocations add(Revocations heard) throws IOException {
    Revocations all = RevocationLists.union(known, heard);
    if (!all.equals(known)) {
      Revoked.obey(all);
      replace(file, MAGIC.concat(all.toByteString()).toByteArray());
      known = all;
    }
    return all;
  }

  /** Whole and durably. */
  public static void replace(Path file, byte[] content) throws IOException {
    Path dir = Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
    Path draft = Files.write(dir.resolve(file.getFileName() + ".new"), content);
    force(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    force(dir);
  }

  private static void force(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }
}
