package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static dev.pmesh.testkit.contract.GuardedProcess.contentOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open file gets a new name before, or during, its first labelled write. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class NewNamesTest {
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private Path dir;
  private GuardedProcess app;
  private volatile boolean linking;

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    dir = temporary.toRealPath();
    app =
        new GuardedProcess(
            "file:" + dir + "/matches*",
            "matchmaking" + STATELESS,
            "file:" + dir + "/ads*",
            "ads" + STATELESS);
  }

  @AfterEach
  void stop() {
    writer.shutdownNow();
    app.close();
  }

  private boolean passes(Step step) throws Exception {
    try {
      step.run();
      return true;
    } catch (IOException | UncheckedIOException e) {
      assertThat(e)
          .rootCause()
          .matches(
              cause ->
                  cause instanceof BlockedException
                      || (linking && cause.getMessage().contains("hard link")));
      return false;
    }
  }

  private boolean writes(OutputStream open) throws Exception {
    return passes(() -> app.withFaith(() -> open.write(FAITH.getBytes(UTF_8))));
  }

  @Test
  void aMoveIntoAListedFolderThatIsASymbolicLink() throws Exception {
    for (String place : new String[] {"ads", "matches"}) {
      Path volume = Files.createDirectory(dir.resolve("volume-" + place));
      Path listed = Files.createSymbolicLink(dir.resolve(place), volume);
      Path draft = dir.resolve("matches-draft");
      try (var open = new FileOutputStream(draft.toFile())) {
        Path moved = Files.move(draft, listed.resolve("list"));
        assertThat(writes(open)).isEqualTo(place.equals("matches"));
        assertThat(contentOf(moved)).isEqualTo(place.equals("matches") ? FAITH : "");
      }
    }
  }

  @Test
  void aMoveOfAWholeFolderThere() throws Exception {
    for (String place : new String[] {"ads", "matches"}) {
      Path volume = Files.createDirectory(dir.resolve("volume-" + place));
      Path listed = Files.createSymbolicLink(dir.resolve(place), volume);
      Path drafts = Files.createDirectory(dir.resolve("matches-drafts"));
      try (var open = new FileOutputStream(drafts.resolve("list").toFile())) {
        Files.move(drafts, listed.resolve("lists"));
        assertThat(writes(open)).isEqualTo(place.equals("matches"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"ads,matches", "matches,ads"})
  void aRenameIsJudgedByItsTargetsPathAndNotItsText(String place, String text) throws Exception {
    File draft = dir.resolve("matches-draft").toFile();
    try (var open = new FileOutputStream(draft)) {
      assertThat(writes(open)).isTrue();
    }
    @SuppressWarnings("serial")
    File target =
        new File(dir.toFile(), place) {
          @Override
          public String toString() {
            return dir.resolve(text).toString();
          }
        };
    assertThat(passes(() -> app.inPublic(() -> assertThat(draft.renameTo(target)).isTrue())))
        .isEqualTo(place.equals("matches"));
  }

  /** The guard asks the target for its path between its steps, and the write comes at each. */
  @ParameterizedTest
  @CsvSource({"ads,false", "ads,true", "matches,false", "matches,true"})
  void aWriteBetweenTheStepsOfARename(String place, boolean withFolder) throws Exception {
    for (int step = 0; ; step++) {
      Path source = dir.resolve("matches-draft" + step);
      Path target = dir.resolve(place + step);
      Path file = withFolder ? Files.createDirectory(source).resolve("list") : source;
      Path moved = withFolder ? target.resolve("list") : target;
      int[] untilWrite = {step};
      boolean[] written = {false};
      try (var open = new FileOutputStream(file.toFile())) {
        @SuppressWarnings("serial")
        File watched =
            new File(target.toString()) {
              @Override
              public String getPath() {
                if (untilWrite[0]-- == 0) {
                  try {
                    written[0] = writer.submit(() -> writes(open)).get();
                  } catch (Exception e) {
                    throw new AssertionError(e);
                  }
                }
                return super.getPath();
              }
            };
        boolean renamed =
            passes(
                () -> app.inPublic(() -> assertThat(source.toFile().renameTo(watched)).isTrue()));
        if (untilWrite[0] >= 0) {
          assertThat(step).isGreaterThan(1);
          return;
        }
        assertThat(written[0] && renamed).isEqualTo(place.equals("matches"));
        assertThat(contentOf(renamed ? moved : file)).isEqualTo(written[0] ? FAITH : "");
      }
    }
  }

  /** Either side may win, so the order of the threads cannot change the verdict. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void aWriteBesideALinkOrMove(boolean links, boolean throughSymbolicLink) throws Exception {
    linking = links;
    for (String place : new String[] {"ads", "matches"}) {
      Files.createSymbolicLink(
          dir.resolve(place), Files.createDirectory(dir.resolve("volume-" + place)));
    }
    for (int i = 0; i < 300; i++) {
      boolean permitted = i % 10 == 0;
      Path file = dir.resolve("matches-draft" + i);
      Path target =
          dir.resolve((permitted ? "matches" : "ads") + (throughSymbolicLink ? "/" : "") + i);
      CyclicBarrier start = new CyclicBarrier(2);
      try (var open = new FileOutputStream(file.toFile())) {
        Future<Boolean> written =
            writer.submit(
                () -> {
                  start.await();
                  return writes(open);
                });
        Step name = links ? () -> Files.createLink(target, file) : () -> Files.move(file, target);
        start.await();
        boolean named = passes(() -> app.inPublic(name));
        // A write that comes second is refused for any link.
        assertThat((written.get() || (links && permitted)) && named).isEqualTo(permitted);
      }
    }
  }

  @Test
  void aWriteByTheRealPathOfAListedSymbolicLink() throws Exception {
    Path volume = Files.createDirectory(dir.resolve("matches-volume"));
    assertThat(passes(() -> app.withFaith(() -> Files.writeString(volume.resolve("first"), ""))))
        .isTrue();
    Files.delete(volume.resolve("first"));
    Files.createSymbolicLink(dir.resolve("ads"), volume);
    assertThat(
            passes(() -> app.withFaith(() -> Files.writeString(volume.resolve("second"), FAITH))))
        .isFalse();
  }
}
