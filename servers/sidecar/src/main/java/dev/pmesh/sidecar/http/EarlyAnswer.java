package dev.pmesh.sidecar.http;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.Socket;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.HttpClientConnection;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds what the program answers while its request is being sent, so that neither waits. */
final class EarlyAnswer {
  private static final Logger log = LoggerFactory.getLogger(EarlyAnswer.class);
  private static final int MAX_MEGABYTES = 16;

  private final Socket socket;
  private final Future<Answer> reading;
  private volatile boolean sent;

  EarlyAnswer(HttpClientConnection from, Socket socket, String method, ExecutorService readers) {
    this.socket = socket;
    this.reading = readers.submit(() -> read(from, method));
  }

  private Answer read(HttpClientConnection from, String method) throws HttpException, IOException {
    try {
      Answer answer = Answer.read(from, method);
      if (sent) {
        return answer;
      }
      HttpEntity body = answer.head().getEntity();
      if (body != null) {
        answer.head().setEntity(hold(body));
      }
      // A program that has accepted a request may still be reading it.
      if (!sent && answer.head().getCode() >= HttpStatus.SC_REDIRECTION) {
        endTheRequest();
      }
      // What it has not read would pass for the next request.
      return new Answer(answer.head(), false);
    } catch (HttpException | IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  private HttpEntity hold(HttpEntity body) throws IOException {
    InputStream rest = body.getContent();
    ByteArrayOutputStream held = new ByteArrayOutputStream();
    byte[] piece = new byte[HttpLine.PIECE_BYTES];
    int count;
    while (!sent && (count = rest.read(piece)) >= 0) {
      if (held.size() + count > MAX_MEGABYTES << 20) {
        log.warn(
            "A request failed: the program answered over {} MB before it had read it",
            MAX_MEGABYTES);
        throw new IOException("an early answer is too large");
      }
      held.write(piece, 0, count);
    }
    InputStream all = new SequenceInputStream(new ByteArrayInputStream(held.toByteArray()), rest);
    return new InputStreamEntity(all, body.getContentLength(), null);
  }

  private void endTheRequest() {
    try {
      socket.shutdownOutput();
    } catch (IOException e) {
      log.debug("The program has closed the connection already", e);
    }
  }

  /** Waits for the answer, once no more of the request will be sent. */
  Answer afterTheRequest() throws IOException {
    sent = true;
    try {
      return reading.get();
    } catch (ExecutionException e) {
      throw new IOException("the program gave no answer", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the sidecar is closing", e);
    }
  }
}
