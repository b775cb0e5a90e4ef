package dev.pmesh.sidecar;

import dev.pmesh.testkit.contract.TransferContract;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The contract with programs behind sidecars as its receivers. */
abstract class ProgramContract extends TransferContract {
  final Rig rig = new Rig();
  private String kind = "service";

  /** A sidecar always enforces. */
  @Override
  protected boolean takesTrials() {
    return false;
  }

  @Override
  protected String receiverKind() {
    return kind;
  }

  @Override
  protected void stop() throws IOException {
    rig.close();
  }

  /** Only a stateless program can answer for a purpose that needs consent. */
  @Test
  @Override
  protected void aWithdrawalStopsOneMembersDataInFlightAndInCaches() throws Exception {
    kind = "service, stateless: true";
    super.aWithdrawalStopsOneMembersDataInFlightAndInCaches();
  }

  @Test
  @Override
  protected void dataOfManyMembersIsStoppedByTheirOwnWithdrawalsAlone() throws Exception {
    kind = "service, stateless: true";
    super.dataOfManyMembersIsStoppedByTheirOwnWithdrawalsAlone();
  }
}
