package dev.pmesh.weaver.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Takes the steps of links and moves one at a time, with a write's check between them. */
@EnabledOnOs(OS.LINUX)
class HardLinksTest {
  private Path dir;
  private Path export;
  private Policy policy;

  @BeforeEach
  void start(@TempDir Path temporary) throws IOException {
    dir = temporary.toRealPath();
    export = Files.createFile(dir.resolve("matches"));
    policy =
        Policy.EMPTY.next(
            """
            purposes: [matchmaking, ads]
            categories:
              religion: {owner: privacy, allow: [matchmaking]}
            destinations:
              "file:DIR/matches*": {kind: sink, purposes: [matchmaking]}
              "file:DIR/ads*": {kind: sink, purposes: [ads]}
            """
                .replace("DIR", dir.toString()));
  }

  private List<String> forbidden(String file) {
    return HardLinks.forbidden(file, export.toString(), policy, policy.label(List.of("religion")));
  }

  private Path link(Path existing, String name) throws IOException {
    Path link = dir.resolve(name);
    HardLinks.Change change = requireNonNull(HardLinks.link(existing.toString(), link.toString()));
    Files.createLink(link, existing);
    change.end();
    return link;
  }

  private HardLinks.Change beginMove(Path source, String target) {
    return requireNonNull(HardLinks.move(source.toString(), dir.resolve(target).toString()));
  }

  /** A check that looks at the new name before a rename, and the old one after, finds neither. */
  private void hideAsInARename(Path link) throws Exception {
    Process unseen = new ProcessBuilder("mv", link.toString(), dir + "/between").start();
    assertThat(unseen.waitFor()).isZero();
  }

  private String descriptorOfExport() {
    return Stream.of(requireNonNull(new File("/proc/self/fd").list()))
        .map(number -> "/proc/self/fd/" + number)
        .filter(descriptor -> Contents.key(descriptor).equals(export.toString()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aForbiddenLinkThatIsBeingRenamed() throws Exception {
    Path link = link(export, "ads-old");
    HardLinks.Change move = beginMove(link, "ads-new");
    hideAsInARename(link);
    assertThat(forbidden(export.toString())).contains(dir + "/ads-new");
    move.end();
  }

  @Test
  void aPermittedLinkThatIsBeingRenamedIsNoUnknownName() throws Exception {
    try (var open = new FileOutputStream(export.toFile())) {
      String file = descriptorOfExport();
      Path link = link(export, "matches-old");
      Files.delete(export);
      HardLinks.Change move = beginMove(link, "matches-new");
      hideAsInARename(link);
      assertThat(forbidden(file)).isEmpty();
      move.end();
      assertThat(forbidden(file)).containsExactly(dir + "/ads*");
    }
  }

  /** The look at the names misses the link, and the count that follows it does not. */
  @Test
  void aPermittedLinkThatIsBeingMadeIsNoUnknownName() throws Exception {
    try (var open = new FileOutputStream(export.toFile())) {
      String file = descriptorOfExport();
      Path kept = link(export, "matches-kept");
      Files.delete(export);
      Path more = dir.resolve("matches-more");
      HardLinks.Change link = requireNonNull(HardLinks.link(kept.toString(), more.toString()));
      assertThat(forbidden(file)).isEmpty();
      hideAsInARename(Files.createLink(more, kept));
      List<String> meanwhile = forbidden(file);
      link.end();
      ExpectedFailure.of("link-blocks-permitted-write", () -> assertThat(meanwhile).isEmpty());
    }
  }

  @Test
  void aMoveOfAnOnlyNameToARealOneIsNotKept() throws Exception {
    Path draft = Files.createFile(dir.resolve("matches-draft"));
    // An earlier file may have had the same key.
    HardLinks.sweep();
    HardLinks.Change move = beginMove(draft, "ads");
    assertThat(forbidden(draft.toString())).contains(dir + "/ads");
    long during = HardLinks.keptIn(dir);
    Files.move(draft, dir.resolve("ads"));
    move.end();
    assertThat(during).isEqualTo(2);
    assertThat(HardLinks.keptIn(dir)).isZero();
  }

  @Test
  void norIsOneThroughASymbolicLinkThoughItsNameCounts() throws Exception {
    Path volume = Files.createDirectory(dir.resolve("volume"));
    Files.createSymbolicLink(dir.resolve("ads"), volume);
    Path draft = Files.createFile(dir.resolve("matches-draft"));
    HardLinks.sweep();
    HardLinks.Change move = beginMove(draft, "ads/list");
    Files.move(draft, dir.resolve("ads/list"));
    move.end();
    assertThat(HardLinks.keptIn(dir)).isZero();
    String real = volume + "/list";
    Label religion = policy.label(List.of("religion"));
    assertThat(HardLinks.forbidden(real, real, policy, religion)).contains(dir + "/ads/list");
    Files.delete(dir.resolve("ads"));
    assertThat(HardLinks.forbidden(real, real, policy, religion)).isEmpty();
  }

  @Test
  void aSymbolicLinkIsKeptForItsOwnFolderAndOnlyWhileItLasts() throws Exception {
    Path volume = Files.createDirectories(dir.resolve("disk/out"));
    Path link =
        Files.createSymbolicLink(Files.createDirectory(dir.resolve("job")).resolve("out"), volume);
    beginMove(export, "job/out/list").end();
    assertThat(FolderLinks.otherNames(volume + "/list")).containsExactly(link + "/list");
    assertThat(FolderLinks.otherNames(dir + "/disk/other")).isEmpty();
    Files.delete(link);
    assertThat(FolderLinks.otherNames(volume + "/list")).isEmpty();
    Files.createSymbolicLink(link, volume);
    assertThat(FolderLinks.otherNames(volume + "/list")).isEmpty();
  }

  @Test
  void aNameThatIsAboutToAppearIsKept() throws Exception {
    Path ads = dir.resolve("ads");
    HardLinks.Change link = requireNonNull(HardLinks.link(export.toString(), ads.toString()));
    HardLinks.sweep();
    assertThat(forbidden(export.toString())).contains(ads.toString());
    assertThat(HardLinks.keptIn(dir)).isEqualTo(2);
    Files.createLink(ads, export);
    link.end();
    assertThat(forbidden(export.toString())).containsExactly(ads.toString());
  }

  @Test
  void aWriteForgetsTheNamesThatAreGone() throws Exception {
    for (int i = 0; i < 20; i++) {
      Files.delete(link(export, "ads" + i));
    }
    assertThat(forbidden(export.toString())).isEmpty();
    assertThat(HardLinks.keptIn(dir)).isEqualTo(1);
  }

  @Test
  void namesThatAreGoneDoNotPileUpWithoutWrites() throws Exception {
    Path ads = link(export, "ads");
    HardLinks.sweep();
    for (int i = 0; i < 3000; i++) {
      Path draft = Files.createFile(dir.resolve("draft" + i));
      Files.delete(link(draft, "published" + i));
      Files.delete(draft);
    }
    assertThat(HardLinks.keptIn(dir)).isLessThan(3000);
    assertThat(forbidden(export.toString())).containsExactly(ads.toString());
  }

  @Test
  void aNameThatComesBackWithItsFolder() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("ads"));
    Path link = link(export, "ads/list");
    Path away = Files.move(folder, dir.resolve("matches-away"));
    assertThat(forbidden(export.toString())).isEmpty();
    HardLinks.sweep();
    Files.move(away, folder);
    assertThat(forbidden(export.toString())).containsExactly(link.toString());
  }
}
