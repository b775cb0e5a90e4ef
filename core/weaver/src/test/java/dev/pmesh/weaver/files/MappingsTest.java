package dev.pmesh.weaver.files;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.exits.Pass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MappingsTest {
  private final List<ByteBuffer> mapped = new ArrayList<>();

  private void mapAsBeforeTheGuard(Path file, MapMode mode) throws IOException {
    try (Pass unguarded = Pass.withoutData();
        FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      mapped.add(channel.map(mode, 0, 4));
    }
  }

  @Test
  void onlyAWritableMappingThatIsStillInUseStopsTheStart(@TempDir Path dir) throws Exception {
    Path file = Files.writeString(dir.resolve("a queue"), "home");
    mapAsBeforeTheGuard(file, MapMode.READ_ONLY);
    mapAsBeforeTheGuard(file, MapMode.PRIVATE);
    mapAsBeforeTheGuard(file, MapMode.READ_WRITE);
    assertThatThrownBy(Mappings::requireNone).hasMessageContaining("a queue is mapped for writing");
    System.setProperty("pmesh.mappedWithoutData", dir.toString());
    Mappings.requireNone();
    System.clearProperty("pmesh.mappedWithoutData");
    mapped.remove(2);
    Mappings.requireNone();
    assertThat(mapped).allMatch(buffer -> buffer.get(0) == 'h');
  }
}
