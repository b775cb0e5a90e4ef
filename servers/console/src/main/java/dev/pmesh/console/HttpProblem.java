package dev.pmesh.console;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.Objects;
import org.eclipse.jetty.http.HttpException;
import org.slf4j.LoggerFactory;

/** A request that fails, with a status and a message for whoever made it. */
final class HttpProblem extends RuntimeException {
  final int status;

  HttpProblem(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  static HttpProblem of(Throwable failure) {
    if (failure instanceof HttpProblem problem) {
      return problem;
    }
    if (failure instanceof StatusRuntimeException call) {
      int status =
          switch (call.getStatus().getCode()) {
            case INVALID_ARGUMENT -> 400;
            case PERMISSION_DENIED -> 403;
            case NOT_FOUND -> 404;
            case ABORTED, FAILED_PRECONDITION -> 409;
            case OUT_OF_RANGE -> 413;
            case RESOURCE_EXHAUSTED -> 429;
            default -> 503;
          };
      return new HttpProblem(status, Objects.toString(call.getStatus().getDescription(), "failed"));
    }
    String message = Objects.requireNonNullElse(failure.getMessage(), "a malformed request");
    if (failure instanceof HttpException http) {
      return new HttpProblem(http.getCode(), message);
    }
    if (failure instanceof IllegalArgumentException || failure instanceof IOException) {
      return new HttpProblem(400, message);
    }
    LoggerFactory.getLogger(HttpProblem.class).error("A console request failed", failure);
    return new HttpProblem(500, "the request failed; the node's log has the cause");
  }
}
