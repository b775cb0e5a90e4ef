package dev.pmesh.weaver.marks;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The zones that have used a store, and may have left in it whatever they read, then or later. */
public final class Users {
  private final List<Level> live = new ArrayList<>();
  private Label finished = Label.PUBLIC;

  public synchronized void add(@Nullable Level user) {
    if (user != null && !live.contains(user)) {
      live.removeIf(
          other -> {
            boolean over = other.isOver();
            finished = over ? finished.join(other.ownLabel()) : finished;
            return over;
          });
      live.add(user);
    }
  }

  /** Their label, but for what a declassifier has released to this thread. */
  public synchronized Label label() {
    Label label = finished;
    for (Level user : live) {
      if (!Custody.wasReleased(user, user.ownLabel())) {
        label = label.join(user.ownLabel());
      }
    }
    return label;
  }
}
