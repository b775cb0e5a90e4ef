package dev.pmesh.cli.control;

import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** A mixin that refuses a formatted number, whose choice would be acknowledged and bind nobody. */
public final class MemberIds {
  private static final Pattern PLAIN = Pattern.compile("[-+]?\\d+(\\.00?)?");
  private static final Pattern FORMATTED =
      Pattern.compile("[-+'\\h]*+\\d[\\d.,'\\h]*+([eE][-+]\\d+)?");

  @Option(
      names = "--text-ids",
      description = "Take ids such as 7,000 and 7E+03, which do not name member 7000.")
  private boolean texts;

  /** Gives the same id. */
  public String checked(String id) {
    if (!texts && FORMATTED.matcher(id).matches() && !PLAIN.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "the id '"
              + id
              + "' is a formatted number; write it plainly, or give --text-ids if your stores spell it so");
    }
    return id;
  }
}
