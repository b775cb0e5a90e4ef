package dev.pmesh.stores.kafka.commit;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Makes files durable. Every sync of this package passes here, so a test can cut the power. */
interface Disk {
  Disk REAL = (file, channel, metadata) -> channel.force(metadata);

  void force(Path file, FileChannel channel, boolean metadata) throws IOException;

  /** Syncs a file or a folder. */
  default void sync(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      force(file, channel, true);
    }
  }

  /** Linux reports a lost write once, and the next sync succeeds. So whoever sees it must tell. */
  default Disk reportingTo(Consumer<Throwable> onFailure) {
    return (file, channel, metadata) -> {
      try {
        force(file, channel, metadata);
      } catch (IOException e) {
        onFailure.accept(e);
        throw e;
      }
    };
  }
}
