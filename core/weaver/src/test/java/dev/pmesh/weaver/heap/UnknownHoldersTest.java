package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import dev.pmesh.weaver.Java25;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.CookieManager;
import java.net.HttpCookie;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Selector;
import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.management.AttributeList;
import javax.naming.directory.Attribute;
import javax.naming.directory.Attributes;
import javax.naming.directory.BasicAttribute;
import javax.naming.directory.BasicAttributes;
import javax.sql.rowset.RowSetProvider;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.aop.interceptor.ConcurrencyThrottleInterceptor;

/** What no rule names is one place, and a part gives its label to whoever reads the whole. */
@Timeout(120)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "BanJNDI"})
class UnknownHoldersTest extends PlacesFixture {
  @Test
  void stableValuesAndMemorySegments() throws Exception {
    Java25.assertPasses("NewHolders.java");
  }

  @Test
  void aBufferBehindAHandle() throws Exception {
    VarHandle ints = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    assertCarries(
        () -> ByteBuffer.allocate(4),
        (buffer, value) -> ints.set(buffer, 0, value.length()),
        buffer -> buffer.getInt(0));
    assertCarries(
        () -> ByteBuffer.allocate(4),
        (buffer, value) -> buffer.putInt(0, value.length()),
        buffer -> (int) ints.get(buffer, 0));
  }

  @Test
  void aCallOfTheJdksPlumbingThatNoRuleNames() throws Exception {
    try (Selector selector = Selector.open();
        var first = DatagramChannel.open();
        var second = DatagramChannel.open()) {
      var keys =
          List.of(
                  first.configureBlocking(false).register(selector, 0),
                  second.configureBlocking(false).register(selector, 0))
              .iterator();
      assertCarries(keys::next, (key, value) -> key.attach(value), key -> key.attachment());
    }
  }

  @Test
  void collectionsAndSettingsAmongThatPlumbing() throws Exception {
    assertCarries(Headers::new, (all, value) -> all.add("x", value), all -> all.getFirst("x"));
    assertCarries(AttributeList::new, (all, value) -> all.add((Object) value), all -> all.size());
    assertCarries(
        () -> Failable.call(() -> URI.create("http://localhost/").toURL().openConnection()),
        (unopened, value) -> unopened.addRequestProperty("x", value),
        unopened -> unopened.getRequestProperty("x"));
    assertCarries(
        () -> Failable.call(() -> RowSetProvider.newFactory().createCachedRowSet()),
        (rows, value) -> rows.setTableName(value),
        rows -> rows.getTableName());
  }

  @Test
  void whatCannotChangeKeepsNothing() throws Exception {
    Comparator<String> order = String.CASE_INSENSITIVE_ORDER;
    URI site = URI.create("http://localhost/");
    Pattern words = Pattern.compile(" ");
    Read<String> use =
        text ->
            List.of(
                order.compare(text, "m"),
                site.resolve(text.replace(' ', '-')),
                words.split(text),
                UTF_8.encode(text),
                Base64.getEncoder().encodeToString(text.getBytes(UTF_8)),
                Runtime.getRuntime().availableProcessors());
    request(() -> use.from(readReligion()));
    assertDoesNotRaise(() -> use.from("a page"));
  }

  @Test
  void aPartThatTheWholeHandsOut() throws Exception {
    assertCarries(
        () -> new BasicAttributes("memberOf", "everyone"),
        (entry, value) -> entry.get("memberOf").add(value),
        Object::toString);
    assertCarries(
        () -> new MessageFormat("{0,number,#}"),
        (text, value) -> ((DecimalFormat) text.getFormats()[0]).setPositivePrefix(value),
        MessageFormat::toPattern);
  }

  @Test
  void aPartThatWasPutInTheWhole() throws Exception {
    Attribute groups = new BasicAttribute("memberOf");
    Attributes entry = new BasicAttributes();
    entry.put(groups);
    entry.put("mail", "ann@example.com");
    request(() -> groups.add(readReligion()));
    assertRaises(() -> assertThat(entry.toString()).contains("a faith"));
    assertDoesNotRaise(() -> entry.get("mail").get());
  }

  @Test
  void aPartOfAPart() throws Exception {
    URI site = URI.create("http://localhost/");
    assertCarries(
        () -> {
          CookieManager jar = new CookieManager();
          HttpCookie cookie = new HttpCookie("segment", "none");
          cookie.setPath("/");
          jar.getCookieStore().add(site, cookie);
          return jar;
        },
        (jar, value) -> jar.getCookieStore().getCookies().get(0).setValue(value),
        jar -> jar.get(site, Map.of()));
  }

  @Test
  void aFrameworksPartThatAnotherFrameworkReads() throws Exception {
    ObjectMapper json = new ObjectMapper();
    assertCarries(
        () -> List.of(new ConcurrencyThrottleInterceptor()),
        (all, value) -> all.get(0).setConcurrencyLimit(value.length()),
        json::writeValueAsString);
  }
}
