package dev.pmesh.sidecar.kafka;

import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to a broker, with one request at a time, which is how a broker serves it anyway. */
final class BrokerLine {
  private static final Logger log = LoggerFactory.getLogger(BrokerLine.class);
  private static final int CONNECT_MILLIS = 5000;

  /** A broker's own limit on a request. */
  private static final int MAX_MESSAGE_BYTES = 100 << 20;

  private final DataInputStream in;
  private final OutputStream out;

  BrokerLine(Socket broker) throws IOException {
    this.in = new DataInputStream(broker.getInputStream());
    this.out = broker.getOutputStream();
  }

  /** Connects to any of some brokers. */
  static Socket connect(SSLContext tls, List<HostAndPort> brokers) throws IOException {
    SSLEngine marked = tls.createSSLEngine();
    marked.setUseClientMode(true);
    KafkaAdapterMark.putOn(marked);
    List<HostAndPort> order = new ArrayList<>(brokers);
    Collections.shuffle(order);
    for (HostAndPort broker : order) {
      SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket();
      try {
        socket.setSSLParameters(marked.getSSLParameters());
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        socket.setSoTimeout(CONNECT_MILLIS);
        socket.connect(new InetSocketAddress(broker.getHost(), broker.getPort()), CONNECT_MILLIS);
        socket.startHandshake();
        socket.setSoTimeout(0);
        return socket;
      } catch (IOException e) {
        socket.close();
        log.warn("The broker {} cannot be reached: {}", broker, e.getMessage());
      }
    }
    throw new ConnectException("no broker answers");
  }

  /** One of Kafka's messages, without its length. */
  static ByteBuffer read(DataInputStream from) throws IOException {
    int length = from.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      log.warn(
          "A Kafka message is over 100 MB, or its client uses TLS. Connect to a sidecar with PLAINTEXT.");
      throw new IOException("the message is too long");
    }
    byte[] message = new byte[length];
    from.readFully(message);
    return ByteBuffer.wrap(message);
  }

  /** A whole message after its length. */
  static ByteBuffer framed(ByteBuffer message) {
    return ByteBuffer.allocate(Integer.BYTES + message.limit())
        .putInt(message.limit())
        .put(message.rewind())
        .flip();
  }

  private static ByteBuffer bytes(RequestHeader header, ApiMessage request) {
    return RequestUtils.serialize(
        header.data(), header.headerVersion(), request, header.apiVersion());
  }

  ByteBuffer ask(ByteBuffer request) throws IOException {
    out.write(framed(request).array());
    return read(in);
  }

  ApiMessage ask(RequestHeader header, ApiMessage request) throws IOException {
    return AbstractResponse.parseResponse(ask(bytes(header, request)), header).data();
  }
}
