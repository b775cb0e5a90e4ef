package dev.pmesh.tidewell.run;

import dev.pmesh.checker.Findings;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.judge.Verdicts;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.store.ShardLoader;
import dev.pmesh.tidewell.workload.Event.Change;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A run's dealings with the control plane, or with its absence. */
interface Mode {
  /** Returns once there is a policy. */
  default void establish() {}

  /**
   * Returns once the choices from before the run are in force, so that services start with them.
   */
  default void importChoices() throws IOException {}

  /** Who labels the loaded rows. */
  default ShardLoader.@Nullable Admin loader() {
    return null;
  }

  /** Returns when all of the timeline's changes have their answers. */
  List<Answer> changePolicy(long start) throws IOException;

  Optional<String> leader();

  Findings judge(Verdicts verdicts) throws IOException;

  /** With no mesh, each change counts from its time, and nothing fences it. */
  record WithoutMesh(Workload workload, boolean peer, Credentials operator) implements Mode {

    @Override
    public List<Answer> changePolicy(long start) {
      return workload.timeline(Change.class).stream()
          .map(
              change -> {
                boolean bad = change.op() == Change.Op.BAD_POLICY;
                long at = start + RunClock.micros(change.at());
                Answer.Result result = bad ? Answer.Result.REJECTED : Answer.Result.ACKNOWLEDGED;
                return new Answer(change.describe(), bad, result, at, at, at);
              })
          .toList();
    }

    @Override
    public Optional<String> leader() {
      return Optional.empty();
    }

    @Override
    public Findings judge(Verdicts verdicts) throws IOException {
      return peer ? verdicts.ofPeer(operator) : verdicts.ofBaseline();
    }
  }
}
