package dev.pmesh.expected;

/**
 * Marks a test as showing an open bug. Only the assertion of the right behaviour goes inside, so a
 * test whose set-up breaks fails as any other does.
 */
public final class ExpectedFailure {
  /** What would hold if the bug were fixed. */
  @FunctionalInterface
  public interface Assertion {
    void check() throws Exception;
  }

  private ExpectedFailure() {}

  /**
   * Passes only if the assertion fails.
   *
   * @param bug the bug's name in docs/known-issues.md
   */
  public static void of(String bug, Assertion assertion) {
    try {
      assertion.check();
    } catch (AssertionError expected) {
      System.out.println("The open bug " + bug + " still shows: " + expected.getMessage());
      return;
    } catch (Exception e) {
      throw new IllegalStateException("The test of " + bug + " broke before it could assert", e);
    }
    throw new AssertionError(
        bug + " no longer shows. Remove this mark, and the bug's row in the known issues.");
  }
}
