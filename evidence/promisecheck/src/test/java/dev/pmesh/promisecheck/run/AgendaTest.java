package dev.pmesh.promisecheck.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgendaTest {
  private final Agenda agenda = new Agenda();

  @ParameterizedTest
  @CsvSource({
    "BACKUP,RESTORE",
    "DUMP,RESTORE_DUMP",
    "SNAPSHOT,ROLL_BACK",
    "SNAPSHOT,FAILOVER_TO_OLD_DISK"
  })
  void aRestoreIsLeftOutOnlyWithItsBackup(Action backup, Action restore) {
    assertThat(agenda.takes(backup, false)).isFalse();
    assertThat(agenda.takes(restore, true)).isFalse();
    assertThat(agenda.takes(Action.KILL, true)).isTrue();
    assertThat(agenda.takes(backup, true)).isTrue();
    assertThat(agenda.takes(restore, true)).isTrue();
  }

  @Test
  void onlyAnUpgradeIsTakenLate() {
    assertThat(Action.values())
        .filteredOn(action -> agenda.takes(action, false))
        .containsExactly(Action.UPGRADE);
  }
}
