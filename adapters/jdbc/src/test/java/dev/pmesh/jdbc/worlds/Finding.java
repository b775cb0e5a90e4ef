package dev.pmesh.jdbc.worlds;

/** A broken rule. */
final class Finding extends Exception {
  enum Rule {
    CANARY("a canary reached a reader without the secret"),
    DIFFERENCE("a reader without the secret can tell the worlds apart"),
    UNEVEN_BLOCK("the same cells are secret in both worlds, but the answer is in only one"),
    WRONG_ANSWER("the answer is not plain PostgreSQL's"),
    INVERTED("leaving rows out put another into the answer"),
    SYNTAX_ERROR("valid SQL got a syntax error"),
    NEEDLESS_ERROR("the statement failed, and plain PostgreSQL answers it"),
    CRASH("the guard threw an unexpected exception");

    final String meaning;

    Rule(String meaning) {
      this.meaning = meaning;
    }
  }

  final Rule rule;

  /** Whether the order of rows on disk could explain it, which has no label. */
  final boolean mayBeOrder;

  Finding(Rule rule, boolean mayBeOrder, String evidence) {
    super(rule + ": " + rule.meaning + "\n" + evidence, null, false, false);
    this.rule = rule;
    this.mayBeOrder = mayBeOrder;
  }
}
