package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.exits.Interruption;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.nio.ByteBuffer;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.connector.CoyoteAdapter;
import org.apache.catalina.connector.Request;
import org.apache.coyote.ActionCode;
import org.apache.coyote.Response;
import org.jspecify.annotations.Nullable;

/**
 * Checks what {@link OwnValves} answer to a plain caller by themselves, past the filter's response.
 * An enforcer blocks such an answer for its missing label. Public only so that the agent can create
 * it.
 */
@AutoService(Weaving.class)
public final class ValveAnswers implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    if (Filters.canGuardTomcat()) {
      weaver.advise("org.apache.coyote.Response", named("commit").or(named("doWrite")), Send.class);
    }
  }

  static final class Send {
    /** Says whether it has sent the headers or the piece itself, or dropped them. */
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(
        @Advice.This Object response,
        @Advice.Argument(value = 0, optional = true) @Nullable ByteBuffer piece) {
      return Answer.intercept(response, piece);
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  static final class Answer {
    private final Link caller;
    private final Zone zone;
    private boolean sending;
    private boolean denied;

    private Answer(MeshFilter.Admission admission) {
      caller = admission.caller();
      zone = admission.zone();
    }

    static void expect(Request request, MeshFilter.Admission admission) {
      if (admission.caller().plain() && request.getNote(Answer.class.getName()) == null) {
        request.setNote(Answer.class.getName(), new Answer(admission));
      }
    }

    static boolean intercept(Object anyResponse, @Nullable ByteBuffer piece) {
      Response response = (Response) anyResponse;
      return response.getRequest().getNote(CoyoteAdapter.ADAPTER_NOTES) instanceof Request request
          && request.getNote(Answer.class.getName()) instanceof Answer answer
          && answer.send(response, piece, Reply.to(request));
    }

    private synchronized boolean send(
        Response response, @Nullable ByteBuffer piece, @Nullable Reply reply) {
      // The filter's own writes have had their check.
      if (sending || (!denied && reply != null && Thread.holdsLock(reply))) {
        return false;
      }
      sending = true;
      try {
        if (!denied) {
          Interruption.handOverPiece(
              caller.exit(),
              zone,
              zone.label().join(Agent.heldByThisThread()),
              () -> pass(response, piece));
        }
      } catch (FlowException denial) {
        denied = true;
        tell(response, denial);
      } catch (IOException gone) {
        response.action(ActionCode.CLOSE_NOW, gone);
      } finally {
        sending = false;
      }
      return true;
    }

    private static void pass(Response response, @Nullable ByteBuffer piece) throws IOException {
      if (piece == null) {
        response.setHeader(MeshHeaders.SERVER, "1");
        response.commit();
      } else {
        response.doWrite(piece);
      }
      response.action(ActionCode.CLIENT_FLUSH, null);
    }

    private static void tell(Response response, FlowException denial) {
      if (response.isCommitted()) {
        response.action(ActionCode.CLOSE_NOW, new MeshFilter.CutShort());
        return;
      }
      response.reset();
      response.setStatus(MeshHeaders.statusOf(denial));
      response.setHeader(MeshHeaders.headerOf(denial), Link.token(denial));
      response.setContentLength(0);
      response.commit();
    }
  }
}
