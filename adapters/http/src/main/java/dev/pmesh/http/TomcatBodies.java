package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.nio.channels.SocketChannel;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.connector.Response;
import org.apache.coyote.AbstractProcessor;
import org.apache.coyote.ActionCode;
import org.apache.coyote.http11.Http11Processor;
import org.apache.tomcat.util.net.Nio2Channel;
import org.apache.tomcat.util.net.NioChannel;
import org.apache.tomcat.util.net.SocketWrapperBase;
import org.jspecify.annotations.Nullable;

/**
 * What Tomcat does to bodies beneath the filter: it must not parse or compress frames, nor give a
 * clean end to a response that was cut. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class TomcatBodies implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    if (!Filters.canGuardTomcat()) {
      return;
    }
    weaver.advise(
        "org.apache.tomcat.util.http.fileupload.servlet.ServletRequestContext",
        named("getInputStream"),
        Parts.class);
    weaver.advise("org.apache.coyote.CompressionConfig", named("useCompression"), Compress.class);
    weaver.advise("org.apache.catalina.connector.Response", named("finishResponse"), Finish.class);
    weaver.advise("org.apache.coyote.http2.StreamProcessor", named("finishResponse"), End.class);
    weaver.advise("org.apache.coyote.AbstractProcessor", named("setErrorState"), Reset.class);
  }

  static final class Parts {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static InputStream exit(
        @Advice.FieldValue("request") Object request, @Advice.Return InputStream body) {
      return Bodies.forParser(request, body);
    }
  }

  static final class Compress {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.Argument(1) Object response) {
      return Bodies.isFramed(response);
    }
  }

  static final class Finish {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object response) {
      return Bodies.abortIfBroken(response);
    }
  }

  /** Over HTTP/2, Tomcat ends a stream in order before it resets it, whatever has failed. */
  static final class End {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object processor) {
      return Bodies.wasAborted(processor);
    }
  }

  /** With neither chunks nor a length, a connection that closes in order ends a whole body. */
  static final class Reset {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object processor,
        @Advice.FieldValue("socketWrapper") @Nullable Object connection,
        @Advice.Argument(1) @Nullable Throwable cause) {
      if (cause instanceof MeshFilter.CutShort && connection != null) {
        Bodies.resetIfUndelimited(processor, connection);
      }
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  private static final class Bodies {
    static InputStream forParser(Object request, InputStream body) {
      Reply reply = Reply.to((ServletRequest) request);
      InputStream frames = reply == null ? null : reply.framedRequest();
      // An application's own parser is given a guarded request, whose stream has no frames.
      return frames != null && request instanceof org.apache.catalina.connector.Request
          ? frames
          : body;
    }

    static boolean isFramed(Object response) {
      return ((org.apache.coyote.Response) response).containsHeader(MeshHeaders.FRAMES);
    }

    static boolean abortIfBroken(Object anyResponse) {
      Response response = (Response) anyResponse;
      Reply reply = Reply.to(response.getRequest());
      if (reply == null || !reply.broken()) {
        return false;
      }
      response.getCoyoteResponse().action(ActionCode.CLOSE_NOW, new MeshFilter.CutShort());
      return true;
    }

    static void resetIfUndelimited(Object processor, Object connection) {
      var response = ((AbstractProcessor) processor).getRequest().getResponse();
      if (!(processor instanceof Http11Processor)
          || response.getMimeHeaders().getValue("Transfer-Encoding") != null
          || response.getMimeHeaders().getValue("Content-Length") != null) {
        return;
      }
      Object socket = ((SocketWrapperBase<?>) connection).getSocket();
      try (NetworkChannel channel =
          socket instanceof NioChannel nio
              ? nio.getIOChannel()
              : ((Nio2Channel) socket).getIOChannel()) {
        if (channel instanceof SocketChannel) {
          channel.setOption(StandardSocketOptions.SO_LINGER, 0);
        }
      } catch (IOException gone) {
        // It has ended without the closing message of TLS.
      }
    }

    static boolean wasAborted(Object processor) {
      return ((AbstractProcessor) processor)
              .getRequest()
              .getAttribute(RequestDispatcher.ERROR_EXCEPTION)
          instanceof MeshFilter.CutShort;
    }
  }
}
