package dev.pmesh.testkit.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an adapter must do besides {@link TransferContract} if its receiver has an enforcer. */
public abstract class HopContract extends TransferContract {
  /** What a faulty client or copier does to the label of religious data. */
  protected enum Fault {
    /** There is no label. */
    MISSING,
    /** The label is cut short or has a bit flipped. */
    DAMAGED,
    /** There are two labels: religion, then public. */
    DOUBLED,
    /** The label is a valid public one, taken from other data. */
    COPIED
  }

  /**
   * Sends a payload with a faulty label, using the sender's certificate and a client without the
   * adapter. A {@link dev.pmesh.enforcer.FlowException} from the receiver may be thrown.
   */
  protected abstract void transferWithFault(String to, String payload, Fault fault)
      throws Exception;

  /** Does what an admin would once the fault is audited, if the fault stops later traffic. */
  protected void recoverFromFault() throws Exception {}

  @Override
  protected String receiverKind() {
    return "service";
  }

  /** Override this once the client takes its link from each connection's certificate. */
  protected boolean crossesToTrials() {
    return false;
  }

  @TestFactory
  @OnTrial(SENDER)
  protected Stream<DynamicTest> noLabelOfATrialsIsBelieved() {
    return onlyIf(crossesToTrials(), this::sendFromATrial);
  }

  private void sendFromATrial() throws Exception {
    String listed =
        policy("matchmaking, ranking")
            .replace("sources:\n", "sources:\n  \"trial:sender\": [religion]\n")
            .replace(
                "destinations:\n",
                "destinations:\n  \"trial:sender\": {kind: sink, purposes: [ranking], observe: true}\n");
    mesh.apply(listed);
    try (Scope scope = sender.enter("entry")) {
      transfer(MATCHMAKING, "said to be public");
      assertThatThrownBy(() -> transfer(ADS, "said to be public"));
    }
    assertThat(awaitArrival(MATCHMAKING, "said to be public")).contains(religion());
    awaitBlockAt(ADS);

    mesh.apply(listed.replaceAll(".*observe: true.*\n", ""));
    try (Scope scope = sender.enter("entry")) {
      assertThatThrownBy(() -> transfer(MATCHMAKING, "shut out"));
    }
    awaitBlockAt("trial:sender");
  }

  @TestFactory
  @OnTrial(MATCHMAKING)
  protected Stream<DynamicTest> aTrialGetsOnlyWhatItsOwnEntryAdmits() {
    return onlyIf(crossesToTrials(), this::sendToATrial);
  }

  private void sendToATrial() throws Exception {
    String unlisted = policy("matchmaking, ranking");
    assertOutcome(BlockedException.class, () -> withReligion(() -> transfer(MATCHMAKING, "faith")));
    awaitBlockAt("trial:matchmaking");
    assertNoArrival(MATCHMAKING, "faith");

    mesh.apply(
        unlisted
            .replace("sources:\n", "sources:\n  \"trial:matchmaking\": []\n")
            .replace(
                "destinations:\n",
                "destinations:\n  \"trial:matchmaking\": {kind: sink, purposes: [matchmaking], observe: true}\n"));
    withReligion(() -> transfer(MATCHMAKING, "approved"));
    awaitArrival(MATCHMAKING, "approved");
  }

  @Test
  protected void theReceiverWorksUnderTheLabel() throws Exception {
    withReligion(() -> transfer(MATCHMAKING, "faith"));
    assertThat(awaitArrival(MATCHMAKING, "faith")).contains(religion());
  }

  @ParameterizedTest
  @EnumSource
  protected void aFaultyLabelIsNeverPublic(Fault fault) throws Exception {
    outcome(() -> transferWithFault(ADS, "faith", fault));
    awaitBlockAt(ADS);
    assertNoArrival(ADS, "faith");
    recoverFromFault();
    assertOnlyTheAllowedFlowArrives(ADS, "faith");
  }
}
