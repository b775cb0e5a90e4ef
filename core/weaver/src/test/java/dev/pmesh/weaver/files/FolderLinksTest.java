package dev.pmesh.weaver.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLinksTest {
  @Test
  void aSymbolicLinkIsKeptForItsOwnFolderAndOnlyWhileItLasts(@TempDir Path temporary)
      throws Exception {
    Path dir = temporary.toRealPath();
    Path volume = Files.createDirectories(dir.resolve("disk/out"));
    Path link =
        Files.createSymbolicLink(Files.createDirectory(dir.resolve("job")).resolve("out"), volume);
    NewName.begin(dir + "/draft", link + "/list").end();
    assertThat(FolderLinks.otherNames(volume + "/list")).containsExactly(link + "/list");
    assertThat(FolderLinks.otherNames(dir + "/disk/other")).isEmpty();
    Files.delete(link);
    assertThat(FolderLinks.otherNames(volume + "/list")).isEmpty();
    Files.createSymbolicLink(link, volume);
    assertThat(FolderLinks.otherNames(volume + "/list")).isEmpty();
  }
}
