package dev.pmesh.stores.kafka;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadataFile;

/**
 * Moves a partition's folder between two nodes whose brokers have not started. The indexes stay
 * behind, which makes Kafka check each segment and cut off a torn end when it opens the copy.
 */
final class PartitionCopy {
  private PartitionCopy() {}

  /** Sends no files if the folder is left over from an earlier topic of the same name. */
  static void send(Path partition, Uuid topic, DataOutputStream out) throws IOException {
    List<Path> files = isOf(topic, partition) ? withoutIndexes(partition) : List.of();
    out.writeInt(files.size());
    for (Path file : files) {
      try (FileChannel from = FileChannel.open(file)) {
        long size = from.size();
        out.writeUTF(file.getFileName().toString());
        out.writeLong(size);
        for (long at = 0; at < size; ) {
          at += progress(from.transferTo(at, size - at, Channels.newChannel(out)));
        }
      }
    }
  }

  /**
   * Replaces the folder once all files are on disk. A crash leaves the old one, the new one or
   * none, and the sender still has everything.
   *
   * @return false if the sender had no files, and nothing changed
   */
  static boolean receive(DataInputStream in, Path partition) throws IOException {
    int count = in.readInt();
    if (count == 0) {
      return false;
    }
    // Kafka takes every folder among its logs for a partition, so this one lies beside them.
    Path scratch = partition.resolveSibling("../copying").normalize();
    Utils.delete(scratch.toFile());
    Path draft = Files.createDirectories(scratch.resolve("new"));
    for (int i = 0; i < count; i++) {
      Path file = draft.resolve(Path.of(in.readUTF()).getFileName());
      long size = in.readLong();
      try (FileChannel to = FileChannel.open(file, CREATE_NEW, WRITE)) {
        for (long at = 0; at < size; ) {
          at += progress(to.transferFrom(Channels.newChannel(in), at, size - at));
        }
        to.force(true);
      }
    }
    Utils.flushDir(draft);
    if (Files.exists(partition)) {
      Utils.atomicMoveWithFallback(partition, scratch.resolve("old"));
    }
    Utils.atomicMoveWithFallback(draft, partition);
    Utils.delete(scratch.toFile());
    return true;
  }

  static boolean isOf(Uuid topic, Path partition) {
    var file = new PartitionMetadataFile(PartitionMetadataFile.newFile(partition.toFile()), null);
    return file.exists() && file.read().topicId().equals(topic);
  }

  private static List<Path> withoutIndexes(Path partition) throws IOException {
    try (Stream<Path> files = Files.list(partition)) {
      return files.filter(file -> !file.toString().endsWith("index")).toList();
    }
  }

  private static long progress(long bytes) throws EOFException {
    if (bytes == 0) {
      throw new EOFException("a file of the partition ended early");
    }
    return bytes;
  }
}
