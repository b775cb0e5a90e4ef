package dev.pmesh.query.wire;

import java.sql.SQLException;

/** The memory that the sessions of one node may fill together with what their clients send. */
public final class Budget {
  /** Each session has this much for itself, so that a few cannot stop all the others. */
  private static final long OWN_BYTES = 64 << 10;

  private long free;

  public Budget(long bytes) {
    free = bytes;
  }

  Share newShare() {
    return new Share();
  }

  /** What one connection holds. */
  public final class Share {
    private long held;
    private boolean over;

    private Share() {}

    public void take(long bytes) throws SQLException {
      if (!change(bytes)) {
        throw new SQLException(
            "out of memory: the node's sessions hold all that it has for messages, prepared"
                + " statements and portals",
            "53200");
      }
    }

    public void giveBack(long bytes) {
      change(-bytes);
    }

    /** Gives everything back, for good. */
    void close() {
      synchronized (Budget.this) {
        giveBack(held);
        over = true;
      }
    }

    private boolean change(long bytes) {
      synchronized (Budget.this) {
        long drawn = Math.max(held + bytes, OWN_BYTES) - Math.max(held, OWN_BYTES);
        if (over || drawn > free) {
          return false;
        }
        free -= drawn;
        held += bytes;
        return true;
      }
    }
  }
}
