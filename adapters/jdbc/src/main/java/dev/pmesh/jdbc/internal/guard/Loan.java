package dev.pmesh.jdbc.internal.guard;

import java.lang.StackWalker.StackFrame;
import java.sql.Connection;

/**
 * Tells when a pool takes a connection back. JDBC has {@code endRequest} for that, but HikariCP by
 * default does not call it. Pools do roll back and clear warnings, from within the {@code close} of
 * the connection that they lent. A borrower's own calls of these come from elsewhere.
 */
final class Loan {
  private static final int DEPTH = 32;
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private Loan() {}

  static boolean isEnding() {
    return STACK.walk(frames -> frames.limit(DEPTH).anyMatch(Loan::closesAConnection));
  }

  private static boolean closesAConnection(StackFrame frame) {
    return Connection.class.isAssignableFrom(frame.getDeclaringClass())
        && frame.getMethodName().equals("close");
  }
}
