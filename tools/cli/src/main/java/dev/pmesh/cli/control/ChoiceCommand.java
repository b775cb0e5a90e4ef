package dev.pmesh.cli.control;

import dev.pmesh.cli.Invocation;
import dev.pmesh.cli.Output;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Ids;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that commits one member's choice and waits for its fence. */
public abstract class ChoiceCommand extends AdminCommand {
  record Result(String member, String purpose, boolean allowed, long fenceMillis) {}

  /** {@code pmesh consent withdraw}. */
  @Command(
      name = "withdraw",
      description = "Keep a member's data from a purpose. Returns once every enforcer does.")
  public static final class Withdraw extends ChoiceCommand {
    @Override
    Choice choice(Ids ids, String member, String purpose) {
      return ids.withdraw(member, purpose);
    }
  }

  /** {@code pmesh consent grant}. */
  @Command(name = "grant", description = "Let a member's data go to a purpose.")
  public static final class Grant extends ChoiceCommand {
    @Override
    Choice choice(Ids ids, String member, String purpose) {
      return ids.grant(member, purpose);
    }
  }

  @Parameters(index = "0", paramLabel = "MEMBER", description = "A number, a UUID or a text.")
  private String member;

  @Parameters(index = "1", paramLabel = "PURPOSE", description = "A key of the policy's 'consent'.")
  private String purpose;

  @Mixin private MemberIds ids;

  abstract Choice choice(Ids ids, String member, String purpose);

  @Override
  int run(AdminClient admin) {
    Choice choice = choice(ids.reading(), member, purpose);
    ConsentClient consent = admin.consent();
    long edition = consent.commit(List.of(choice), Invocation.outset());
    long start = System.nanoTime();
    consent.fence(edition, new FenceNotes(output, "the choice"));
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
    boolean allowed = choice.action() == Choice.Action.GRANT;
    output.result(
        new Result(member, purpose, allowed, millis),
        "Member %s has %s consent to %s. That was fenced in %d ms."
            .formatted(
                Output.printable(member), allowed ? "granted" : "withdrawn", purpose, millis));
    return OK;
  }
}
