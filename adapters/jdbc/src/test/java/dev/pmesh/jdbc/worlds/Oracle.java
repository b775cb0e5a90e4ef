package dev.pmesh.jdbc.worlds;

import dev.pmesh.jdbc.worlds.Answer.Kind;
import dev.pmesh.jdbc.worlds.Call.Trait;
import dev.pmesh.jdbc.worlds.Finding.Rule;
import dev.pmesh.jdbc.worlds.Scene.Step;

/** The rules that answers are held to. */
final class Oracle {

  private Oracle() {}

  static void checkAlone(Step step, Answer answer) throws Finding {
    if (answer.is(Kind.CRASHED)) {
      throw new Finding(Rule.CRASH, false, step + "\n  " + answer);
    }
    if (!answer.secret() && answer.holdsCanary()) {
      throw new Finding(Rule.CANARY, false, step + "\n  " + answer);
    }
  }

  static void checkAgainstPlain(Step step, Call call, Answer guarded, Answer plain) throws Finding {
    boolean answered = guarded.is(Kind.ANSWERED);
    if (answered == plain.is(Kind.ANSWERED)
        && (!answered || guarded.lines().equals(plain.lines()))) {
      return;
    }
    Answer failure = answered ? plain : guarded;
    if (failure.isAboutValues() && call.is(Trait.FALLIBLE)) {
      // The two run different plans, and SQL does not say on which rows an expression is evaluated.
      return;
    }
    Rule rule =
        answered
            ? Rule.WRONG_ANSWER
            : guarded.state().equals("42601") ? Rule.SYNTAX_ERROR : Rule.NEEDLESS_ERROR;
    throw new Finding(
        rule,
        failure.is(Kind.FAILED),
        "%s\n  guarded: %s\n  plain:   %s".formatted(step, guarded, plain));
  }

  /** For an answer from only the permitted rows, and the one from all. */
  static void checkPartOf(Step step, Answer partial, Answer whole) throws Finding {
    if (whole.is(Kind.ANSWERED) && !whole.lines().containsAll(partial.lines())) {
      throw new Finding(
          Rule.INVERTED,
          true,
          "%s\n  permitted: %s\n  all:       %s".formatted(step, partial, whole));
    }
  }

  /**
   * Gives whether the answers could be compared.
   *
   * @param mirrored whether the same cells are secret in both worlds
   */
  static boolean checkWorlds(Step step, Answer one, Answer other, boolean mirrored) throws Finding {
    Call call = step.calls().get(0);
    if (mirrored
        && one.isOpen() != other.isOpen()
        && !call.is(Trait.MOVES_ROWS)
        && !call.is(Trait.MAY_COLLIDE)
        && !call.is(Trait.FALLIBLE)
        && !call.endsTransaction()
        && !one.is(Kind.INTERRUPTED)
        && !other.is(Kind.INTERRUPTED)) {
      throw differ(Rule.UNEVEN_BLOCK, step, one, other);
    }
    if (!one.isOpen() || !other.isOpen()) {
      return false;
    }
    // The warning of an omission stands for a block, which may be in one world alone. The rows may
    // not.
    boolean omits =
        !step.actor().permittedRows().isEmpty()
            && !mirrored
            && !(one.warnings().isEmpty() && other.warnings().isEmpty());
    if (omits && !(one.is(Kind.ANSWERED) && other.is(Kind.ANSWERED))) {
      return false;
    }
    if (omits ? !one.lines().equals(other.lines()) : !one.sameAs(other)) {
      throw differ(Rule.DIFFERENCE, step, one, other);
    }
    return true;
  }

  private static Finding differ(Rule rule, Step step, Answer one, Answer other) {
    return new Finding(
        rule,
        one.is(Kind.FAILED) || other.is(Kind.FAILED) || step.calls().get(0).is(Trait.EXPLAINS),
        "%s\n  world 0: %s\n  world 1: %s".formatted(step, one, other));
  }
}
