package dev.pmesh.sidecar.http;

import java.io.IOException;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.io.HttpClientConnection;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/** The program's final answer, not yet labelled, and whether another request may follow it. */
record Answer(ClassicHttpResponse head, boolean keepsAlive) {
  static Answer read(HttpClientConnection from, String method) throws HttpException, IOException {
    ClassicHttpResponse head;
    do {
      head = from.receiveResponseHeader();
    } while (head.getCode() < HttpStatus.SC_OK);
    if (MessageSupport.canResponseHaveBody(method, head)) {
      from.receiveResponseEntity(head);
    }
    return new Answer(
        head,
        DefaultConnectionReuseStrategy.INSTANCE.keepAlive(null, head, HttpCoreContext.create()));
  }
}
