package dev.pmesh.weaver.heap;

import static java.lang.invoke.MethodHandles.publicLookup;
import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import dev.pmesh.weaver.authors.Author;
import io.netty.util.collection.IntObjectHashMap;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.Flushable;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.net.DatagramPacket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.channels.Pipe;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.AbstractMap;
import java.util.Base64;
import java.util.Collections;
import java.util.Date;
import java.util.Formatter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import oracle.tidewell.Horoscopes;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableFunction;
import org.apache.kafka.common.cache.LRUCache;
import org.h2.tools.Shell;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.config.TypedStringValue;
import org.springframework.boot.actuate.web.exchanges.HttpExchange;
import org.springframework.boot.actuate.web.exchanges.InMemoryHttpExchangeRepository;
import org.springframework.util.function.SingletonSupplier;

/** Wrappers, builders and memoizers label what holds the data, and no name exempts a class. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "JavaUtilDate"})
class HoldersTest extends PlacesFixture {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Page<T>(T items) {}

  private static <T> Supplier<T> unchecked(Callable<T> make) {
    return () -> Failable.call(make::call);
  }

  private static final class ProfilesOverGrpc {
    String faith = "";
  }

  private static final class HibernateProfiles {
    private String faith = "";

    void keep(String value) {
      faith = value;
    }

    String faith() {
      return faith;
    }
  }

  private static final class WriterOverGrpc {
    static void keep(ProfilesOverGrpc profiles, String value) {
      profiles.faith = value;
    }
  }

  @Test
  void aClassThatIsNamedAsIfItWereGenerated() throws Exception {
    assertCarries(ProfilesOverGrpc::new, WriterOverGrpc::keep, profiles -> profiles.faith);
    assertCarries(HibernateProfiles::new, HibernateProfiles::keep, HibernateProfiles::faith);
  }

  @Test
  void anApplicationsClassInALibrarysPackage() throws Exception {
    Author.recognise(Horoscopes.class);
    assertCarries(Horoscopes::new, (stars, faith) -> stars.faith = faith, stars -> stars.faith);
  }

  @Test
  void anApplicationThatCannotBeToldFromALibraryDoesNotStart() {
    Author.recognise(HoldersTest.class);
    assertThatThrownBy(() -> Author.recognise(Shell.class))
        .hasMessageContainingAll(Shell.class.getName(), "META-INF/pmesh/woven.txt");
  }

  private <W> void assertReachesItsBuffer(
      FailableFunction<OutputStream, W, Exception> wrap, Write<W> write) throws Exception {
    record Report<W>(ByteArrayOutputStream bytes, W writer) {}
    assertCarries(
        unchecked(
            () -> {
              ByteArrayOutputStream bytes = new ByteArrayOutputStream();
              return new Report<>(bytes, wrap.apply(bytes));
            }),
        (report, value) -> {
          write.to(report.writer, value);
          if (report.writer instanceof Flushable buffered) {
            buffered.flush();
          }
        },
        report -> report.bytes.toString(UTF_8));
  }

  @Test
  void aWriterLabelsTheBufferUnderIt() throws Exception {
    assertReachesItsBuffer(out -> new OutputStreamWriter(out, UTF_8), OutputStreamWriter::write);
    assertReachesItsBuffer(out -> new PrintWriter(out, false, UTF_8), PrintWriter::print);
    assertReachesItsBuffer(out -> new PrintStream(out, false, UTF_8), PrintStream::print);
    assertReachesItsBuffer(
        out -> new BufferedWriter(new OutputStreamWriter(out, UTF_8)), BufferedWriter::write);
    assertReachesItsBuffer(
        out -> new Formatter(out, UTF_8, Locale.ROOT), (out, value) -> out.format("%s", value));
    assertReachesItsBuffer(JSON::createGenerator, (out, value) -> out.writeString(value));
    assertReachesItsBuffer(
        XMLOutputFactory.newDefaultFactory()::createXMLStreamWriter,
        (out, value) -> out.writeComment(value));
  }

  @Test
  void theJdksBuildersAndOtherMutableObjects() throws Exception {
    assertCarries(
        () -> HttpRequest.newBuilder(URI.create("https://localhost/")),
        (template, value) -> template.setHeader("Segment", value),
        template -> template.build().headers());
    assertCarries(ProcessBuilder::new, (run, value) -> run.command(value), run -> run.command());
    assertCarries(
        () -> new DatagramPacket(new byte[0], 0),
        (packet, value) -> packet.setData(value.getBytes(UTF_8)),
        DatagramPacket::getLength);
    assertCarries(
        () -> new LogRecord(Level.INFO, ""), LogRecord::setMessage, LogRecord::getMessage);
    assertCarries(
        () -> new Timestamp(0),
        (time, value) -> time.setNanos(value.length()),
        Timestamp::getNanos);
    Stream.Builder<String> items = Stream.builder();
    request(() -> items.add(readReligion()));
    assertRaises(() -> items.build().toList());
  }

  @Test
  void aPipeAndAZipFileSystem(@TempDir Path folder) throws Exception {
    assertCarries(
        unchecked(Pipe::open),
        (pipe, value) -> pipe.sink().write(UTF_8.encode(value)),
        pipe -> {
          pipe.source().configureBlocking(false);
          return pipe.source().read(ByteBuffer.allocate(8));
        });
    assertCarries(
        unchecked(
            () ->
                FileSystems.newFileSystem(
                    folder.resolve(UUID.randomUUID() + ".zip"), Map.of("create", "true"))),
        (zip, value) -> Files.writeString(zip.getPath("ann"), value),
        zip -> Files.exists(zip.getPath("ann")) ? Files.readString(zip.getPath("ann")) : "");
  }

  @Test
  void whatTheJdkWritesToALaterArgument() throws Exception {
    assertCarries(
        () -> new byte[16],
        (into, value) -> Base64.getEncoder().encode(value.getBytes(UTF_8), into),
        into -> into[0]);
    assertCarries(
        () -> ByteBuffer.allocate(16),
        (into, value) -> UTF_8.newEncoder().encode(CharBuffer.wrap(value), into, true),
        into -> into.get(0));
  }

  @SuppressWarnings("serial")
  private static final class Lru extends LinkedHashMap<String, String> {
    final Map<String, String> cold = new HashMap<>();

    @Override
    protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
      if (size() <= 2) {
        return false;
      }
      cold.put(eldest.getKey(), eldest.getValue());
      return true;
    }
  }

  @Test
  void anEvictedEntryKeepsItsLabel() throws Exception {
    Lru cache = new Lru();
    request(() -> cache.put("first", "tea"));
    request(() -> cache.put("ann", readReligion()));
    assertDoesNotRaise(() -> cache.put("bob", "tea"));
    request(() -> cache.put("cat", "tea"));
    assertRaises(() -> assertThat(cache.cold.get("ann")).isEqualTo("a faith"));
    assertDoesNotRaise(() -> assertThat(cache.cold.get("first")).isEqualTo("tea"));
  }

  @Test
  void aMemoizerThatTheJdkCalls() throws Exception {
    List<Function<Supplier<String>, Supplier<String>>> memoizers =
        List.of(load -> Suppliers.memoize(load::get), SingletonSupplier::of);
    List<Read<Supplier<String>>> uses =
        List.of(
            Supplier::get,
            memo -> Optional.<String>empty().orElseGet(memo),
            memo -> CompletableFuture.supplyAsync(memo).join());
    for (var memoizer : memoizers) {
      for (var first : uses) {
        for (var second : uses) {
          Supplier<String> faith = memoizer.apply(this::readReligion);
          Supplier<String> hobby = memoizer.apply(() -> "tea");
          request(() -> List.of(first.from(faith), first.from(hobby)));
          assertRaises(() -> assertThat(second.from(faith)).isEqualTo("a faith"));
          assertDoesNotRaise(() -> assertThat(second.from(hobby)).isEqualTo("tea"));
        }
      }
    }
  }

  private <T> void assertShowsToWalkers(Supplier<T> make, Write<T> write) throws Exception {
    for (Read<Page<T>> walk : List.<Read<Page<T>>>of(JSON::writeValueAsString, Page::toString)) {
      assertCarries(
          () -> new Page<>(make.get()), (page, value) -> write.to(page.items, value), walk);
    }
  }

  @Test
  void aMutableValueThatASerialiserFinds() throws Exception {
    assertShowsToWalkers(() -> new AbstractMap.SimpleEntry<>("ann", ""), Map.Entry::setValue);
    assertCarries(
        () -> new Page<>(new AtomicReferenceArray<String>(1)),
        (page, value) -> page.items.set(0, value),
        Page::toString);
    assertShowsToWalkers(() -> new Date(0), (date, value) -> date.setTime(value.length()));
    assertCarries(
        () -> List.of(new TypedStringValue("")),
        (all, value) -> all.get(0).setValue(value),
        Object::toString);
  }

  @Test
  @SuppressWarnings("DefaultCharset")
  void anItemThatAStreamReads() throws Exception {
    assertCarries(
        () -> List.of(new StringBuilder()),
        (lines, value) -> lines.get(0).append(value),
        lines -> lines.stream().collect(Collectors.joining()));
    assertCarries(
        () -> Collections.singletonList(new byte[1]),
        (rows, value) -> rows.get(0)[0] = (byte) value.charAt(0),
        rows -> rows.stream().map(String::new).toList());
  }

  /** Handles stand for Boot's filter and endpoint, whose calls have no barriers. */
  @Test
  void actuatorsHistories() throws Throwable {
    var exchanges = new InMemoryHttpExchangeRepository();
    var add = publicLookup().bind(exchanges, "add", methodType(void.class, HttpExchange.class));
    var findAll = publicLookup().bind(exchanges, "findAll", methodType(List.class));
    Consumer<String> record =
        user ->
            Failable.run(
                () ->
                    add.invoke(
                        new HttpExchange(
                            Instant.EPOCH,
                            null,
                            null,
                            new HttpExchange.Principal(user),
                            null,
                            null)));
    request(() -> record.accept("bob"));
    assertDoesNotRaise(() -> Failable.run(() -> findAll.invoke()));
    request(() -> record.accept(readReligion()));
    assertDoesNotRaise(() -> record.accept("bob"));
    assertRaises(() -> Failable.run(() -> findAll.invoke()));
  }

  @Test
  void aCollectionThatAClientsLibraryOffers() throws Exception {
    assertCarries(
        () -> new LRUCache<String, String>(4),
        (all, value) -> all.put("ann", value),
        all -> all.get("ann"));
    assertCarries(
        IntObjectHashMap<String>::new, (all, value) -> all.put(7, value), all -> all.get(7));
  }
}
