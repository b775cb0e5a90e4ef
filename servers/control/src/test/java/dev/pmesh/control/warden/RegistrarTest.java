package dev.pmesh.control.warden;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which wardens restored roots end up with, if a cell has had two sets with no name in common. */
class RegistrarTest {
  private static final long BACKED_UP = 5;
  private static final Stretches BEFORE = Stretches.newBuilder().setCurrent(10).build();
  private static final Cell OWN = cell("w0", "w1", "w2");
  private static final Cell LISTED = cell("w3", "w4", "w5");

  @TempDir Path dir;
  private final Ledger restored =
      new Ledger(
          RootState.newBuilder()
              .setFormat(Ledger.FORMAT)
              .setSuspended(true)
              .setDirectory(
                  listing(LISTED).toBuilder()
                      .setRestored(100)
                      .setStretches(Histories.begin(BEFORE, BACKED_UP, 11)))
              .build());

  @ParameterizedTest
  @CsvSource({"4, false", "5, true", "6, true"})
  void aWardenThatStoppedBeforeTheBackupDoesNotDisplaceItsSuccessors(long stoppedAt, boolean back) {
    start(1).reconcile(listing(OWN));

    start(stoppedAt).reconcile(restored.view().directory());
    assertListed(back ? OWN : LISTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatWasLeftRunningAndSawThemTakeOver(boolean replaced) {
    Registrar running = start(1);
    running.reconcile(listing(OWN));
    running.reconcile(listing(replaced ? LISTED : OWN));

    running.reconcile(restored.view().directory());
    assertListed(replaced ? LISTED : OWN);
  }

  private void assertListed(Cell cell) {
    assertThat(restored.view().directory().getCellsList()).containsExactly(Directories.entry(cell));
  }

  private Registrar start(long edition) {
    return new Registrar(
        OWN,
        dir,
        1,
        Histories.at(BEFORE.getCurrent(), edition),
        Revocations.getDefaultInstance(),
        restored::apply);
  }

  private static Directory listing(Cell cell) {
    return Directory.newBuilder().setStretches(BEFORE).addCells(Directories.entry(cell)).build();
  }

  private static Cell cell(String... wardens) {
    return new Cell("cell1", Stream.of(wardens).map(it -> new Member(it, it + ":1")).toList());
  }
}
