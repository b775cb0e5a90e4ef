package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.contentOf;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.FileOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a program with no enforcer has put in a listed place. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ForeignFilesTest {
  @TempDir Path dir;
  private GuardedProcess app;
  private Path matches;
  private Path ads;
  private Path spool;
  private Label forMatchmaking;

  @BeforeEach
  void start() throws Exception {
    matches = Files.createDirectory(dir.resolve("matches"));
    ads =
        Files.createSymbolicLink(dir.resolve("ads"), Files.createDirectory(dir.resolve("volume")));
    spool = Files.createDirectory(dir.resolve("spool"));
    app =
        new GuardedProcess(
            "file:" + matches + "/*",
            "matchmaking",
            "file:" + ads + "/*",
            "ads",
            "file:" + spool + "/*",
            "matchmaking" + GuardedProcess.STATELESS);
    forMatchmaking = app.mesh.policy().label(List.of(), List.of("matchmaking"));
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private Path copyOfAFaith() throws Exception {
    Path original = matches.resolve("original");
    Path copy = matches.resolve("copy");
    app.withFaith(() -> Files.writeString(original, FAITH));
    assertThat(new ProcessBuilder("cp", original.toString(), copy.toString()).start().waitFor())
        .isZero();
    return copy;
  }

  private Label labelOf(Path file) throws Exception {
    return app.labelAfter(() -> Files.readString(file));
  }

  @Test
  void aCopyHasUnknownMembersUnlessItsPlaceHasNone() throws Exception {
    String place = "file:" + ads + "/*";
    String policy = GuardedProcess.policy(place, "ads") + "consent: {ads: opt_out}\n";
    app.mesh.apply(policy);
    Path original = ads.resolve("original");
    Path copy = ads.resolve("copy");
    app.inPublic(() -> Files.writeString(original, "Oslo"));
    assertThat(new ProcessBuilder("cp", "" + original, "" + copy).start().waitFor()).isZero();
    var gate = app.enforcer.gate();
    var sink = gate.target("file:" + copy);
    assertThat(gate.allows(gate.policy(), labelOf(original), sink)).isTrue();
    assertThat(gate.allows(gate.policy(), labelOf(copy), sink)).isFalse();
    app.mesh.apply(policy + "subjects: {'" + place + "': none}");
    assertThat(gate.allows(gate.policy(), labelOf(copy), sink)).isTrue();
  }

  @Test
  void aFileThatAnotherProgramHasChangedHasUnknownMembers() throws Exception {
    app.mesh.apply(GuardedProcess.policy("file:" + ads + "/*", "ads") + "consent: {ads: opt_out}");
    Path hers = ads.resolve("hers");
    Path his = ads.resolve("his");
    write(7, hers, "all of hers");
    write(8, his, "his");
    write(8, his, " and more");
    app.labelAfter(() -> Files.copy(his, ads.resolve("copy")));
    app.labelAfter(() -> Files.move(ads.resolve("copy"), ads.resolve("moved")));
    app.mesh.withdraw(7, "ads");
    assertThat(mayGoToAds(his)).isTrue();
    assertThat(mayGoToAds(ads.resolve("moved"))).isTrue();

    assertThat(new ProcessBuilder("cp", "" + hers, "" + his).start().waitFor()).isZero();
    assertThat(mayGoToAds(his)).isFalse();
    assertThatThrownBy(() -> app.labelAfter(() -> Files.copy(his, ads.resolve("second"))))
        .hasCauseInstanceOf(BlockedException.class);
    write(8, his, " and his");
    assertThat(mayGoToAds(his)).as("after a service's next write").isFalse();
  }

  @Test
  void servicesThatAppendAtOnceAreNoStrangersToEachOther() throws Exception {
    app.mesh.apply(GuardedProcess.policy("file:" + ads + "/*", "ads") + "consent: {ads: opt_out}");
    Path file = ads.resolve("shared");
    write(8, file, "first");
    List<FutureTask<Boolean>> writers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      writers.add(
          new FutureTask<>(
              () -> {
                for (int line = 0; line < 200; line++) {
                  write(8, file, "more");
                }
                return true;
              }));
      new Thread(writers.get(i)).start();
    }
    for (FutureTask<Boolean> writer : writers) {
      assertThat(writer.get()).isTrue();
    }
    assertThat(mayGoToAds(file)).isTrue();
  }

  private void write(int member, Path file, String text) throws Exception {
    app.labelAfter(
        () -> {
          Zone.current().join(app.enforcer.consent().of(member), "members");
          try (var out = new FileOutputStream(file.toFile(), true)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
          }
        });
  }

  private boolean mayGoToAds(Path file) throws Exception {
    var gate = app.enforcer.gate();
    return gate.allows(gate.policy(), labelOf(file), gate.target("file:" + file));
  }

  @Test
  void aCopyServesOnlyThePurposesOfItsPlace() throws Exception {
    Path copy = copyOfAFaith();
    assertThat(labelOf(copy)).isEqualTo(forMatchmaking);
    Path leaked = ads.resolve("list");
    for (Step leak :
        List.<Step>of(
            () -> Files.writeString(leaked, Files.readString(copy)),
            () -> Files.copy(copy, leaked),
            () -> Files.move(copy, leaked))) {
      assertThatThrownBy(() -> app.labelAfter(leak)).hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(leaked).doesNotExist();
    app.labelAfter(() -> Files.writeString(matches.resolve("used"), Files.readString(copy)));
    assertThat(contentOf(matches.resolve("used"))).isEqualTo(FAITH);
  }

  @Test
  void aPublicLineAtItsEndDoesNotMakeItPublic() throws Exception {
    Path copy = copyOfAFaith();
    app.inPublic(() -> Files.writeString(copy, "home", APPEND));
    assertThat(labelOf(copy)).isEqualTo(forMatchmaking);
  }

  private static void shell(String script, Path from, Path to) throws Exception {
    Process child =
        new ProcessBuilder("sh", "-c", script, "sh", from.toString(), to.toString()).start();
    assertThat(child.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp $1 $2", "cp -p $1 $2", "cat $1 >> $2"})
  void whatAProgramWritesOverAPublicFileServesOnlyThePurposesOfItsPlace(String script)
      throws Exception {
    Path faith = copyOfAFaith();
    Path file = Files.writeString(matches.resolve("report"), "home");
    shell(script, faith, file);
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    assertThatThrownBy(() -> app.labelAfter(() -> Files.move(file, ads.resolve("list"))))
        .hasCauseInstanceOf(BlockedException.class);
    app.inPublic(() -> Files.writeString(file, "home", APPEND));
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
  }

  @Test
  void aChangeOfAFileThatWasCopiedOrMovedInOutlivesARename() throws Exception {
    Path faith = copyOfAFaith();
    Path outside = Files.writeString(dir.resolve("outside"), "home");
    for (Path file :
        List.of(
            Files.copy(outside, matches.resolve("copied")),
            Files.move(outside, matches.resolve("moved")))) {
      shell("cp $1 $2", faith, file);
      assertThat(labelOf(Files.move(file, Path.of(file + ".old")))).isEqualTo(forMatchmaking);
    }
  }

  @Test
  void soDoesWhatItWritesWhileAServiceIsWriting() throws Exception {
    Path faith = copyOfAFaith();
    Path file = matches.resolve("shared");
    try (FileOutputStream open = new FileOutputStream(file.toFile(), true)) {
      open.write('a');
      shell("cat $1 >> $2", faith, file);
      open.write('b');
      assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    }
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    assertThat(labelOf(Files.move(file, spool.resolve("moved")))).isEqualTo(forMatchmaking);
  }

  @Test
  void anEarlierReleasesSealVouchesForNothing() throws Exception {
    Path file = Files.writeString(matches.resolve("report"), "home");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    Files.setAttribute(file, "user:pmesh.seal.3b9aca00.3b9aca00.4", new byte[0]);
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
  }

  @Test
  void aNewFileOfAProgramInAStatelessPlaceServesOnlyItsPurposes() throws Exception {
    Path file = spool.resolve("copy");
    shell("cp $1 $2", copyOfAFaith(), file);
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    app.inPublic(() -> Files.writeString(file, "home", APPEND));
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
  }

  @Test
  void whatAServicePutsInAStatelessPlaceInPublicStaysPublic() throws Exception {
    Path outside = Files.writeString(dir.resolve("outside"), "home");
    Path folder = Files.createDirectory(dir.resolve("folder"));
    Files.writeString(folder.resolve("inside"), "home");
    for (Path file :
        List.of(
            Files.writeString(spool.resolve("written"), "home"),
            Files.copy(outside, spool.resolve("copied")),
            Files.move(outside, spool.resolve("moved")),
            Files.move(folder, spool.resolve("folder")).resolve("inside"),
            Files.createFile(spool.resolve("empty")))) {
      assertThat(labelOf(file)).as("%s", file).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void aListedSymbolicLinkCoversTheFolderThatItLeadsTo() throws Exception {
    Path real = dir.resolve("volume/list");
    new ProcessBuilder("echo", "ann").redirectOutput(real.toFile()).start().waitFor();
    assertThat(app.mesh.policy().purposes(labelOf(real))).hasValue(List.of("ads"));
  }

  @Test
  void anEntryForAllFilesLeavesTheSystemsAndTheCredentialsPublic() throws Exception {
    Path other = Files.writeString(dir.resolve("other"), "ann");
    app.mesh.apply(GuardedProcess.policy("file:/*", "matchmaking"));
    assertThat(labelOf(other)).isEqualTo(forMatchmaking);
    assertThat(labelOf(Path.of(System.getProperty("java.home"), "release")))
        .isEqualTo(Label.PUBLIC);
    assertThat(app.labelAfter(() -> Credentials.load(app.enforcer.credentials().dir())))
        .isEqualTo(Label.PUBLIC);
    // A closed enforcer's places still hold, and the next test makes its authority in this one.
    app.mesh.apply(GuardedProcess.policy());
  }
}
