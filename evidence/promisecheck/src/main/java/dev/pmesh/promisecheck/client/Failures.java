package dev.pmesh.promisecheck.client;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import org.postgresql.util.PSQLException;

/**
 * Tells a block from a refusal and from any other failure, as the manual says that a client can.
 */
final class Failures {
  private Failures() {}

  static void record(
      Recorder recorder, Hop hop, String destination, Payload data, Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      Throwable outcome = MeshGrpc.outcome(cause).map(Throwable.class::cast).orElse(cause);
      if (outcome instanceof BlockedException blocked) {
        recorder.add(
            Kind.BLOCKED, hop, destination, data, data.sent(), blocked.auditId().toString());
        return;
      }
      if (outcome instanceof RefusedException refused) {
        recorder.add(Kind.REFUSED, hop, destination, data, data.sent(), refused.reason().name());
        return;
      }
    }
    if (destination.equals(Rules.ANALYST)
        && failure instanceof PSQLException e
        && e.getServerErrorMessage() != null) {
      Kind kind =
          switch (String.valueOf(e.getSQLState())) {
            case "42501" -> Kind.BLOCKED;
            case "53000" -> Kind.REFUSED;
            default -> Kind.FAILED;
          };
      recorder.add(
          kind,
          hop,
          destination,
          data,
          data.sent(),
          kind == Kind.FAILED
              ? e.toString()
              : String.valueOf(e.getServerErrorMessage().getDetail()));
      return;
    }
    recorder.add(Kind.FAILED, hop, destination, data, data.sent(), failure.toString());
  }
}
