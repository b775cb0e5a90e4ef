package dev.pmesh.query.wire;

import dev.pmesh.protocol.tls.Identity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection, as the thread that serves it sees it. Both directions are bounded.
 */
public final class Link {
  /** What {@link #next} gives once the connection is over. */
  public static final char TERMINATE = 'X';

  /** How long a client may rest in a transaction, or leave its replies unread. */
  public static final Duration PATIENCE = Duration.ofMinutes(5);

  /** The same after a {@linkplain Labels#BRIEF brief} write, whose sender must have frozen. */
  public static final Duration BRIEF_PATIENCE = Duration.ofSeconds(10);

  private static final int READ_AHEAD_BYTES = 256 << 10;
  private static final int SMALL_MESSAGE_BYTES = 256 << 10;
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final Channel channel;
  private final ChannelHandlerContext first;
  private final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();
  private final Replies replies = new Replies();
  private final Budget.Share memory;
  private long ofLastMessage;
  private int queuedBytes;
  private Duration patience = PATIENCE;

  Link(Channel channel, Budget.Share memory) {
    this.memory = memory;
    this.channel = channel;
    this.first = channel.pipeline().firstContext();
    channel
        .closeFuture()
        .addListener(
            closed -> {
              memory.close();
              inbox.add(new Message(TERMINATE, new byte[0]));
            });
  }

  /** The holder of the certificate, on a connection with TLS. */
  public Identity peer() {
    return Identity.of(((SslHandler) first.handler()).engine().getSession());
  }

  public InetSocketAddress remote() {
    return (InetSocketAddress) channel.remoteAddress();
  }

  public InetSocketAddress local() {
    return (InetSocketAddress) channel.localAddress();
  }

  public Replies replies() {
    return replies;
  }

  public Budget.Share memory() {
    return memory;
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  public void setPatience(Duration patience) {
    this.patience = patience;
  }

  /** The next message, or null if none comes in time. */
  public @Nullable Message next() throws InterruptedException {
    memory.giveBack(ofLastMessage);
    ofLastMessage = 0;
    Message message = inbox.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
    if (message != null) {
      ofLastMessage = weight(message.size());
      account(-(message.size() + MESSAGE_OVERHEAD_BYTES));
    }
    return message;
  }

  /** Sends the replies. On return the operating system has them, or they will never be sent. */
  public void flush() {
    if (replies.size() > 0) {
      ChannelFuture written = channel.writeAndFlush(replies.take());
      if (!written.awaitUninterruptibly(patience.toMillis()) || !written.isSuccess()) {
        abort();
        channel.closeFuture().awaitUninterruptibly();
      }
    }
  }

  /** Turns the client away, without blocking. */
  public void reject(String sqlState, String message) {
    reject(channel, sqlState, message);
  }

  static void reject(Channel channel, String sqlState, String message) {
    Replies replies = new Replies();
    replies.error("FATAL", sqlState, message, Map.of());
    channel.writeAndFlush(replies.take()).addListener(ChannelFutureListener.CLOSE);
  }

  /** Ends the connection in good order. */
  public void close() {
    ChannelFuture unused = channel.close();
  }

  /** Ends the connection below TLS, which would first try to send what is queued. */
  public void abort() {
    ChannelFuture unused = first.close();
  }

  /** Call before a message is gathered. */
  void expect(int size) throws SQLException {
    memory.take(weight(size));
  }

  /** A large message is held in a buffer, as bytes and as text. Reading ahead bounds small ones. */
  private static long weight(int size) {
    return size < SMALL_MESSAGE_BYTES ? 0 : 4L * size;
  }

  void receive(Message message) {
    account(message.size() + MESSAGE_OVERHEAD_BYTES);
    inbox.add(message);
  }

  private synchronized void account(int bytes) {
    queuedBytes += bytes;
    channel.config().setAutoRead(queuedBytes < READ_AHEAD_BYTES);
  }
}
