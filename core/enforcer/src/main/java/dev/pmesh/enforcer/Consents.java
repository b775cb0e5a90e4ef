package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.trial.TrialControl;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Ids;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import java.util.List;
import java.util.concurrent.CompletionStage;

/**
 * Members' choices, as a service sees and changes them. A member is given by her id: a number, a
 * UUID or a text.
 *
 * <p>A change returns once it is durable, audited, and obeyed by every enforcer. It throws {@link
 * IllegalArgumentException} for a purpose that the policy's {@code consent} lacks, and a {@link
 * RefusedException} if it is not known to hold yet. It is then safe to repeat.
 */
public final class Consents {
  private final Gate gate;
  private final ControlLink link;

  Consents(Gate gate, ControlLink link) {
    this.gate = gate;
    this.link = link;
  }

  public void withdraw(Object member, String purpose) {
    change(List.of(Choice.withdraw(member.toString(), purpose)));
  }

  public void grant(Object member, String purpose) {
    change(List.of(Choice.grant(member.toString(), purpose)));
  }

  /** Makes many choices in their order, with one wait. */
  public void change(List<Choice> choices) {
    link.choose(choices);
  }

  public CompletionStage<Void> withdrawAsync(Object member, String purpose) {
    return changeAsync(List.of(Choice.withdraw(member.toString(), purpose)));
  }

  public CompletionStage<Void> grantAsync(Object member, String purpose) {
    return changeAsync(List.of(Choice.grant(member.toString(), purpose)));
  }

  /**
   * As {@link #change}, but it returns at once, and the stage ends as that would. All such changes
   * share a few threads, however long a fence takes. One that begins before another has ended has
   * no order with it, and a refusal in either then wins.
   */
  public CompletionStage<Void> changeAsync(List<Choice> choices) {
    return link.chooseAsync(choices);
  }

  /**
   * Whether the member's choices let her data go to a purpose now. It is no check, and is false in
   * an instance on trial.
   */
  public boolean allows(Object member, String purpose) {
    if (link instanceof TrialControl) {
      return false; // It is not told of choices.
    }
    var policy = gate.policy();
    if (policy.rules().purposes().find(purpose).isEmpty()) {
      throw new IllegalArgumentException("the policy has no purpose '" + purpose + "'");
    }
    long key = Members.checkedKey(member.toString());
    Screen screen = policy.consent().screenFor(List.of(purpose));
    return Ids.SURE.takes(member.toString()) ? screen.admits(key) : !screen.isNeeded();
  }

  /**
   * The label that says whose request it is, for {@link Enforcer#enter(String, Label)}. An id that
   * is not {@linkplain Ids#SURE sure} gives unknown members.
   */
  public Label of(Object member) {
    Consent consent = gate.policy().consent();
    if (!consent.isUsed()) {
      return Label.PUBLIC;
    }
    long key = Members.checkedKey(member.toString());
    return Label.PUBLIC.about(
        Ids.SURE.takes(member.toString()) ? consent.of(key) : Subjects.UNKNOWN);
  }
}
