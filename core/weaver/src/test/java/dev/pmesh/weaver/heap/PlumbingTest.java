package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import ch.qos.logback.classic.LoggerContext;
import com.google.common.collect.Interners;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import dev.pmesh.testkit.contract.TransferContract.Step;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.text.SimpleDateFormat;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLParameters;
import javax.xml.parsers.DocumentBuilderFactory;
import net.jpountz.lz4.LZ4BlockOutputStream;
import org.apache.kafka.common.utils.internals.CopyOnWriteMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.w3c.dom.Document;
import org.w3c.dom.Node;

/** Objects of the JDK's plumbing, of servers and of clients keep what they are given. */
@Timeout(120)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class PlumbingTest extends PlacesFixture {
  @Test
  void anyObjectThatIsNotKnownToKeepNothing() throws Exception {
    assertCarries(
        () -> new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
        (request, s) -> request.setUri("/" + s.length()),
        DefaultHttpRequest::uri);
    assertCarries(
        CopyOnWriteMap<String, String>::new, (map, s) -> map.put("ann", s), map -> map.get("ann"));
    assertCarries(
        SSLParameters::new,
        SSLParameters::setEndpointIdentificationAlgorithm,
        SSLParameters::getEndpointIdentificationAlgorithm);
  }

  @Test
  void aBufferOfNettysUntilItsPoolHandsItOutAgain() throws Exception {
    Read<ByteBuf> text = buffer -> buffer.toString(UTF_8);
    assertCarries(Unpooled::directBuffer, (buffer, s) -> buffer.writeInt(s.length()), text);
    assertCarries(Unpooled::directBuffer, ByteBufUtil::writeUtf8, text);
    assertCarries(
        () -> Unpooled.directBuffer().writeZero(64),
        (buffer, s) -> buffer.slice().setCharSequence(0, s, UTF_8),
        text);
    for (int i = 0; i < 40; i++) {
      request(
          () ->
              PooledByteBufAllocator.DEFAULT.buffer().writeInt(readReligion().length()).release());
      assertDoesNotRaise(() -> PooledByteBufAllocator.DEFAULT.buffer().writeInt(1).release());
    }
  }

  @Test
  void aBufferBehindAStackTraceOrAChannel() throws Exception {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    PrintStream stream = new PrintStream(printed, true, UTF_8);
    var channel = Channels.newChannel(written);
    Exception open = new Exception("tea");
    try (var none = gate.open(mesh.label(), "home", null).attach()) {
      open.printStackTrace(stream);
      channel.write(UTF_8.encode("tea"));
    }
    assertDoesNotRaise(() -> List.of(printed.size(), written.size()));
    request(() -> new Exception(readReligion()).printStackTrace(stream));
    request(() -> channel.write(UTF_8.encode(readReligion())));
    assertRaises(printed::size);
    assertRaises(written::size);
  }

  @Test
  void aBufferBehindAClientsStream() throws Exception {
    ByteBuf direct = Unpooled.directBuffer();
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    var plain = new ByteBufOutputStream(direct);
    var packer = new BufferedOutputStream(new LZ4BlockOutputStream(packed));
    assertDoesNotRaise(() -> List.of(direct.toString(UTF_8), packed.size()));
    request(() -> plain.writeUTF(readReligion()));
    request(() -> packer.write(readReligion().getBytes(UTF_8)));
    assertRaises(() -> direct.toString(UTF_8));
    assertRaises(packed::size);
  }

  @Test
  void aCountOfPermitsAndASuppressedFailure() throws Exception {
    assertCarries(
        () -> new Semaphore(0), (all, s) -> all.release(s.length()), Semaphore::availablePermits);
    assertCarries(
        Exception::new, (all, s) -> all.addSuppressed(new Exception(s)), Exception::getSuppressed);
  }

  @Test
  void aFormatKeepsThePatternThatIsAppliedToIt() throws Exception {
    assertCarries(
        () -> new MessageFormat(""), MessageFormat::applyPattern, MessageFormat::toPattern);
    assertCarries(DecimalFormat::new, (all, s) -> all.applyPattern(s + "0"), all -> all.format(1));
    assertCarries(
        SimpleDateFormat::new,
        (all, s) -> all.applyLocalizedPattern("'" + s + "'"),
        SimpleDateFormat::toPattern);
  }

  @Test
  void aFrameworkThatAppliesSomethingToItsArgumentKeepsNothing() throws Exception {
    var beans = new DefaultListableBeanFactory();
    beans.registerBeanDefinition("page", new RootBeanDefinition(String.class));
    request(() -> beans.applyBeanPropertyValues(readReligion(), "page"));
    assertDoesNotRaise(() -> assertThat(beans.containsBean("page")).isTrue());
  }

  @Test
  void aLatchCountsThoseWhoCame() throws Exception {
    assertCarries(
        () -> new CountDownLatch(2), (all, s) -> all.countDown(), CountDownLatch::getCount);
    assertCarries(() -> new Phaser(2), (all, s) -> all.arrive(), Phaser::getArrivedParties);
    assertCarries(() -> new Phaser(2), (all, s) -> all.forceTermination(), Phaser::isTerminated);
    Phaser rounds = new Phaser(1);
    request(() -> List.of(readReligion(), rounds.arrive()));
    assertRaises(() -> assertThat(rounds.register()).isOne());
    CountDownLatch open = new CountDownLatch(0);
    request(
        () -> {
          readReligion();
          open.countDown();
        });
    assertDoesNotRaise(() -> assertThat(open.getCount()).isZero());
  }

  @Test
  void aMessagesBuilderHasTheLabelsOfThoseNestedInIt() throws Exception {
    assertCarries(
        () -> Value.newBuilder().setListValue(ListValue.getDefaultInstance()),
        (all, s) -> all.getListValueBuilder().addValuesBuilder().setStringValue(s),
        Value.Builder::build);
    assertCarries(
        Value::newBuilder,
        (all, s) -> {
          Value.Builder inner = all;
          for (int level = 0; level < 9; level++) {
            inner = inner.getListValueBuilder().addValuesBuilder();
          }
          inner.setStringValue(s);
        },
        Value.Builder::build);
  }

  @Test
  void aDocumentHasTheLabelsOfItsNodes() throws Exception {
    var builder = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    Document document = builder.newDocument();
    Document other = builder.newDocument();
    Node root = document.appendChild(document.createElement("root"));
    Node text = root.appendChild(document.createTextNode(""));
    request(() -> text.setNodeValue(readReligion()));
    assertRaises(root::getTextContent);
    assertDoesNotRaise(other::getTextContent);
  }

  @Test
  void anInternedObject() throws Exception {
    var interner = Interners.<List<String>>newStrongInterner();
    request(() -> interner.intern(List.of(readReligion())));
    assertDoesNotRaise(() -> interner.intern(List.of("tea")));
    assertRaises(() -> interner.intern(List.of("a faith")));
  }

  @Test
  void aComparatorsFailure() throws Exception {
    Comparator<String> picky =
        (one, other) -> {
          if (one.equals("wrong")) {
            throw new IllegalStateException(other);
          }
          return one.compareTo(other);
        };
    for (Collection<String> sorted :
        List.of(
            new TreeSet<>(picky), new ConcurrentSkipListSet<>(picky), new PriorityQueue<>(picky))) {
      request(() -> sorted.add(readReligion()));
      assertRaises(() -> assertThatIllegalStateException().isThrownBy(() -> sorted.add("wrong")));
    }
  }

  private static String loggersName = "";

  @Test
  void whatLoggersKeepWhereNoExitIsGuarded() throws Exception {
    request(() -> MDC.put("faith", readReligion()));
    assertDoesNotRaise(() -> MDC.get("page"));
    assertRaises(() -> MDC.get("faith"));
    MDC.clear();

    request(
        () -> {
          readReligion();
          LoggerFactory.getLogger("audit").getName();
          LoggerFactory.getLogger(getClass().getName()).getName();
        });
    assertDoesNotRaise(((LoggerContext) LoggerFactory.getILoggerFactory())::getLoggerList);
    request(
        () -> {
          loggersName = "member." + readReligion();
          LoggerFactory.getLogger(loggersName).getName();
        });
    assertRaises(((LoggerContext) LoggerFactory.getILoggerFactory())::getLoggerList);
    request(() -> Cells.of(Stores.LOGGERS).forgetContents());
    request(() -> LoggerFactory.getLogger("member." + readReligion()));
    assertDoesNotRaise(() -> LoggerFactory.getLogger("home").getName());
    assertRaises(((LoggerContext) LoggerFactory.getILoggerFactory())::getLoggerList);

    onForeignThread(
        () -> {
          try (var first = enforcer.enter("home")) {
            Thread.currentThread().setName(readReligion());
          }
          try (var second = enforcer.enter("home")) {
            assertThat(Thread.currentThread().isAlive()).isTrue();
            assertHoldsOnlyBasics();
            assertThat(Thread.currentThread().getName()).isEqualTo("a faith");
            assertHoldsReligion();
          }
        });
  }

  @Test
  void aTagThatASecretChoseAmongLiterals() throws Exception {
    assertCarries(
        SimpleMeterRegistry::new,
        (registry, s) -> registry.counter("views", "believes", s.isEmpty() ? "no" : "yes"),
        SimpleMeterRegistry::getMeters);
  }

  @Test
  void aBulkheadAndAnEmptyBufferKeepNothing() throws Exception {
    Semaphore bulkhead = new Semaphore(1);
    Step use =
        () -> {
          assertThat(bulkhead.tryAcquire(1)).isTrue();
          bulkhead.release(1);
          assertThat(bulkhead.availablePermits()).isOne();
          assertThat(Unpooled.EMPTY_BUFFER.writeBytes(new byte[0]).readableBytes()).isZero();
        };
    assertRaises(
        () -> {
          readReligion();
          use.run();
        });
    assertDoesNotRaise(use);
  }

  @Test
  void whatSharesABuffersBytes() throws Exception {
    byte[] array = new byte[64];
    ByteBuf buffer = Unpooled.wrappedBuffer(array);
    var stream = new ByteBufInputStream(buffer);
    var composite = Unpooled.compositeBuffer().addComponent(true, buffer);
    List<Step> reads =
        List.of(() -> Arrays.toString(array), stream::read, () -> composite.toString(UTF_8));
    for (Step read : reads) {
      assertDoesNotRaise(read);
    }
    request(() -> Unpooled.copiedBuffer(readReligion(), UTF_8).readBytes(buffer, 0, 4));
    for (Step read : reads) {
      assertRaises(read);
    }
    assertCarries(okio.Buffer::new, okio.Buffer::writeUtf8, okio.Buffer::size);
  }
}
