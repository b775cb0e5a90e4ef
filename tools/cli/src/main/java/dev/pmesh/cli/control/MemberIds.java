package dev.pmesh.cli.control;

import dev.pmesh.policy.Ids;
import picocli.CommandLine.Option;

/** A mixin for the word that an id which looks mangled is how the stores spell it. */
public final class MemberIds {
  @Option(
      names = "--text-ids",
      description = "Take ids such as 7,000 and 7E+03, which do not name member 7000.")
  private boolean texts;

  public Ids reading() {
    return texts ? Ids.AS_WRITTEN : Ids.SURE;
  }
}
