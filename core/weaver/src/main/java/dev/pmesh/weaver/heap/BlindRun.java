package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;

/**
 * A method that is too large for its barriers. It may move any of the process's data to any place,
 * so all work gains that label when it starts and ends. An initialiser, which is mostly a table of
 * constants, adds only what it was seen to read.
 */
final class BlindRun extends Site implements Runnable {
  private BlindRun(Position position) {
    super(position, "a method with no barriers", position.className());
  }

  static void weave(Body body) {
    if (body.method.name.equals("<clinit>")) {
      InitialiserWeaver.weave(body);
    }
    Site site = new BlindRun(new Position(body.owner.name, body.method.name, 0));
    body.bracket(Code.of(Code.site(site), Code.hook("enterBlindly")));
    body.finish();
  }

  @Override
  public void run() {
    Gate gate = Actor.gate();
    Label held =
        gate == null || Actor.isExempt(this) ? null : Initialisation.narrow(gate.everHeld());
    if (gate != null && held != null) {
      gate.raiseFloor(held);
    }
  }
}
