package dev.pmesh.control.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PledgeTest {
  @Test
  void aPledgeOutlivesTheClearingOfOldStores(@TempDir Path dir) throws IOException {
    RootDisk disk = new RootDisk(dir);
    assertThat(disk.pledgedEpoch()).isZero();
    Files.createDirectory(disk.storeOf(1));

    disk.pledge(7);
    assertThat(disk.recover()).isEqualTo(RootDisk.Remains.NONE);
    disk.keepOnly(2, 1);

    assertThat(disk.storeOf(1)).doesNotExist();
    assertThat(new RootDisk(dir).pledgedEpoch()).isEqualTo(7);
  }
}
